#include "storage/admission/pool_guard.h"

#include <algorithm>
#include <utility>

#include "protocol/cluster/ailment.h"
#include "runtime/base/probe.h"
#include "storage/admission/cost.h"

namespace millpond::admission {
namespace {

constexpr Duration kLookEvery = 100ms;
// From a write to its place in the view: a node's heartbeat, a manager's round and a margin.
constexpr Duration kSeenAfter = 1s;
// For the cleaner to find and delete what a node has kept during its absence, or had in its groups.
constexpr Duration kGraceAfterReturn = 15s;
// Longer than a quiet disk keeps its records in the log, where the cleaner cannot see what they
// free.
constexpr Duration kCleaningGrace = 3min;
// At the line, data goes at a speed at which the allowance would last this long. The slack then
// stays well above what the cleaner borrows and gives back from one moment to the next.
constexpr double kAllowanceLastsSeconds = 6;
// Unless that is less than this, or a pool with nothing to clean would take for ever to fill.
constexpr double kLeastPacedBytesPerSecond = 2 * kMiB;
// What is left of the allowance lasts this long in any case.
constexpr double kRestLastsSeconds = 0.3;
constexpr Duration kUnpacedBurst = 50ms;
constexpr Duration kLongestPacedGap = 50ms;

}  // namespace

void PoolGuard::look() {
  const Time now = env_.now();
  if (now < look_again_) return;
  look_again_ = now + kLookEvery;
  const pb::ClusterView& view = directory_.view();
  std::set<NodeId> awaited;
  for (const pb::NodeView& node : view.nodes()) {
    if (is_awaited(node)) {
      awaited.insert(node.node().id());
    } else if (cluster::is_readable(node) && awaited_.contains(node.node().id())) {
      returned_at_ = now;
    }
  }
  awaited_ = std::move(awaited);
  // With too few nodes in the view the last allowance stands, and nothing is taken as seen.
  const std::optional<Room> room = Room::of(view);
  if (!room) return;
  if (polled_at_ <= directory_.confirmed_at()) polled_.reset();
  wants_destage_ = room->wants_destage();
  scarcity_ = std::clamp(
      1 - 8 * static_cast<double>(room->slack()) / static_cast<double>(room->capacity + 1), 0.0,
      1.0);
  const uint32_t hosts = std::max(view.hosts(), 1U);
  for (const Need need : {Need::kData, Need::kHiding, Need::kPatching}) {
    Line& line = lines_.at(std::to_underlying(need));
    const int64_t slack = std::min(room->slack(need), polled_.value_or(*room).slack(need));
    line.full_since = slack <= 0 && is_full(view, need) ? std::min(line.full_since, now) : kNever;
    line.allowance = slack > 0 ? ceil_div(slack, hosts) : 0;
  }
  const std::lock_guard lock(unseen_.mutex_);
  if (room->slack(Need::kHiding) > 0) {
    unseen_.overdraft_.reset();
  } else if (!unseen_.overdraft_) {
    unseen_.overdraft_ = room->margin / 2 / hosts;
  }
  const Time informed_at = std::max(directory_.confirmed_at(), polled_at_);
  while (!unseen_.taken_.empty() && unseen_.taken_.front().until + kSeenAfter <= informed_at) {
    unseen_.bytes_ -= unseen_.taken_.front().bytes;
    unseen_.taken_.pop_front();
  }
}

void PoolGuard::note_poll(const pb::ClusterView& view, Time asked) {
  const std::optional<Room> room = Room::of(view);
  if (!room) return;
  polled_ = room;
  polled_at_ = asked;
}

bool PoolGuard::is_within(const Line& line) {
  look();
  return unseen_.bytes_ < line.allowance;
}

bool PoolGuard::wants_destage() {
  look();
  return wants_destage_;
}

bool PoolGuard::is_closed(Need need) {
  look();
  return lines_.at(std::to_underlying(need)).allowance == 0;
}

bool PoolGuard::refuses(Need need) {
  look();
  const Duration grace = need == Need::kPatching ? kCleaningGrace : kRefuseAfter;
  return lines_.at(std::to_underlying(need)).full_since <= env_.now() - grace &&
         env_.now() >= returned_at_ + kGraceAfterReturn;
}

bool PoolGuard::has_room(Need need) {
  if (need == Need::kNone) return true;
  const Line& line = lines_.at(std::to_underlying(need));
  return line.queue.held() == 0 && is_within(line);
}

bool PoolGuard::is_early(Need need) const {
  return need == Need::kData && env_.now() < unseen_.paced_until_.load();
}

void PoolGuard::pace(uint64_t pool_bytes, Need need) {
  if (need != Need::kData || scarcity_ == 0) return;
  const auto allowance = static_cast<double>(lines_.at(std::to_underlying(need)).allowance);
  const double left = std::max(allowance - static_cast<double>(unseen_.bytes_), 1.0);
  const double speed = std::min(
      std::max(allowance / (scarcity_ * kAllowanceLastsSeconds), kLeastPacedBytesPerSecond),
      left / kRestLastsSeconds);
  const auto gap =
      std::chrono::duration_cast<Duration>(1s * (static_cast<double>(pool_bytes) / speed));
  const std::lock_guard lock(unseen_.mutex_);
  unseen_.paced_until_ = std::max(unseen_.paced_until_.load(), env_.now() - kUnpacedBurst) +
                         std::min(gap, kLongestPacedGap);
}

void PoolGuard::count(uint64_t pool_bytes) {
  const Time now = env_.now();
  const std::lock_guard lock(unseen_.mutex_);
  // While no manager answers, the last entry grows instead of the queue.
  if (unseen_.taken_.empty() || (now > unseen_.taken_.back().until && unseen_.taken_.size() < 64))
    unseen_.taken_.emplace_back();
  if (now > unseen_.taken_.back().until) unseen_.taken_.back().until = now + kLookEvery;
  unseen_.taken_.back().bytes += pool_bytes;
  unseen_.bytes_ += pool_bytes;
}

// A rebuild or a node's loss can take the reserve at a stroke. Records that store no block still
// have half the margin then.
bool PoolGuard::try_take(uint64_t pool_bytes, Need need) {
  if (!has_room(need) || is_early(need)) {
    const std::lock_guard lock(unseen_.mutex_);
    if (pool_bytes >= kSectorBytes || unseen_.overdraft_.value_or(UINT64_MAX) < pool_bytes)
      return false;
    if (unseen_.overdraft_) *unseen_.overdraft_ -= pool_bytes;
  }
  count(pool_bytes);
  pace(pool_bytes, need);
  return true;
}

bool PoolGuard::try_pledge(uint64_t pool_bytes) {
  const Line& line = lines_.at(std::to_underlying(Need::kData));
  if (!has_room(Need::kData) || unseen_.bytes_ + pool_bytes > line.allowance) return false;
  unseen_.bytes_ += pool_bytes;
  return true;
}

void PoolGuard::redeem(uint64_t pool_bytes) {
  unseen_.bytes_ -= pool_bytes;
  count(pool_bytes);
}

Task<> PoolGuard::take(uint64_t pool_bytes, Need need) {
  if (try_take(pool_bytes, need)) co_return;
  Line& line = lines_.at(std::to_underlying(need));
  const Semaphore::Permit turn = co_await line.queue.acquire();
  if (is_early(need)) co_await env_.sleep_until(unseen_.paced_until_);
  while (!is_within(line)) {
    if (refuses(need)) {
      probe("admission.no_space");
      throw pool_is_full();
    }
    probe("admission.waited_for_room");
    co_await env_.sleep_until(look_again_);
  }
  count(pool_bytes);
  pace(pool_bytes, need);
}

}  // namespace millpond::admission
