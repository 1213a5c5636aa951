#include "host/disk/recovery_turns.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <span>

#include "runtime/base/probe.h"

namespace millpond::disk {
namespace {

// A few full transactions for etcd.
constexpr size_t kTurnsInTheCluster = 512;
constexpr size_t kLeastTurns = 2;
constexpr Duration kTurnCountsFor = 2s;
constexpr Duration kAskAgainAfter = 100ms;

}  // namespace

bool RecoveryTurns::has_room_for(Need need) const {
  const auto before = std::span(waiting_).first(std::to_underlying(need));
  if (std::ranges::any_of(before, std::identity())) return false;
  const size_t hosts = std::max<size_t>(directory_.view().hosts(), 1);
  const size_t share = std::max(kLeastTurns, kTurnsInTheCluster / hosts);
  return taken_.size() < share ||
         *std::prev(taken_.end(), static_cast<ptrdiff_t>(share)) + kTurnCountsFor <= env_.now();
}

Task<RecoveryTurns::Turn> RecoveryTurns::take(Need need, std::function<bool()> cannot_wait) {
  ++waiting_[std::to_underlying(need)];
  const absl::Cleanup leave = [&] { --waiting_[std::to_underlying(need)]; };
  while (!has_room_for(need) && !cannot_wait()) {
    co_await freed_.wait_until(env_.now() + kAskAgainAfter);
  }
  co_return Turn(nullptr, [this, place = taken_.insert(taken_.end(), env_.now())](void*) {
    taken_.erase(place);
    freed_.notify_all();
  });
}

Task<RecoveryTurns::Turn> RecoveryTurns::take_if_harmless(std::function<Task<bool>()> hurts,
                                                          std::function<bool()> cannot_wait) {
  while (!cannot_wait()) {
    if (env_.now() < next_question_) {
      co_await env_.sleep_until(std::min(next_question_, env_.now() + kAskAgainAfter));
      continue;
    }
    next_question_ = kNever;
    // Hosts that asked in step would all find room, and all take it.
    const absl::Cleanup asked = [this] {
      next_question_ =
          env_.now() + kAskAgainAfter / 2 + Duration(env_.random() % kAskAgainAfter.count());
    };
    Turn turn = co_await take(Need::kDestage, cannot_wait);
    if (!co_await hurts()) co_return turn;
    probe("disk.destage_yielded");
  }
  co_return co_await take(Need::kDestage, [] { return true; });
}

}  // namespace millpond::disk
