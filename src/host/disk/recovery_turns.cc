#include "host/disk/recovery_turns.h"

#include <absl/cleanup/cleanup.h>

namespace millpond::disk {
namespace {

// A few full transactions for etcd.
constexpr size_t kTurnsInTheCluster = 512;
constexpr size_t kLeastTurns = 2;
constexpr Duration kTurnCountsFor = 2s;
constexpr Duration kAskAgainAfter = 100ms;

}  // namespace

bool RecoveryTurns::has_room_for(Need need) const {
  if (need != Need::kLostCopy && lost_copies_waiting_ > 0) return false;
  const size_t hosts = std::max<size_t>(directory_.view().hosts(), 1);
  const size_t share = std::max(kLeastTurns, kTurnsInTheCluster / hosts);
  return taken_.size() < share ||
         *std::prev(taken_.end(), static_cast<ptrdiff_t>(share)) + kTurnCountsFor <= env_.now();
}

Task<RecoveryTurns::Turn> RecoveryTurns::take(Need need, std::function<bool()> cannot_wait) {
  const size_t counted = need == Need::kLostCopy ? 1 : 0;
  lost_copies_waiting_ += counted;
  const absl::Cleanup leave = [&] { lost_copies_waiting_ -= counted; };
  while (!has_room_for(need) && !cannot_wait()) {
    co_await freed_.wait_until(env_.now() + kAskAgainAfter);
  }
  co_return Turn(nullptr, [this, place = taken_.insert(taken_.end(), env_.now())](void*) {
    taken_.erase(place);
    freed_.notify_all();
  });
}

}  // namespace millpond::disk
