// The real roles in a quiet simulated cluster, for tests that stage one fault exactly. A test runs
// outside the world, and each call here that waits runs the world meanwhile.
#pragma once

#include <gtest/gtest.h>

#include <optional>

#include "protocol/admin/methods.h"
#include "protocol/admin/recovery.h"
#include "protocol/meta/records.pb.h"
#include "sim/cluster/nbd_client.h"
#include "sim/cluster/stage.h"

namespace millpond::host {

// Long enough for any recovery. What has not happened by then is taken never to.
inline constexpr Duration kPatience = 20s;

// One NBD connection, which is never made again. A block stands for one small value.
class Client {
 public:
  using Ticket = uint64_t;

  Client(sim::Stage& stage, sim::NbdClient connection);

  Ticket send_write(uint64_t block, uint8_t value, uint32_t blocks = 1);
  Ticket send_bytes(uint64_t offset, Bytes data);
  Ticket send_trim(uint64_t offset, uint32_t length);
  Ticket send_read(uint64_t block, uint32_t length = kBlockBytes);
  Ticket send_block_status(uint64_t block);
  // Whether the request is carried out, by the time that `limit` or the connection is over.
  bool succeeds(Ticket ticket, Duration limit = kPatience);
  bool has_succeeded(Ticket ticket) const;

  // Both throw if the request does not succeed.
  void write(uint64_t block, uint8_t value);
  void write_bytes(uint64_t offset, Bytes data);
  int read(uint64_t block);
  Bytes read_bytes(uint64_t block, uint32_t length = kBlockBytes) {
    return reply_to(send_read(block, length)).data;
  }

  void flush();
  // Returns once the host has closed the connection.
  void say_goodbye();

  bool is_open() const { return open_; }

 private:
  Ticket send(uint16_t command, uint64_t offset, uint32_t length, Bytes payload);
  const sim::NbdClient::Reply& reply_to(Ticket ticket);
  Task<> receive();

  sim::World& world_;
  sim::NbdClient connection_;
  Ticket last_ticket_ = 0;
  std::map<Ticket, sim::NbdClient::Reply> replies_;
  bool open_ = true;
  TaskGroup tasks_;
};

// Three nodes, three hosts and a manager, and the disk "d" with a client on host 0. Writes go to
// the nodes `first` and `second`, and to `spare` if one of those is late. The parameter is a seed.
class Site : public testing::TestWithParam<int> {
 protected:
  static constexpr uint64_t kDiskBlocks = 1024;

  explicit Site(uint64_t pool_bytes = 256 * kMiB, uint64_t log_bytes = 4 * kMiB,
                bool confirm_reads = true);
  // Unless told to, these keep no room back for a rebuild, like a cluster that was too full for
  // that.
  struct Pools {
    uint64_t bytes = 0;
    bool keep_rebuild_room = false;
    // Or else, as in 0.8.4, a file system that fills can leave the logs' records with no room.
    bool allocate_for_log = false;
  };
  explicit Site(Pools pools, uint64_t log_bytes = 4 * kMiB);
  // For a test that judges many seeds together.
  struct Seed {
    int number = 0;
  };
  explicit Site(Seed seed);

  sim::Process& host(size_t index) { return cluster.members(sim::Role::kHost)[index]->process; }
  sim::Process& manager() { return cluster.members(sim::Role::kManager)[0]->process; }
  std::array<sim::Member*, 3> nodes() const { return {first, second, spare}; }
  pb::Disk record(const std::string& disk = "d");
  // What drives hold of a disk's write of `data` to the start of a block.
  Bytes as_stored(uint64_t block, const Bytes& data, const std::string& disk = "d");
  // Whether `done` comes true within `limit`.
  bool eventually(const std::function<bool()>& done, Duration limit = kPatience);

  template <class Request, class Reply>
  Reply command(rpc::Method<Request, Reply> method, Request request) {
    return world.run(stage.process, stage.admin.call(method, std::move(request)), kPatience);
  }
  template <class Request, class Reply>
  Result<Reply> try_command(rpc::Method<Request, Reply> method, Request request) {
    return world.run(stage.process, attempt(stage.admin.call(method, std::move(request))), 1min);
  }
  void create(const std::string& disk, uint64_t blocks = kDiskBlocks);
  void snapshot(const std::string& path);
  void make_clone(const std::string& snapshot, const std::string& name);
  // Gives the name to open.
  std::string attach(size_t host, bool force = false);
  void detach(bool force = false);
  void accept_loss();
  Result<pb::RecoverReply> try_recover(bool force = false);
  pb::RecoverReply recover() { return unwrap(try_recover()); }

  // Gives nothing if the host refuses, or has not answered in time.
  std::unique_ptr<Client> try_open(size_t host, const std::string& name, const ProcessName& as);
  std::unique_ptr<Client> open(size_t host, const std::string& name, const ProcessName& as);
  // As a script, which keeps the name that it was given for that disk on that host, and runs `disk
  // attach` when it has none that still lasts. `name` may also be a printed one.
  std::unique_ptr<Client> try_open_as_tool(size_t host, const std::string& name,
                                           const ProcessName& as);
  std::unique_ptr<Client> open_as_tool(size_t host, const std::string& name, const ProcessName& as);
  std::unique_ptr<Client> try_open(size_t host, const std::string& name = "d") {
    return try_open_as_tool(host, name, sim::kOldProgram);
  }
  std::unique_ptr<Client> open(size_t host, const std::string& name = "d") {
    return open_as_tool(host, name, sim::kOldProgram);
  }
  // Runs `disk migrate`, and gives such a script on `host` what that prints.
  void allow_migration(size_t host, const std::string& disk = "d");
  // With the name that it has, as QEMU does.
  std::unique_ptr<Client> try_reconnect(size_t host) {
    return try_open(host, given(host), sim::kOldProgram);
  }
  // The last that such a script was given, though it may have ended.
  std::string& given(size_t host, const std::string& disk = "d",
                     const ProcessName& as = sim::kOldProgram) {
    return given_[{host, disk, as.pid}];
  }

  // To spawn, for a fault in the middle of a call that runs the world.
  Task<> after(Duration delay, std::function<void()> fault) {
    co_await stage.env.sleep(delay);
    fault();
  }
  // Kills the node if it runs, calls `meanwhile`, and starts it again.
  void restart(sim::Member& node, const std::function<void()>& meanwhile = [] {});
  void wipe(sim::Member& node);
  // With `node replace-log`, which only nodes that are lost together may need.
  void wipe_and_give_up(sim::Member& node);
  static void delay_writes(sim::Drive& drive, Duration delay) {
    drive.write_latency = {delay, delay};
  }
  // Destage would hide what is wrong in the logs. See also metadata_copies.h.
  void delay_destage(Duration delay);

  sim::World world;
  const sim::Plan plan;
  sim::Stage stage{world, plan};
  sim::Cluster& cluster = stage.cluster;
  sim::Wires& wires = world.wires();
  std::unique_ptr<Client> client;
  std::string refusal;  // of the last try_open
  sim::Member* first = nullptr;
  sim::Member* second = nullptr;
  sim::Member* spare = nullptr;

 private:
  explicit Site(const sim::Plan& wanted, int seed = GetParam());

  sim::Member* member_of(NodeId node);
  Task<sim::NbdClient> connect(size_t host, std::string name, ProcessName as);
  std::unique_ptr<Client> require(std::unique_ptr<Client> opened, size_t host,
                                  const std::string& name) const;

  std::map<std::tuple<size_t, std::string, uint32_t>, std::string> given_;
};

inline const auto kSeeds = testing::Range(1, 4);

}  // namespace millpond::host
