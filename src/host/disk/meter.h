// Counts guests' requests, for a disk and for its host. Owned by the host's thread.
#pragma once

#include "host/disk/slow_requests.h"
#include "protocol/cluster/figures.pb.h"
#include "runtime/base/histogram.h"
#include "runtime/io/scheduler.h"

namespace millpond::disk {

pb::Latencies latencies_of(const Histogram& times, Duration total);

// A host's requests of one kind.
struct Traffic {
  Histogram latencies;
  Duration total{};
  uint64_t bytes = 0;
  uint64_t begun = 0;
  uint64_t failed = 0;
  uint64_t held = 0;

  pb::Requests figures() const;
};

class Meter {
 public:
  // One request. It has failed if this is destroyed before finish().
  class [[nodiscard]] Request {
   public:
    Request(Meter& meter, Traffic& traffic, uint64_t& count, Time began)
        : meter_(meter), traffic_(traffic), count_(count), began_(began) {
      ++traffic_.begun;
    }
    Request(Request&& other) noexcept
        : meter_(other.meter_),
          traffic_(other.traffic_),
          count_(other.count_),
          began_(other.began_),
          held_(other.held_),
          finished_(std::exchange(other.finished_, true)) {}
    ~Request() { traffic_.failed += finished_ ? 0 : 1; }

    // It has passed something that may have made it wait.
    void note_admitted();
    void finish(uint64_t bytes) { finish(bytes, meter_.clock_.now()); }
    void finish(uint64_t bytes, Time now);

   private:
    Meter& meter_;
    Traffic& traffic_;
    uint64_t& count_;
    const Time began_;
    bool held_ = false;
    bool finished_ = false;
  };

  Meter(const Scheduler& clock, const pb::Disk& disk, Traffic& reads, Traffic& writes,
        SlowRequests* slow)
      : clock_(clock), disk_(disk), host_reads_(reads), host_writes_(writes), slow_(slow) {}

  Request begin_read() { return begin_read(clock_.now()); }
  Request begin_write() { return begin_write(clock_.now()); }
  // For requests that have come together.
  Request begin_read(Time now) { return {*this, host_reads_, reads_, now}; }
  Request begin_write(Time now) { return {*this, host_writes_, writes_, now}; }

  pb::DiskFigures figures() const;
  void go_on_from(const pb::DiskFigures& figures);

 private:
  const Scheduler& clock_;
  const pb::Disk& disk_;
  Traffic& host_reads_;
  Traffic& host_writes_;
  SlowRequests* slow_;  // may be null
  uint64_t reads_ = 0;
  uint64_t writes_ = 0;
  uint64_t bytes_ = 0;
  uint64_t written_bytes_ = 0;
  uint64_t held_ = 0;
  Duration total_{};
};

}  // namespace millpond::disk
