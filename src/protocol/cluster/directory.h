// What one thread last heard about the cluster's nodes and groups. It keeps answering from that
// while no manager can be reached.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>

#include "protocol/cluster/cluster.pb.h"
#include "runtime/base/ids.h"
#include "runtime/io/scheduler.h"

namespace millpond::cluster {

// Pointers and references from a Directory last until the caller next suspends.
class Directory {
 public:
  // Which groups a new view lists.
  enum class Groups : uint8_t { kAll, kChanged };

  // Empty, with zero copies, until the first update.
  const pb::ClusterView& view() const { return view_; }
  const pb::NodeView* node(NodeId id) const;
  const pb::GroupView* group(GroupId id) const;

  bool is_ahead_of(const pb::ClusterView& view) const;
  // Ignores a view whose records are older than the present one's. A manager that is not
  // `informed` may itself be cut off, so its view takes no node down.
  void update(pb::ClusterView view, bool informed = true, Groups groups = Groups::kAll);
  Condition& changed() { return changed_; }
  // Counts the updates, so that what is worked out from a view can be kept until the next.
  uint64_t edition() const { return edition_; }

  // When a manager was last asked, and had no newer view than this one.
  Time confirmed_at() const { return confirmed_at_; }
  void confirm(Time asked) { confirmed_at_ = asked; }

  // What this thread's Prober finds of the nodes that it watches. Null for any other.
  const pb::ProbeResult* probe_result(NodeId id) const;
  const std::map<NodeId, pb::ProbeResult>& probe_results() const { return probe_results_; }
  void set_probe_results(std::map<NodeId, pb::ProbeResult> all) { probe_results_ = std::move(all); }
  // Guests' requests have had to go round the node, so the Prober is to look closer.
  void suspect(NodeId id) { suspects_.insert(id); }
  absl::flat_hash_set<NodeId> take_suspects() { return std::exchange(suspects_, {}); }

  // What the directory of another thread needs to follow this one.
  struct Editions {
    uint64_t view = 0;
    uint64_t groups = 0;
  };
  struct News {
    std::optional<pb::ClusterView> view;
    Groups groups = Groups::kChanged;
    Time confirmed_at;
    std::map<NodeId, pb::ProbeResult> probe_results;
  };
  // Brings `known` up to date.
  News news_since(Editions& known);
  void follow(News news);

 private:
  pb::ClusterView view_;
  absl::flat_hash_map<NodeId, const pb::NodeView*> nodes_;
  absl::flat_hash_map<GroupId, pb::GroupView*> groups_;
  std::map<NodeId, pb::ProbeResult> probe_results_;
  absl::flat_hash_set<NodeId> suspects_;
  uint64_t edition_ = 0;
  uint64_t groups_edition_ = 0;
  Time confirmed_at_ = Time::min();
  Condition changed_;
};

}  // namespace millpond::cluster
