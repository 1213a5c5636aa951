#include "manager/store/voters.h"

#include <algorithm>

namespace millpond::manager {
namespace {

size_t count_domains(std::span<const pb::Node> nodes, const NodeFilter& counts) {
  std::set<std::string_view> domains;
  for (const pb::Node& node : nodes) {
    if (counts(node)) domains.insert(node.domain());
  }
  return domains.size();
}

}  // namespace

bool is_voter(const pb::Cluster& cluster, const pb::Node& node) {
  return cluster.voters().empty() || std::ranges::binary_search(cluster.voters(), node.name());
}

bool is_written_off(const pb::Cluster& cluster, const pb::Node& node) {
  return std::ranges::binary_search(cluster.written_off(), node.name());
}

size_t voters_needed(const pb::Cluster& cluster, std::span<const pb::Node> nodes) {
  const auto votes = [&](const pb::Node& node) { return is_voter(cluster, node); };
  return std::min<size_t>(cluster.copies(), count_domains(nodes, votes));
}

// The next revision may make a voter of any node that is not written off.
bool may_hide_changes(const pb::Cluster& cluster, std::span<const pb::Node> nodes,
                      const NodeFilter& is_silent) {
  const auto may_vote_unheard = [&](const pb::Node& node) {
    return !is_written_off(cluster, node) && is_silent(node);
  };
  const auto votes_unheard = [&](const pb::Node& node) {
    return is_voter(cluster, node) && is_silent(node);
  };
  return count_domains(nodes, may_vote_unheard) >= cluster.copies() ||
         count_domains(nodes, votes_unheard) >= std::max<size_t>(voters_needed(cluster, nodes), 1);
}

bool review_voters(pb::Cluster& cluster, std::span<const pb::Node> nodes,
                   const NodeFilter& is_gone) {
  std::set<std::string> voters;
  std::set<std::string> written_off;
  for (const pb::Node& node : nodes) {
    if (!is_written_off(cluster, node)) {
      voters.insert(node.name());
    } else if (is_gone(node)) {
      written_off.insert(node.name());
    }
  }
  // A domain stays to spare, so that a node which returns can stand in for one that fails then.
  const auto domains = [&] {
    return std::min<size_t>(
        count_domains(nodes, [&](const pb::Node& node) { return voters.contains(node.name()); }),
        cluster.copies() + 1);
  };
  const size_t to_keep = domains();
  for (const pb::Node& node : nodes) {
    if (!is_gone(node) || voters.erase(node.name()) == 0) continue;
    (domains() < to_keep ? voters : written_off).insert(node.name());
  }
  // No names would make a voter of every node.
  if (voters.empty() && !written_off.empty()) written_off.clear();
  if (std::ranges::equal(voters, cluster.voters()) &&
      std::ranges::equal(written_off, cluster.written_off())) {
    return false;
  }
  cluster.mutable_voters()->Assign(voters.begin(), voters.end());
  cluster.mutable_written_off()->Assign(written_off.begin(), written_off.end());
  return true;
}

std::set<NodeId> members_of(std::span<const meta::Versioned<pb::Group>> groups) {
  std::set<NodeId> members;
  for (const auto& group : groups) {
    members.insert(group.record.nodes().begin(), group.record.nodes().end());
  }
  return members;
}

bool spares_copies(const pb::Cluster& cluster) {
  return cluster.deletion_stopped() && !cluster.passed_over().empty();
}

const pb::PassedOver* passed_over(const pb::Cluster& cluster, const pb::Sight& copy) {
  if (!spares_copies(cluster)) return nullptr;
  for (const pb::PassedOver& span : cluster.passed_over()) {
    if (std::pair(copy.leap(), copy.revision()) > std::pair(span.leap(), span.revision()) &&
        copy.leap() < span.before_leap()) {
      return &span;
    }
  }
  return nullptr;
}

}  // namespace millpond::manager
