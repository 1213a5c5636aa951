// How hosts' credentials are numbered. A revocation voids every serial up to one, so each must be
// past the revocations before it, and within those after it.
//
// Only a revocation or a recovery moves the number on, so credentials may share one. Where no
// manager can be asked, and before level 8, a serial is the time in microseconds, which is less.
#pragma once

#include <algorithm>
#include <string_view>

#include "protocol/cluster/level.h"
#include "protocol/meta/records.pb.h"
#include "runtime/rpc/serial.h"

namespace millpond::cluster {

// Past every serial of an earlier leap, whatever the store has forgotten, and past every clock.
constexpr uint64_t first_serial(uint32_t leap) {
  return rpc::kFirstNumberedSerial + (uint64_t{leap} << 48);
}

using Revocations = google::protobuf::RepeatedPtrField<pb::Revocation>;

// Each forced recovery adds a revocation for every host, whose serial also serves as its name. This
// gives the one that is in force, or zero.
inline uint64_t last_forced(const Revocations& revocations) {
  uint64_t last = 0;
  for (const pb::Revocation& each : revocations) {
    if (each.host().empty()) last = std::max(last, each.through());
  }
  return last;
}

// Whether the record comes of that forced recovery, or has knowingly taken its place.
inline bool knows_forced(const pb::Cluster& record, uint64_t forced) {
  return forced == 0 || std::ranges::any_of(record.revocations(), [&](const pb::Revocation& each) {
           return each.host().empty() && each.through() == forced;
         });
}

inline bool is_revoked(const pb::Cluster& record, std::string_view host, uint64_t serial) {
  return rpc::ends_with_all(last_forced(record.revocations()), serial) ||
         std::ranges::any_of(record.revocations(), [&](const pb::Revocation& each) {
           return each.host() == host && serial <= each.through();
         });
}

// What a credential gets now, and so what a revocation must reach.
inline uint64_t present_serial(const pb::Cluster& record, uint32_t leap, uint64_t now_us) {
  const uint64_t forced = last_forced(record.revocations());
  const uint64_t lot = forced >= rpc::kFirstNumberedSerial ? forced & rpc::kSerialsLot : 0;
  uint64_t serial = record.level() >= kRecordedFactsLevel ? first_serial(leap) + lot : now_us;
  for (const pb::Revocation& each : record.revocations())
    serial = std::max(serial, each.through() + 1);
  return serial;
}

}  // namespace millpond::cluster
