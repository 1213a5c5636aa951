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
// To restore a tail's lost copies may then take 5/6 of the repair delay.
constexpr Duration kMostForLostDisks = 4s;
constexpr int kPausesInARepairDelay = 6;

}  // namespace

bool RecoveryTurns::has_room_for(Need need) const {
  const auto before = std::span(waiting_).first(std::to_underlying(need));
  if (std::ranges::any_of(before, std::identity())) return false;
  const size_t hosts = std::max<size_t>(directory_.view().hosts(), 1);
  const size_t share = std::max(kLeastTurns, kTurnsInTheCluster / hosts);
  return taken_.size() < share ||
         *std::prev(taken_.end(), static_cast<ptrdiff_t>(share)) + kTurnCountsFor <= env_.now();
}

Duration RecoveryTurns::longest_pause() const {
  const Duration repair_delay = 1ms * static_cast<int64_t>(directory_.view().repair_delay_ms());
  return std::min(kMostForLostDisks, repair_delay / kPausesInARepairDelay);
}

// Neither a takeover that is stuck nor a stream of them holds a disk up for longer.
bool RecoveryTurns::yields(Time asked) const {
  return !takeovers_.empty() && env_.now() < std::min(asked, takeovers_.back()) + longest_pause();
}

RecoveryTurns::Turn RecoveryTurns::enter(std::list<Time>& list) {
  return {nullptr, [this, &list, place = list.insert(list.end(), env_.now())](void*) {
            list.erase(place);
            if (&list == &taken_ || list.empty()) freed_.notify_all();
          }};
}

RecoveryTurns::Turn RecoveryTurns::go_first() { return enter(takeovers_); }

Task<RecoveryTurns::Turn> RecoveryTurns::take(Need need, std::function<bool()> cannot_wait) {
  ++waiting_[std::to_underlying(need)];
  const absl::Cleanup leave = [&] { --waiting_[std::to_underlying(need)]; };
  for (const Time asked = env_.now(); (yields(asked) || !has_room_for(need)) && !cannot_wait();) {
    co_await freed_.wait_until(env_.now() + kAskAgainAfter);
  }
  co_return enter(taken_);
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
