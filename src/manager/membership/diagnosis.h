// What is wrong with nodes that run, from what they find of their drives and what hosts find of
// them.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "manager/membership/liveness.h"
#include "manager/membership/roster.h"

namespace millpond::manager {

// How fast a pool writes, in bytes a second.
struct PoolSpeed {
  void note(Time at, uint64_t written_bytes, bool is_behind);

  Time noted_at = kNever;
  uint64_t written = 0;
  bool has_queue = false;
  double last = 0;
  double best = 0;                 // of late
  Time quick_until = Time::min();  // its speed has just been of the order of the best
};

struct Diagnosis {
  pb::Impairment impairment = pb::SOUND;
  std::string evidence;                // for an operator
  std::vector<std::string> cut_hosts;  // that get no answer from it
  std::optional<Duration> round_trip;  // the median of the hosts that watch it
  Duration drive_write{};              // of its slower drive
  bool file_system_full = false;
  Time doubted_until = Time::min();  // a drive was slow, and less will do to find it so again
  Time pool_slow_since = kNever;
  PoolSpeed pool_speed;
};

using Diagnoses = std::map<NodeId, Diagnosis>;

// It has every node on record. Of those that are down, one whose drive has failed is STALLED.
Diagnoses diagnose(const Roster::Records& records, const Liveness& liveness,
                   const Diagnoses& before, Time now);

}  // namespace millpond::manager
