#include "node/log/reservations.h"

namespace millpond::logstore {

uint64_t Reservations::renew(const pb::RoomRequest& request, uint64_t free_bytes, Time now) {
  forget_expired(now);
  Reservation& own = by_link_[request.link()];
  bytes_ -= own.bytes;
  own = {.bytes = std::min(request.on_the_way(), free_bytes), .until = now + log::kLease};
  const uint64_t left = free_bytes - std::min(free_bytes, bytes_ + own.bytes);
  const uint64_t granted = request.wanted() <= left ? request.wanted() : 0;
  own.bytes += granted;
  bytes_ += own.bytes;
  return std::max<uint64_t>(granted, left / 2 / by_link_.size());
}

void Reservations::forget_expired(Time now) {
  if (now < next_sweep_) return;
  next_sweep_ = now + log::kLease / 4;
  absl::erase_if(by_link_, [&](const auto& entry) {
    if (now < entry.second.until) return false;
    bytes_ -= entry.second.bytes;
    return true;
  });
}

}  // namespace millpond::logstore
