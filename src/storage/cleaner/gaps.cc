#include "storage/cleaner/gaps.h"

#include <set>

#include "storage/admission/room.h"

namespace millpond::cleaner {

Gaps::Gaps(const pb::ClusterView& view, const std::map<NodeId, uint64_t>& headroom, double share) {
  const pool::Takers takers = pool::takers_in(view);
  std::set<NodeId> taking;
  std::set<NodeId> awaited;
  for (const pb::NodeView* node : takers) taking.insert(node->node().id());
  for (const pb::NodeView& node : view.nodes()) {
    if (admission::is_awaited(node)) awaited.insert(node.node().id());
  }
  const auto own_blocks = [&](auto bytes) {
    return share * static_cast<double>(bytes) / kBlockBytes;
  };
  allowance_ = own_blocks(std::max<int64_t>(admission::pool_slack(view).value_or(0), 0));

  for (const pb::GroupView& listed : view.groups()) {
    // Repair is at work, and may need that room.
    if (listed.group().closed()) allowance_ = 0;
    const auto& members = listed.group().nodes();
    const auto on_takers =
        std::ranges::count_if(members, [&](NodeId id) { return taking.contains(id); });
    if (on_takers == members.size()) continue;
    const auto spare = [&](const pb::NodeView& node) {
      const NodeId id = node.node().id();
      return std::ranges::count(members, id) > 0 ? node.pool_capacity_bytes() : headroom.at(id);
    };
    gaps_[listed.group().id()] = {
        .freeing = static_cast<double>(on_takers) / members.size(),
        .most_live = own_blocks(pool::placeable(takers, view.copies(), spare).value_or(0)),
        .must_move =
            std::ranges::none_of(members, [&](NodeId id) { return awaited.contains(id); })};
  }
}

void Gaps::drop_costly(std::vector<Holding>& holdings, double most_use) const {
  if (gaps_.empty()) return;
  std::vector<std::pair<Candidate, Holding*>> doubtful;
  for (Holding& holding : holdings) {
    const auto in_gap = [&](const Candidate& each) { return gaps_.contains(each.segment.group); };
    for (const Candidate& each : holding.segments) {
      if (in_gap(each) && each.use() <= most_use) doubtful.emplace_back(each, &holding);
    }
    std::erase_if(holding.segments, in_gap);
  }
  std::ranges::stable_sort(doubtful, {}, [](const auto& each) { return each.first.use(); });
  double moved = 0;
  double spent = 0;
  for (const auto& [candidate, holding] : doubtful) {
    const Gap& gap = gaps_.at(candidate.segment.group);
    const double freed = gap.freeing * static_cast<double>(footprint(candidate.segment));
    const double cost =
        std::max(0.0, static_cast<double>(candidate.live_size()) - freed * most_use);
    const auto size = static_cast<double>(candidate.most_size());
    if (moved + size > gap.most_live) continue;
    if (cost > 0 && (!gap.must_move || spent + cost > allowance_)) continue;
    moved += size;
    spent += cost;
    holding->segments.push_back(candidate);
  }
}

}  // namespace millpond::cleaner
