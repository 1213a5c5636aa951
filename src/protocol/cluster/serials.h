// How hosts' credentials are numbered. A revocation voids every serial up to one, so each must be
// past the revocations before it, and within those after it.
//
// Only a revocation or a recovery moves the number on, so credentials may share one. Where no
// manager can be asked, and before level 8, a serial is the time in microseconds, which is less.
#pragma once

#include <algorithm>

#include "protocol/cluster/level.h"
#include "protocol/meta/records.pb.h"

namespace millpond::cluster {

// Past every serial of an earlier leap, whatever the store has forgotten, and past every clock.
constexpr uint64_t first_serial(uint32_t leap) {
  return (uint64_t{1} << 62) + (uint64_t{leap} << 32);
}

// What a credential gets now, and so what a revocation must reach.
inline uint64_t present_serial(const pb::Cluster& record, uint32_t leap, uint64_t now_us) {
  uint64_t serial = record.level() >= kRecordedFactsLevel ? first_serial(leap) : now_us;
  for (const pb::Revocation& each : record.revocations())
    serial = std::max(serial, each.through() + 1);
  return serial;
}

}  // namespace millpond::cluster
