#include "storage/admission/pool_guard.h"

#include <algorithm>
#include <utility>

#include "protocol/log/record.h"
#include "protocol/pool/space.h"
#include "runtime/base/probe.h"
#include "storage/admission/cost.h"

namespace millpond::admission {
namespace {

constexpr Duration kLookEvery = 100ms;
// From a write to its place in the view: a node's heartbeat, a manager's round and a margin.
constexpr Duration kSeenAfter = 1s;
// A pool that the cleaner keeps just short of full slows writes down, and refuses none.
constexpr Duration kGrace = 3s;
// Longer than a quiet disk keeps its records in the log, where the cleaner cannot see what they
// free.
constexpr Duration kCleaningGrace = 3min;
// As parts of the pool: a debt that is worth extra commits, and one that is too large to trust.
constexpr uint64_t kNotableDebt = 32;
constexpr uint64_t kDoubtfulDebt = 6;

// Room that cannot be counted on. On each node, less than a segment is of no use, and a view is not
// sent for a change below 1/256 of the pool. Each host may exceed its allowance by a record.
uint64_t margin(const pb::ClusterView& view) {
  constexpr uint64_t kSegmentBytes = pool::kMaxSegmentBlocks * kBlockBytes;
  uint64_t on_nodes = 0;
  for (const pb::NodeView& node : view.nodes()) {
    const uint64_t capacity = node.pool_capacity_bytes();
    on_nodes += std::min(kSegmentBytes * 3 / 2, capacity / 10) + capacity / 128;
  }
  return on_nodes / view.copies() + view.hosts() * pool_bytes_for(0, log::kMaxRecordBytes, false);
}

// Half of it is more than the garbage that a thorough cleaner leaves.
uint64_t reserve(const pb::ClusterView& view) {
  uint64_t on_nodes = 0;
  for (const pb::NodeView& node : view.nodes()) {
    const uint64_t capacity = node.pool_capacity_bytes();
    on_nodes += std::min(2 * kMiB, capacity / 32) + capacity / 64;
  }
  return on_nodes / view.copies();
}

// What the records in all the logs will take in the pool, for one copy.
uint64_t debt(const pb::ClusterView& view) {
  uint64_t total = 0;
  uint64_t largest = 0;
  bool all_up = true;
  for (const pb::NodeView& node : view.nodes()) {
    all_up &= node.up();
    if (!node.up()) continue;
    total += node.log_debt_bytes();
    largest = std::max(largest, node.log_debt_bytes());
  }
  // The records that a missing node shared with the others are counted once too few.
  return std::max(largest, (total + (all_up ? 0 : largest)) / view.copies());
}

// For one copy.
uint64_t capacity(const pb::ClusterView& view) {
  uint64_t total = 0;
  for (const pb::NodeView& node : view.nodes()) total += node.up() ? node.pool_capacity_bytes() : 0;
  return total / view.copies();
}

bool leaves_no_hope(const pb::ClusterView& view, int64_t slack) {
  if (slack > 0) return false;
  const uint64_t owed = debt(view);
  return owed <= capacity(view) / kDoubtfulDebt || std::cmp_less_equal(owed, -slack);
}

}  // namespace

std::optional<int64_t> pool_slack(const pb::ClusterView& view, Need need) {
  const std::optional<uint64_t> room = pool::destage_room(view);
  if (!room) return std::nullopt;
  const uint64_t kept = reserve(view) / 2 * (2 - std::to_underlying(need));
  return static_cast<int64_t>(*room) - static_cast<int64_t>(debt(view) + margin(view) + kept);
}

bool is_full(const pb::ClusterView& view, Need need) {
  return leaves_no_hope(view, pool_slack(view, need).value_or(1));
}

void PoolGuard::look() {
  const Time now = env_.now();
  if (now < look_again_) return;
  look_again_ = now + kLookEvery;
  const pb::ClusterView& view = directory_.view();
  // With too few nodes in the view the last allowance stands, and nothing is taken as seen.
  const std::optional<int64_t> for_data = pool_slack(view);
  if (!for_data) return;
  const uint64_t owed = debt(view);
  wants_destage_ = owed > capacity(view) / kNotableDebt && std::cmp_less(*for_data, owed);
  const auto step = static_cast<int64_t>(reserve(view) / 2);
  for (int64_t slack = *for_data; Line & line : lines_) {
    line.full_since = leaves_no_hope(view, slack) ? std::min(line.full_since, now) : kNever;
    line.allowance = slack > 0 ? ceil_div(slack, std::max(view.hosts(), 1U)) : 0;
    slack += step;
  }
  if (*for_data + step > 0) {
    overdraft_.reset();
  } else if (!overdraft_) {
    overdraft_ = margin(view) / 2 / std::max(view.hosts(), 1U);
  }
  while (!unseen_.empty() && unseen_.front().until + kSeenAfter <= directory_.confirmed_at()) {
    unseen_bytes_ -= unseen_.front().bytes;
    unseen_.pop_front();
  }
}

bool PoolGuard::is_within(const Line& line) {
  look();
  return unseen_bytes_ < line.allowance;
}

bool PoolGuard::wants_destage() {
  look();
  return wants_destage_;
}

bool PoolGuard::has_room(Need need) {
  if (need == Need::kNone) return true;
  const Line& line = lines_.at(std::to_underlying(need));
  return line.queue.held() == 0 && is_within(line);
}

void PoolGuard::count(uint64_t pool_bytes) {
  const Time now = env_.now();
  // While no manager answers, the last entry grows instead of the queue.
  if (unseen_.empty() || (now > unseen_.back().until && unseen_.size() < 64))
    unseen_.emplace_back();
  if (now > unseen_.back().until) unseen_.back().until = now + kLookEvery;
  unseen_.back().bytes += pool_bytes;
  unseen_bytes_ += pool_bytes;
}

// A rebuild or a node's loss can take the reserve at a stroke. Records that store no block still
// have half the margin then.
bool PoolGuard::try_take(uint64_t pool_bytes, Need need) {
  if (!has_room(need)) {
    if (pool_bytes >= kBlockBytes || overdraft_.value_or(UINT64_MAX) < pool_bytes) return false;
    if (overdraft_) *overdraft_ -= pool_bytes;
  }
  count(pool_bytes);
  return true;
}

Task<> PoolGuard::take(uint64_t pool_bytes, Need need) {
  if (try_take(pool_bytes, need)) co_return;
  Line& line = lines_.at(std::to_underlying(need));
  const Semaphore::Permit turn = co_await line.queue.acquire();
  while (!is_within(line)) {
    if (line.full_since <= env_.now() - (need == Need::kPatching ? kCleaningGrace : kGrace)) {
      probe("admission.no_space");
      throw Error(Code::kNoSpace, "the pool is full: remove disks or snapshots, or add a node");
    }
    probe("admission.waited_for_room");
    co_await env_.sleep_until(look_again_);
  }
  count(pool_bytes);
}

}  // namespace millpond::admission
