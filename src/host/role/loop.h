// One of a host's loops: a thread with disks of its own, their clients, and its own links to the
// logs and pools. Everything here belongs to that thread. See loops.h for how they work together.
#pragma once

#include "host/appender/marks.h"
#include "host/role/balancer.h"
#include "host/role/host.h"
#include "host/role/orders.h"

namespace millpond::host {

class Loop;

// What the loops share. For any thread.
struct Common {
  Common(Options given, SessionId session)
      : options(std::move(given)),
        disks{options.name, session, disk::Budget(options.memory_bytes), options.crashed_at} {}

  const Options options;
  disk::Shared disks;
  const std::shared_ptr<Places> places = std::make_shared<Places>(options.loops);
  const std::shared_ptr<nbd::RequestMemory> requests = std::make_shared<nbd::RequestMemory>();
  const std::vector<Remote<Loop>> loops = std::vector<Remote<Loop>>(options.loops.most);
  // These are the first loop's.
  const Remote<cluster::Uplink> uplink;
  pool::ExtentCache* blocks = nullptr;
  const keys::Ring* keys = nullptr;
};

class Loop {
 public:
  // What the first loop asks each of the others, five times a second.
  struct Report {
    struct Disk {
      DiskId id;
      std::string name;
      // Since it came to this host.
      uint64_t work;
      Duration waited;  // by all its requests together
    };

    Balancer::Load load_since(const Report& before) const;

    Time at;
    Duration cpu_time{};
    std::vector<Disk> disks;  // that serve
    pb::HostReport counts;
    std::set<NodeId> suspects;
  };

  Loop(rpc::Network& network, cluster::Uplink& uplink, std::shared_ptr<Common> common,
       size_t index);
  // The whole life of a further loop.
  static Task<> run(Env& env, const rpc::Handshake& handshake, std::shared_ptr<Common> common,
                    size_t index);

  void serve(std::unique_ptr<Listener> listener, nbd::Exports& offered);
  Report report();
  // Over the next few hundredths of a second.
  Task<Balancer::Load> present_load();
  // The parts that add up over the loops.
  pb::HostReport counts();
  pb::Figures figures(bool with_disks);

  // For a client that is in its handshake on the first loop. Any other loop keeps the export, and
  // gives a Referral.
  Task<std::unique_ptr<nbd::Opened>> open(uint64_t ticket, std::string name, Peer peer);
  // That client will not come. It has no `parting` unless it was told of the export.
  void drop_opening(uint64_t ticket, std::optional<nbd::Parting> parting);

  // Takes a disk and its connections to another loop, or else throws and serves on. Its requests
  // wait for at most `patience`. The other loop must not rest meanwhile.
  Task<> move(DiskId disk, size_t to, Duration patience);

 private:
  const std::shared_ptr<Common> common_;
  const size_t index_;

 public:
  disk::Context context;
  std::optional<cache::HostCache> cache;  // of the first loop
  OwnedDisks disks;
  Clients clients;
  Attaching attaching;
  Exports exports;
  Orders orders;
  std::optional<nbd::Server> server;

 private:
  class Referral;
  struct MovingDisk;

  struct Opening {
    std::unique_ptr<nbd::Export> served;
    Condition changed;
  };

  Report report_of_disks() const;
  Task<> expect(pb::Disk record, pb::Layer filling);
  std::unique_ptr<MovingDisk> pack(Places::Ref ref, OwnedDisk& owned,
                                   std::span<const std::shared_ptr<nbd::Connection>> connections);
  void unpack(MovingDisk& moving_disk);

  std::map<uint64_t, std::shared_ptr<Opening>> openings_;
  std::map<DiskId, std::shared_ptr<disk::Expected>> expected_;
};

}  // namespace millpond::host
