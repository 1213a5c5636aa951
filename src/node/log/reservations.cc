#include "node/log/reservations.h"

#include "node/log/writer.h"

namespace millpond::logstore {

uint64_t Reservations::renew(const pb::RoomRequest& request, Space::Room room, Time now) {
  forget_expired(now);
  Reservation& own = by_link_[request.link()];
  bytes_ -= own.bytes;
  own = {.bytes = std::min(request.on_the_way(), room.front), .until = now + log::kLease};
  const uint64_t taken = bytes_ + own.bytes;
  const uint64_t left = room.ordinary - std::min(room.ordinary, taken);
  const bool is_small = request.wanted() <= log::room_for(kSmallRecordBytes);
  const uint64_t most = is_small ? room.front - std::min(room.front, taken) : left;
  const uint64_t granted = request.wanted() <= most ? request.wanted() : 0;
  own.bytes += granted;
  bytes_ += own.bytes;
  return std::max<uint64_t>(granted, left / 2 / by_link_.size());
}

uint64_t& Reservations::unreleased(SessionId session, Time now) {
  Reservation& held = unreleased_[session];
  held.until = now + 1min;
  return held.bytes;
}

void Reservations::forget_expired(Time now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + log::kLease / 4;
  absl::erase_if(unreleased_, [now](const auto& entry) { return entry.second.until <= now; });
  absl::erase_if(by_link_, [&](const auto& entry) {
    if (now < entry.second.until) return false;
    bytes_ -= entry.second.bytes;
    return true;
  });
}

}  // namespace millpond::logstore
