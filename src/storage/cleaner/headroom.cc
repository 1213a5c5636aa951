#include "storage/cleaner/headroom.h"

#include "protocol/pool/space.h"
#include "storage/cleaner/rewrite.h"

namespace millpond::cleaner {
namespace {

constexpr Duration kViewsLag = 2s;

// A record's copies in the pool need not be on the nodes that have it in their logs.
uint64_t largest_debt(const pb::ClusterView& view) {
  uint64_t largest = 0;
  for (const pb::NodeView& node : view.nodes()) {
    if (node.up()) largest = std::max(largest, node.log_debt_bytes());
  }
  return largest;
}

}  // namespace

void Headroom::note(const pb::Cleaned& cleaned) {
  for (const pb::Segment& segment : cleaned.survivors()) add(segment, 1);
  for (const pb::Segment& segment : cleaned.emptied()) add(segment, -1);
}

void Headroom::add(const pb::Segment& segment, int64_t sign) {
  const pb::GroupView* listed = directory_.group(segment.group());
  if (listed == nullptr) return;
  const int64_t bytes = sign * static_cast<int64_t>(footprint(from_message(segment)) * kBlockBytes);
  for (const NodeId node : listed->group().nodes()) {
    recent_.push_back({env_.now(), node, bytes});
    gains_[node] += bytes;
    in_reserve_[node] += bytes;
  }
}

void Headroom::forget_old() {
  for (; !recent_.empty() && recent_.front().at + kViewsLag < env_.now(); recent_.pop_front()) {
    gains_[recent_.front().node] -= recent_.front().bytes;
  }
}

uint64_t Headroom::gain_of(const pb::NodeView& node) const {
  const auto gain = gains_.find(node.node().id());
  return gain == gains_.end() ? 0 : static_cast<uint64_t>(std::max<int64_t>(gain->second, 0));
}

uint64_t Headroom::left_on(const pb::NodeView& node, uint64_t owed) const {
  const uint64_t for_data = overfill_limit(node.pool_capacity_bytes(), pool::Purpose::kDestage);
  const uint64_t for_pages = overfill_limit(node.pool_capacity_bytes(), pool::Purpose::kPage);
  // A debt that does not fit as it is can only be helped by more cleaning.
  const bool can_pay = owed > 0 && node.pool_used_bytes() + owed <= for_data;
  const uint64_t limit = can_pay ? for_data - owed : for_pages - (for_pages - for_data) / 4;
  return limit - std::min(limit, node.pool_used_bytes() + gain_of(node));
}

std::map<NodeId, uint64_t> Headroom::of_each_node() {
  forget_old();
  const uint64_t owed = largest_debt(directory_.view());
  std::map<NodeId, uint64_t> left;
  for (const pb::NodeView& node : directory_.view().nodes()) {
    left[node.node().id()] = left_on(node, owed);
  }
  return left;
}

bool Headroom::allows(std::span<const Candidate> victims) {
  forget_old();
  const uint64_t owed = largest_debt(directory_.view());
  return std::ranges::all_of(directory_.view().nodes(), [&](const pb::NodeView& node) {
    const uint64_t room = pool::room_on(node, pool::Purpose::kDestage);
    int64_t& in_reserve = in_reserve_[node.node().id()];
    if (room > 0 || in_reserve < 0) in_reserve = 0;
    if (gain_of(node) <= room && in_reserve == 0) return true;
    uint64_t foreign = 0;
    for (const Candidate& victim : victims) {
      const pb::GroupView* listed = directory_.group(victim.segment.group);
      if (listed == nullptr || std::ranges::count(listed->group().nodes(), node.node().id()) == 0) {
        foreign += victim.most_size();
      }
    }
    return foreign * kBlockBytes <= left_on(node, owed);
  });
}

}  // namespace millpond::cleaner
