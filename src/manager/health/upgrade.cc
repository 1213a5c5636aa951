#include "manager/health/upgrade.h"

#include <fmt/format.h>

#include "manager/health/problems.h"
#include "protocol/cluster/level.h"

namespace millpond::manager {
namespace {

// Such as "hosts a, b". A manager that has never answered has level zero.
std::vector<std::string> programs_behind(const Roster::Records& records, const Peers& peers) {
  std::map<std::string, std::vector<std::string>> names;
  for (const Peers::Peer& peer : peers.all()) {
    if (peer.level < cluster::kOwnLevel) names["manager"].push_back(peer.address);
  }
  for (const pb::Node& node : records.nodes) {
    if (node.level() < cluster::kOwnLevel) names["node"].push_back(node.name());
  }
  for (const auto& [name, host] : records.hosts) {
    if (host.level() < cluster::kOwnLevel) names["host"].push_back(name);
  }
  std::vector<std::string> texts;
  texts.reserve(names.size());
  for (auto& [role, some] : names) texts.push_back(names_text(role, std::move(some)));
  return texts;
}

}  // namespace

void judge_upgrade(pb::ClusterStatus& status, const Roster::Records& records, const Peers& peers) {
  if (status.level() >= cluster::kOwnLevel) {
    for (const Peers::Peer& peer : peers.all()) {
      if (!peer.up || peer.level == 0 || peer.level >= cluster::kOwnLevel) continue;
      add(status, "upgrade-incomplete", pb::Problem::WARNING,
          fmt::format("the manager at {} cannot serve", peer.address),
          "it runs an older millpond than the rest of the cluster", "upgrade it, and restart it");
    }
    return;
  }
  const std::vector<std::string> behind = programs_behind(records, peers);
  if (behind.empty()) return;
  add(status, "upgrade-incomplete", pb::Problem::WARNING, "the upgrade is not complete",
      fmt::format("it waits for {}", fmt::join(behind, "; ")), "upgrade and restart each");
}

}  // namespace millpond::manager
