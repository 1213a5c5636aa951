// What a program can read, as one number that rises with each new format or message. Nodes and
// hosts state theirs in their records, and managers in their pulses. ClusterView.level rises to
// the least of them all, running or not, and never falls: the cluster's record and the nodes'
// drives keep it. Nothing is written in a form of a higher level than its readers have.
#pragma once

#include <cstdint>

#include "protocol/meta/catalog.h"

namespace millpond::cluster {

// That of 0.6.0, the oldest release that this one works with.
inline constexpr uint32_t kOldestLevel = 2;
// Attachments, and every other form that 0.6.0 cannot read.
inline constexpr uint32_t kAttachmentsLevel = 3;
// Recovery in batches, and every other form that 0.7.0 cannot read, apart from packed blocks.
inline constexpr uint32_t kRacksLevel = 4;
// A record of the level itself, snapshots' ids, and every other form that 0.8.0 cannot read.
inline constexpr uint32_t kLastingLevel = 5;
// A second master key, and every other form that 0.8.1 cannot read.
inline constexpr uint32_t kSecondKeyLevel = 6;
// Tenants, and every other form that 0.8.4 cannot read.
inline constexpr uint32_t kTenantsLevel = 7;

inline constexpr uint32_t kOwnLevel = kTenantsLevel;

// For meta::add_snapshot. Older programs know a snapshot only by its layer.
inline uint64_t new_snapshot_id(Env& env, uint32_t level) {
  return level >= kLastingLevel ? meta::new_id(env) : 0;
}

}  // namespace millpond::cluster
