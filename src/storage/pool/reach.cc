#include "storage/pool/reach.h"

#include <absl/cleanup/cleanup.h>

namespace millpond::pool {
namespace {

constexpr Duration kBetweenLooks = 1s;
constexpr Duration kSilentAfter = 1900ms;
constexpr Duration kLeastWatch = 3s;
constexpr Duration kLastingFailure = 5s;

}  // namespace

Task<SealedRun> Reach::note(GroupId group, Task<SealedRun> read) {
  const absl::Cleanup ended = [this, entry = reading_.insert(group)] { reading_.erase(entry); };
  co_return co_await std::move(read);
}

// A queue can make a healthy read slow, so it is pings that have a short timeout.
Task<> Reach::watch(Condition& done, std::function<bool()> is_done) {
  Env& env = peers_.env();
  for (const Time earliest = env.now() + kLeastWatch;;) {
    co_await done.wait_until(env.now() + kBetweenLooks);
    if (is_done()) co_return;
    for (const GroupId group : reading_) {
      if (env.now() >= earliest && is_silent(group)) co_return;
      ask(group);
    }
  }
}

bool Reach::is_silent(GroupId group) {
  const Nodes members = members_of(group);
  const auto answered = [this](NodeId node) { return !silent_.contains(node); };
  if (members.empty() || std::ranges::any_of(members, answered)) return false;
  ask(group);
  return true;
}

Task<bool> Reach::note_write(Task<bool> write) {
  stalled_since_ = std::min(stalled_since(), peers_.env().now());
  ++writing_;
  const absl::Cleanup ended = [this] { --writing_; };
  const bool stored = co_await std::move(write);
  const Time now = peers_.env().now();
  if (stored || last_failure_ < now - kLastingFailure) failing_since_ = kNever;
  if (stored) {
    stalled_since_ = now;
  } else {
    failing_since_ = std::min(failing_since_, now);
    last_failure_ = now;
  }
  co_return stored;
}

Time Reach::stalled_since() const {
  const bool is_failing =
      failing_since_ != kNever && last_failure_ >= peers_.env().now() - kLastingFailure;
  return writing_ > 0 || is_failing ? stalled_since_ : kNever;
}

bool Reach::can_write() const {
  const Time lately = peers_.env().now() - kLastingFailure;
  return failing_since_ > lately || last_failure_ < lately;
}

// No read waits for one that has been wiped or removed.
Nodes Reach::members_of(GroupId group) const {
  Nodes members;
  const pb::GroupView* view = groups_.find(group);
  if (view == nullptr) return members;
  for (const NodeId node : view->group().nodes()) {
    if (peers_.directory().node(node) != nullptr) members.push_back(node);
  }
  return members;
}

void Reach::ask(GroupId group) {
  for (const NodeId node : members_of(group)) {
    if (asked_.insert(node).second) pings_.spawn(ping(node));
  }
}

Task<> Reach::ping(NodeId node) {
  const Result<pb::PoolPingReply> reply = co_await attempt(peers_.ping(node, kSilentAfter));
  asked_.erase(node);
  if (reply) {
    silent_.erase(node);
  } else {
    silent_.insert(node);
  }
}

}  // namespace millpond::pool
