// How much each host counts for in the assignment of logs. That is its peak write rate over the
// last days, and not its present one, since all hosts are idle just before a storm.
#pragma once

#include <span>
#include <vector>

#include "protocol/meta/records.pb.h"

namespace millpond::manager {

// What is known of a host just now. Each list of these follows the order of the assignment's hands.
struct Traffic {
  uint32_t disks = 0;
  double bytes_per_second = 0;  // into its logs, over the last half minute
};

// Raises the peaks that have been passed by enough to be worth a commit, and forgets old ones.
void note_peaks(pb::Assignment& assignment, std::span<const Traffic> traffic, int64_t unix_seconds);

// A host that has no peak yet counts for its disks, at the usual peak of a disk.
std::vector<double> weights_of(const pb::Assignment& assignment, std::span<const Traffic> traffic);

}  // namespace millpond::manager
