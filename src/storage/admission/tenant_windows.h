// Shares a full link, or anything else that serves in order of arrival, between tenants.
//
// Such a queue gives each tenant throughput in proportion to the bytes that it has in it. So while
// requests queue, each tenant gets a *window* of bytes in flight, by its weight, and the rest waits
// in its hosts. Writes have one, and reads that miss the cache another. Each log works the windows
// out from what its hosts report, and divides a tenant's among them by what they have waiting.
//
// Windows begin wide, and shrink only for as long as that costs no throughput.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "protocol/log/log.pb.h"
#include "runtime/base/ids.h"
#include "runtime/io/env.h"
#include "runtime/io/sync.h"

namespace millpond::admission {

// One tenant's reads, or its writes, on one loop of a host.
struct TenantWindow {
  bool has_room(uint64_t bytes) const { return in_flight == 0 || in_flight + bytes <= limit; }

  bool is_counted = false;  // not in a cluster of one tenant
  uint64_t limit = UINT64_MAX;
  uint64_t in_flight = 0;
  uint64_t wanted = 0;  // with what waits
  Semaphore busy_disks;
  Semaphore first;
  Condition changed;

  // Since it was last measured.
  int64_t ended = 0;
  uint64_t ended_bytes = 0;
  Duration took{};

  int slow_rounds = 0;
  double offered = 0;
  Time offered_until = Time::min();
  pb::TenantTraffic traffic;
};

// All those of one loop.
class TenantWindows {
 public:
  explicit TenantWindows(Env& env) : env_(env) {}

  Env& env() const { return env_; }
  std::shared_ptr<TenantWindow> of(uint32_t tenant, bool reads);
  // Call it after Credits::add_loads.
  void report(pb::RenewRequest& request);
  void hear(const pb::RenewRequest& request, const pb::RenewReply& reply);

 private:
  void measure(TenantWindow& window, double seconds) const;

  Env& env_;
  std::map<std::pair<uint32_t, bool>, std::shared_ptr<TenantWindow>> windows_;
  Time measured_at_;
  Time counted_until_ = Time::min();
};

// One disk's way into a window.
class WindowGate {
 public:
  // One request. It is in flight from its admission until this is destroyed.
  class [[nodiscard]] Request {
   public:
    Request(WindowGate& gate, uint64_t bytes) : gate_(gate) {
      if (gate.window_->is_counted) begin(bytes);
    }
    Request(const Request&) = delete;
    ~Request() {
      if (bytes_ != 0) end();
    }

    bool must_wait() const { return bytes_ != 0 && admitted_at_ == kNever; }
    Task<> wait();

   private:
    void begin(uint64_t bytes);
    void admit();
    void end();

    WindowGate& gate_;
    uint64_t bytes_ = 0;
    Time admitted_at_ = kNever;
  };

  WindowGate(TenantWindows& windows, uint32_t tenant, bool reads)
      : env_(windows.env()), window_(windows.of(tenant, reads)) {}

  void set_weight(uint32_t weight) { window_->traffic.set_weight(weight); }

 private:
  Env& env_;
  const std::shared_ptr<TenantWindow> window_;
  Semaphore in_line_;
  uint32_t requests_ = 0;
  Time idle_since_ = Time::min();
};

// A log's part. It belongs to the log's thread.
class WindowDealer {
 public:
  void answer(Time now, const pb::RenewRequest& request, pb::RenewReply& reply);

 private:
  struct Report {
    Time time;
    std::vector<pb::TenantTraffic> traffic;
  };
  struct Load {
    double speed = 1;
    double wanted = 0;
    double sent = 0;
  };
  struct Direction {
    void adjust(Time now, const Load& load);

    double seconds = 0;  // of the speed in `best`, that a window holds; zero while nothing queues
    Load best;           // the last at which no speed was lost
    Time overloaded_since = kNever;
    Time shrinks_from = Time::min();
    Duration rest{};
    double window = 0;  // for a weight of 1; zero unless several tenants are at work
    std::map<uint32_t, double> wanted;
  };

  void update(Time now, bool reads);

  std::map<SessionId, Report> reports_;
  std::array<Direction, 2> directions_;
  Time next_update_ = Time::min();
};

}  // namespace millpond::admission
