#include "manager/health/metadata.h"

#include <set>

#include "manager/health/problems.h"
#include "runtime/base/address.h"

namespace millpond::manager {

// A cluster with fewer than three machines has nowhere to put two more, and could never be ok.
void judge_lone_member(pb::ClusterStatus& status, const Roster::Records& records) {
  if (status.etcd_members_size() != 1) return;
  std::set<std::string> machines{std::string(host_of(status.etcd_members(0).address()))};
  for (const pb::Node& node : records.nodes) machines.emplace(host_of(node.log_address()));
  for (const auto& [name, host] : records.hosts) machines.emplace(host_of(host.address()));
  add(status, machines.size() < 3 ? pb::Problem::WARNING : pb::Problem::DEGRADED,
      "no member of etcd may stop",
      "it has only one, so no disk can be opened while that one is down or lost",
      "add two members on other machines: give each an [etcd.NAME] table in every machine's "
      "configuration, `millpond invite` it and start its etcd. docs/etcd.md has the steps");
}

}  // namespace millpond::manager
