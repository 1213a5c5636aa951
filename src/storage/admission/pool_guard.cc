#include "storage/admission/pool_guard.h"

#include <algorithm>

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

}  // namespace

std::optional<int64_t> pool_slack(const pb::ClusterView& view) {
  const std::optional<uint64_t> room = pool::destage_room(view);
  if (!room) return std::nullopt;
  return static_cast<int64_t>(*room) - static_cast<int64_t>(debt(view) + margin(view));
}

void PoolGuard::look(Time now) {
  look_again_ = now + kLookEvery;
  const pb::ClusterView& view = directory_.view();
  // With too few nodes in the view the last allowance stands, and nothing is taken as seen.
  const std::optional<int64_t> slack = pool_slack(view);
  if (!slack) return;
  full_since_ = *slack > 0 ? kNever : std::min(full_since_, now);
  allowance_ = *slack > 0 ? ceil_div(*slack, std::max(view.hosts(), 1U)) : 0;
  if (*slack > 0) overdrawn_ = 0;
  overdraft_limit_ = *slack > 0 ? UINT64_MAX : margin(view) / 2 / std::max(view.hosts(), 1U);
  while (!unseen_.empty() && unseen_.front().until + kSeenAfter <= directory_.confirmed_at()) {
    unseen_bytes_ -= unseen_.front().bytes;
    unseen_.pop_front();
  }
}

bool PoolGuard::take_now(uint64_t pool_bytes) {
  const Time now = env_.now();
  if (now >= look_again_) look(now);
  if (unseen_bytes_ >= allowance_) return false;
  count(now, pool_bytes);
  return true;
}

bool PoolGuard::can_overdraw() {
  if (const Time now = env_.now(); now >= look_again_) look(now);
  return overdrawn_ < overdraft_limit_;
}

void PoolGuard::overdraw(uint64_t pool_bytes) {
  overdrawn_ += pool_bytes;
  count(env_.now(), pool_bytes);
}

void PoolGuard::count(Time now, uint64_t pool_bytes) {
  // While no manager answers, the last entry grows instead of the queue.
  if (unseen_.empty() || (now > unseen_.back().until && unseen_.size() < 64))
    unseen_.emplace_back();
  if (now > unseen_.back().until) unseen_.back().until = now + kLookEvery;
  unseen_.back().bytes += pool_bytes;
  unseen_bytes_ += pool_bytes;
}

bool PoolGuard::try_take(uint64_t pool_bytes) { return queue_.held() == 0 && take_now(pool_bytes); }

Task<> PoolGuard::take(uint64_t pool_bytes) {
  const Semaphore::Permit turn = co_await queue_.acquire();
  while (!take_now(pool_bytes)) {
    if (full_since_ <= env_.now() - kGrace) {
      probe("admission.no_space");
      throw Error(Code::kNoSpace, "the pool is full: remove disks or snapshots, or add a node");
    }
    probe("admission.waited_for_room");
    co_await env_.sleep_until(look_again_);
  }
}

}  // namespace millpond::admission
