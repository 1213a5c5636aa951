#include "protocol/cluster/node_changes.h"

#include <google/protobuf/unknown_field_set.h>

#include <algorithm>

#include "runtime/base/ids.h"

namespace millpond::cluster {
namespace {

constexpr size_t kNodeEditionsKept = 256;
constexpr int kUsageFigures = 3;

NodeId id_in(const pb::NodeView& node) { return node.node().id(); }

std::string all_but_usage(pb::NodeView node) {
  node.clear_pool_used_bytes();
  node.clear_log_used_bytes();
  node.clear_log_debt_bytes();
  return node.SerializeAsString();
}

}  // namespace

void NodeEditions::publish(uint64_t tag, NodeList nodes) {
  ++edition_;
  changes_.clear();
  if (!std::ranges::equal(nodes, nodes_, {}, id_in, id_in)) tags_.clear();
  changed_in_.resize(nodes.size());
  google::protobuf::RepeatedField<uint64_t> usage;
  for (int i = 0; i < nodes.size(); ++i) {
    if (tags_.empty() || all_but_usage(nodes[i]) != all_but_usage(nodes_[i]))
      changed_in_[i] = edition_;
    usage.Add(nodes[i].pool_used_bytes());
    usage.Add(nodes[i].log_used_bytes());
    usage.Add(nodes[i].log_debt_bytes());
  }
  if (!std::ranges::equal(usage, usage_)) usage_changed_in_ = edition_;
  usage_ = std::move(usage);
  nodes_ = std::move(nodes);
  tags_.push_front(tag);
  if (tags_.size() > kNodeEditionsKept) tags_.pop_back();
}

bool NodeEditions::add_changes(uint64_t tag, pb::PulseReply& reply) {
  const auto found = std::ranges::find(tags_, tag);
  if (found == tags_.end()) return false;
  const uint64_t since = edition_ - static_cast<uint64_t>(found - tags_.begin());
  const auto [changes, is_new] = changes_.try_emplace(since);
  if (is_new) {
    pb::ClusterView view;
    for (int i = 0; i < nodes_.size(); ++i) {
      if (changed_in_[i] > since) *view.add_nodes() = nodes_[i];
    }
    changes->second = view.SerializeAsString();
  }
  if (!changes->second.empty()) add_to_view(reply, changes->second);
  if (usage_changed_in_ > since) *reply.mutable_usage() = usage_;
  reply.set_changed_nodes_only(true);
  return true;
}

void add_to_view(pb::PulseReply& reply, const std::string& encoded_view) {
  pb::PulseReply::GetReflection()->MutableUnknownFields(&reply)->AddLengthDelimited(
      pb::PulseReply::kViewFieldNumber, encoded_view);
}

bool apply_changes(const pb::PulseReply& reply, NodeList& nodes) {
  auto place = nodes.begin();
  for (const pb::NodeView& changed : reply.view().nodes()) {
    place = std::ranges::find(place, nodes.end(), id_in(changed), id_in);
    if (place == nodes.end()) return false;
    *place = changed;
  }
  if (reply.usage().empty()) return true;
  if (reply.usage_size() != kUsageFigures * nodes.size()) return false;
  const uint64_t* figure = reply.usage().data();
  for (pb::NodeView& node : nodes) {
    node.set_pool_used_bytes(*figure++);
    node.set_log_used_bytes(*figure++);
    node.set_log_debt_bytes(*figure++);
  }
  return true;
}

}  // namespace millpond::cluster
