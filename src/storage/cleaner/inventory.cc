#include "storage/cleaner/inventory.h"

#include "protocol/pool/changes.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"
#include "storage/pool/client.h"

namespace millpond::cleaner {
namespace {

constexpr size_t kNodesListedAtOnce = 16;
constexpr Duration kPageTimeout = 10s;

class Listing {
 public:
  Listing(pool::Peers& peers, LayerRanges ranges, size_t most_copies)
      : peers_(peers), ranges_(std::move(ranges)), most_copies_(most_copies) {}

  // What a node has of other groups is on its way there, or about to be dropped.
  Task<> add_node(NodeId node, std::set<GroupId> groups) {
    Result<> listed = co_await attempt(list_by_layer(node, groups));
    if (!listed && listed.error().reason() == Error::Reason::kNotServed) {
      listed = co_await attempt(list_by_group(node, groups));
    }
    if (!listed) co_return;
    inventory.answered.insert(groups.begin(), groups.end());
    heard.insert(node);
  }

  bool is_too_long() const { return inventory.segments.size() > most_copies_; }

  Inventory inventory;
  std::set<NodeId> heard;

 private:
  Task<> list_by_layer(NodeId node, const std::set<GroupId>& groups) {
    pb::ListLayersRequest request;
    request.set_node(node);
    for (const auto& [first, last] : ranges_) {
      request.add_firsts(first);
      request.add_lasts(last);
    }
    while (!is_too_long()) {
      const pb::ListLayersReply reply = co_await peers_.caller(node, pool::Lane::kBackground)
                                            .call(pool::kListLayers, request, kPageTimeout);
      for (const pool::StoredSegment& segment : pool::decode_segments(reply.segments())) {
        if (groups.contains(segment.group)) inventory.segments.push_back(segment);
      }
      if (reply.next().empty()) break;
      request.set_from(reply.next());
    }
  }

  // For a node before 0.9.0.
  Task<> list_by_group(NodeId node, const std::set<GroupId>& groups) {
    probe("cleaner.listed_old_node");
    const auto range_at = [this](LayerId layer) {
      return std::ranges::lower_bound(ranges_, layer, {}, &LayerRange::last);
    };
    for (const GroupId group : groups) {
      for (pool::SegmentId from; range_at(from.layer) != ranges_.end() && !is_too_long();) {
        from = std::max(from, {.layer = range_at(from.layer)->first});
        const pool::Inventory page =
            co_await peers_.inventory(node, group, from, pool::kInventoryPage, true);
        for (const pool::StoredSegment& segment : page.segments) {
          const auto range = range_at(segment.id.layer);
          if (range == ranges_.end() || segment.id.layer < range->first) continue;
          inventory.segments.push_back(segment);
        }
        if (page.segments.size() < pool::kInventoryPage) break;
        from = pool::successor(page.segments.back().id);
      }
    }
  }

  pool::Peers& peers_;
  const LayerRanges ranges_;
  const size_t most_copies_;
};

}  // namespace

LayerRanges ranges_of(const std::set<LayerId>& layers) {
  LayerRanges ranges;
  ranges.reserve(layers.size());
  for (const LayerId id : layers) ranges.push_back({id, id});
  return ranges;
}

std::set<NodeId> nodes_up(const cluster::Directory& directory) {
  std::set<NodeId> nodes;
  for (const pb::NodeView& node : directory.view().nodes()) {
    if (node.up()) nodes.insert(node.node().id());
  }
  return nodes;
}

Task<std::optional<Inventory>> take_inventory(pool::Peers& peers, std::set<NodeId> nodes,
                                              LayerRanges ranges, size_t most_copies) {
  std::map<NodeId, std::set<GroupId>> kept;
  std::set<GroupId> groups;
  std::multimap<NodeId, GroupId> members;
  for (const pb::GroupView& view : peers.directory().view().groups()) {
    groups.insert(view.group().id());
    for (const NodeId node : view.group().nodes()) {
      if (peers.directory().node(node) != nullptr) members.emplace(node, view.group().id());
    }
    for (const NodeId node : pool::keepers_of(view.group(), peers.directory())) {
      if (nodes.contains(node)) kept[node].insert(view.group().id());
    }
  }
  Listing listing(peers, std::move(ranges), most_copies);
  std::vector<Task<>> calls;
  calls.reserve(kept.size());
  for (auto& [node, groups] : kept) calls.push_back(listing.add_node(node, std::move(groups)));
  co_await run_all(peers.env(), std::move(calls), kNodesListedAtOnce);
  if (listing.is_too_long()) co_return std::nullopt;
  Inventory inventory = std::move(listing.inventory);
  std::erase_if(groups, [&](GroupId id) { return inventory.answered.contains(id); });
  inventory.unanswered = std::move(groups);
  for (const auto& [node, group] : members) {
    if (!listing.heard.contains(node)) inventory.answered.erase(group);
  }
  inventory.segments =
      co_await compute(peers.env(), [all = std::move(inventory.segments)]() mutable {
        std::ranges::sort(all);
        all.erase(std::ranges::unique(all).begin(), all.end());
        return std::move(all);
      });
  co_return inventory;
}

Task<Inventory> take_inventory(pool::Peers& peers, std::set<NodeId> nodes, LayerRanges ranges) {
  co_return (co_await take_inventory(peers, std::move(nodes), std::move(ranges), SIZE_MAX))
      .value_or(Inventory());
}

}  // namespace millpond::cleaner
