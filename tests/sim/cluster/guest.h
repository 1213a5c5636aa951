// A virtual machine's disk driver, which behaves as QEMU's does: one connection to one host, and
// after a break it reconnects and sends every unanswered request again. Half of them reconnect only
// once they have a request. Some are behind a tunnel, which may give a connection up and deliver
// one of its writes late. It records all that it does in the history.
#pragma once

#include <map>
#include <optional>

#include "sim/cluster/nbd_client.h"
#include "sim/cluster/stage.h"

namespace millpond::sim {

// The process of a virtual machine, which exits when this is destroyed.
class Machine {
 public:
  Machine(Stage& stage, size_t disk, bool proxied = false)
      : stage_(stage),
        program_(stage.world.wires(), {.program = proxied ? "socat" : "guest"}),
        index_(stage.history.clients.size()) {
    stage.history.clients.push_back(
        {.life = {.start = stage.tick()}, .disk = disk, .proxied = proxied});
  }
  ~Machine() { stage_.history.clients[index_].life.end = stage_.tick(); }

  const ProcessName& name() const { return program_.name(); }
  size_t index() const { return index_; }

 private:
  Stage& stage_;
  Program program_;
  size_t index_;
};

struct Target {
  size_t disk = 0;
  std::optional<size_t> snapshot;  // to read, instead of the disk
  size_t host = 0;
  std::shared_ptr<Machine> machine = nullptr;  // to share with another guest
  bool proxied = false;
};

struct Request {
  uint16_t command = nbd::kCmdRead;
  uint64_t offset = 0;
  uint32_t length = 0;
};

class Guest {
 public:
  Guest(Stage& stage, Target target);
  // Closes the connection at once, as if the virtual machine were killed.
  ~Guest();
  // Behind a proxy that would keep the disk held, so there it mostly says goodbye first.
  Task<> shut_down();

  // Waits for the first connection, and gives the export's size; or gives nothing at `deadline`.
  Task<std::optional<uint64_t>> connected(Time deadline);
  void submit(Request request);
  // Waits until at most `limit` requests are unanswered. False if `deadline` came first.
  Task<bool> settle(size_t limit, Time deadline);
  // Why it is not being served, if it is not.
  std::string trouble() const;

 private:
  struct Pending {
    Request request;
    Stamp stamp = kZeros;
    History::Access* access = nullptr;  // of its latest sending
  };

  // A connection that only the near end of its tunnel has closed.
  struct DeadTunnel {
    NbdClient connection;
    Stamp stamp = kZeros;  // of the write to the first sector that is held up in it
  };

  std::string export_name();
  void abandon_tunnel();
  void deliver_late();
  Task<> stay_connected();
  Task<> converse();
  void hang_up();
  // False if this connection cannot carry the request.
  bool send(uint64_t cookie, Pending& pending);
  void record(const Pending& pending, const NbdClient::Reply& reply);
  void record_holes(const History::Access& query, const NbdClient::Reply& reply);

  Stage& stage_;
  Target target_;
  std::string name_;
  const bool lazy_ = stage_.random.chance(0.5);
  bool was_served_ = false;
  Condition submitted_;
  std::optional<NbdClient> client_;
  std::optional<DeadTunnel> dead_tunnel_;
  uint64_t token_ = 0;
  size_t session_ = 0;
  std::string refusal_;
  std::map<uint64_t, Pending> pending_;
  uint64_t last_cookie_ = 0;
  Condition changed_;
  TaskGroup tasks_{stage_.env};
};

}  // namespace millpond::sim
