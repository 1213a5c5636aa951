// How fast one drive repairs. For the pool's thread.
//
// It has a least speed, which is lower while guests use it. It copies faster than that for as long
// as a small request to each drive involved takes about what it does at best.
#pragma once

#include <set>
#include <span>

#include "node/pool/pacer.h"
#include "runtime/base/ids.h"
#include "runtime/io/env.h"
#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"
#include "storage/pool/delays.h"

namespace millpond::poolstore {

// A small transfer costs a device about as much as one of this size.
inline constexpr uint64_t kMinTransferBytes = 32 * kKiB;

class RepairPace {
 public:
  RepairPace(Env& env, pool::Delays::Ping ping);

  void count_guest_requests(uint64_t count);
  // For work that goes at the least speed.
  Task<> pass(uint64_t bytes);
  // For a copy between those nodes' drives.
  Task<> pass_copy(uint64_t bytes, std::span<const NodeId> nodes);

 private:
  void judge_load();
  uint64_t least_speed();
  Task<> adjust(std::vector<NodeId> nodes);

  Env& env_;
  pool::Delays delays_;
  Pacer pacer_;
  Semaphore turn_{1};  // so that a change of speed holds for the next transfer

  uint64_t guest_requests_ = 0;
  Time counting_since_;
  bool is_busy_ = false;

  double speed_ = 0;  // of copies, in bytes a second
  bool has_been_late_ = false;
  Time adjusted_ = Time::min();
  uint64_t copied_ = 0;  // since then
  std::set<NodeId> involved_;
  TaskGroup adjusting_;
};

}  // namespace millpond::poolstore
