// Decides which disks should go to another loop of the host. Pure logic.
//
// A busy loop passes its busiest disks on, and so leaves its light ones in peace. A full loop shows
// one core, whatever its disks want, so those that are flat out are told by their queues. Loops
// that have long been calm are brought together, since fewer make larger batches and renew less
// often.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "host/role/loop_options.h"
#include "runtime/base/ids.h"

namespace millpond::host {

class Balancer {
 public:
  // Since the last round.
  struct Load {
    double share = 0;                 // of a core
    std::map<DiskId, uint64_t> work;  // of each disk, in any one unit
    size_t flat_out = 0;              // disks that have kept many quick requests queued
    bool is_usable = true;
  };
  struct Move {
    DiskId disk;
    size_t from;
    size_t to;
    Duration patience;  // for the requests in flight, while no new one is taken
  };

  explicit Balancer(const LoopOptions& options) : options_(options), loops_(options.most) {}

  // One round. The moves of the last have all ended.
  std::vector<Move> plan(Time now, std::vector<Load> loads);
  // Between rounds, for a loop that need not wait for the next. The same condition holds.
  std::vector<Move> spread(Time now, std::vector<Load> loads, size_t from);
  bool is_busy(size_t loop) const { return loops_[loop].busy_rounds >= kBusyRounds; }

 private:
  static constexpr int kBusyRounds = 2;

  struct Loop {
    Load load;  // as it will be after the moves so far
    int busy_rounds = 0;
    double usual_share = 0;  // over a few seconds
    Time calm_since = kNever;
  };
  // The last move that was planned for a disk.
  struct Try {
    Time at;
    size_t from = 0;
    Duration patience{};
  };

  static void set_load(Loop& loop, Load load);
  double weight_of(const Loop& loop) const;
  std::optional<size_t> relief_for(size_t from, double share) const;
  void steer(size_t from);
  void relieve(size_t from);
  void gather(size_t from);
  bool may_move(DiskId disk) const;
  void add_move(DiskId disk, size_t from, size_t to, double share);

  const LoopOptions options_;
  std::vector<Loop> loops_;
  std::map<DiskId, Try> tries_;
  Time now_;
  std::vector<Move> moves_;
};

}  // namespace millpond::host
