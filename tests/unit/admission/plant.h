// A real log and real accounts in virtual time, between model guests and a pool of fixed speed.
#pragma once

#include <deque>

#include "node/log/service.h"
#include "protocol/log/protocol.h"
#include "sim/world/memory_store.h"
#include "sim/world/open_handshake.h"
#include "storage/admission/credits.h"

namespace millpond::admission {

struct Guest {
  size_t host = 0;
  uint64_t request_bytes = kBlockBytes;
  int depth = 1;
  double requests_per_second = 0;  // at random times, in all; zero for as fast as they finish
  uint32_t weight = 1;
};

class Plant {
 public:
  // Since the last run began.
  struct Outcome {
    std::vector<double> bytes;  // by guest
    std::vector<std::vector<Duration>> latencies;
    std::vector<double> bytes_by_second;
    double destaged_bytes = 0;
    uint64_t refusals = 0;
    uint64_t throttled_renewals = 0;
  };

  Plant(uint64_t log_bytes, double destage_speed);
  ~Plant();

  void add(const Guest& guest);
  void set_destage_speed(double speed) { destage_speed_ = speed; }
  Outcome run(Duration duration);

 private:
  struct Host {
    explicit Host(Env& env) : credits(env) {}
    Credits credits;
    std::shared_ptr<rpc::Connection> connection;
  };
  struct Disk {
    Disk(Guest writer, Host& owner) : guest(writer), host(owner), account(owner.credits) {}
    Guest guest;
    Host& host;
    Account account;
    Seq numbered = 0;
    Seq destaged = 0;
    bool queued = false;
    std::map<Seq, Promise<log::Verdict>> unanswered;
  };

  Task<> serve(uint64_t log_bytes);
  Task<> renew(Host& host, SessionId session);
  Task<> write(DiskId id);
  Task<> issue(DiskId id);
  Task<> destage();

  sim::World world_;
  sim::Process& node_ = world_.process("node");
  sim::Process& hosts_process_ = world_.process("hosts");
  Env& env_ = hosts_process_.env();
  sim::MemoryStore store_{world_};
  sim::OpenHandshake handshake_;
  rpc::Router router_;
  rpc::Network network_{env_, handshake_};
  std::deque<Host> hosts_;
  std::deque<Disk> disks_;  // by id
  double destage_speed_;
  std::deque<DiskId> wanted_;
  Condition wanting_;
  Duration began_{};
  Outcome outcome_;
};

}  // namespace millpond::admission
