#include "protocol/cluster/directory.h"

namespace millpond::cluster {

const pb::NodeView* Directory::node(NodeId id) const {
  const auto found = nodes_.find(id);
  return found == nodes_.end() ? nullptr : found->second;
}

const pb::GroupView* Directory::group(GroupId id) const {
  const auto found = groups_.find(id);
  return found == groups_.end() ? nullptr : found->second;
}

const pb::ProbeResult* Directory::probe_result(NodeId id) const {
  const auto found = probe_results_.find(id);
  return found == probe_results_.end() ? nullptr : &found->second;
}

bool Directory::is_ahead_of(const pb::ClusterView& view) const {
  return std::pair(view.leap(), view.revision()) < std::pair(view_.leap(), view_.revision());
}

void Directory::update(pb::ClusterView view, bool informed, Groups groups) {
  if (is_ahead_of(view)) return;
  // One manager may not know yet what another does.
  view.set_level(std::max(view.level(), view_.level()));
  for (pb::NodeView& next : *view.mutable_nodes()) {
    const pb::NodeView* known = node(next.node().id());
    if (known == nullptr || next.up()) continue;
    if (!informed && known->node().boot() == next.node().boot()) next.set_up(known->up());
    if (next.pool_capacity_bytes() == 0 && known->pool_capacity_bytes() > 0) {
      // A manager that has never heard the node still shows it as full once it is lost.
      const bool is_lost = next.pool_used_bytes() > 0;
      next.set_pool_capacity_bytes(known->pool_capacity_bytes());
      next.set_pool_used_bytes(is_lost ? known->pool_capacity_bytes() : known->pool_used_bytes());
      next.set_log_used_bytes(known->log_used_bytes());
    }
  }
  if (groups == Groups::kAll || !view.groups().empty()) ++groups_edition_;
  // Each group stays where it is in memory, so only new ones need a place in the table.
  if (groups == Groups::kChanged) {
    for (pb::GroupView& changed : *view.mutable_groups()) {
      pb::GroupView*& place = groups_[changed.group().id()];
      if (place == nullptr) place = view_.add_groups();
      *place = std::move(changed);
    }
    view.mutable_groups()->Swap(view_.mutable_groups());
  } else {
    groups_.clear();
    for (pb::GroupView& group : *view.mutable_groups()) groups_[group.group().id()] = &group;
  }
  view_.Swap(&view);
  nodes_.clear();
  for (const pb::NodeView& node : view_.nodes()) nodes_[node.node().id()] = &node;
  ++edition_;
  changed_.notify_all();
}

Directory::News Directory::news_since(Editions& known) {
  News news{.confirmed_at = confirmed_at_, .probe_results = probe_results_};
  if (known.groups != groups_edition_) {
    news.view = view_;
    news.groups = Groups::kAll;
  } else if (known.view != edition_) {
    google::protobuf::RepeatedPtrField<pb::GroupView> groups;
    groups.Swap(view_.mutable_groups());
    news.view = view_;
    groups.Swap(view_.mutable_groups());
  }
  known = {edition_, groups_edition_};
  return news;
}

void Directory::follow(News news) {
  if (news.view) update(std::move(*news.view), /*informed=*/true, news.groups);
  confirmed_at_ = news.confirmed_at;
  probe_results_ = std::move(news.probe_results);
}

}  // namespace millpond::cluster
