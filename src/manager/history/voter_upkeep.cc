#include "manager/history/voter_upkeep.h"

#include "manager/store/voters.h"
#include "protocol/cluster/level.h"
#include "protocol/meta/copied_store.h"
#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

constexpr Duration kBetweenReviews = 250ms;

Task<> store_voters(meta::Client meta, NodeFilter is_gone) {
  meta::Reader reader(meta);
  auto cluster = co_await reader.get(meta::cluster_key());
  std::vector<pb::Node> nodes;
  for (auto& node : co_await reader.list(meta::nodes())) nodes.push_back(std::move(node.record));
  if (!cluster || !review_voters(cluster->record, nodes, is_gone)) co_return;
  co_await meta::await_copy(meta);
  meta::Transaction transaction(meta);
  transaction.expect(meta::cluster_key(), cluster->revision);
  transaction.put(meta::cluster_key(), cluster->record);
  if (co_await transaction.commit()) probe("history.voters_changed");
}

}  // namespace

Task<> keep_voters(meta::Client meta, Roster& roster, const Liveness& liveness,
                   std::function<bool()> is_mine) {
  for (;; co_await roster.changed().wait_until(meta.env.now() + kBetweenReviews)) {
    const Roster::Records& records = roster.records();
    if (records.cluster.level() < cluster::kRecordedFactsLevel || !is_mine()) continue;
    std::set<NodeId> gone;
    for (const pb::Node& node : records.nodes) {
      if (liveness.node_up(node.boot())) continue;
      if (liveness.settled() || is_written_off(records.cluster, node)) gone.insert(node.id());
    }
    if (!gone.empty()) {
      for (const NodeId member : members_of(records.groups)) gone.erase(member);
    }
    const auto is_gone = [&](const pb::Node& node) { return gone.contains(node.id()); };
    if (pb::Cluster trial = records.cluster; !review_voters(trial, records.nodes, is_gone))
      continue;
    co_await attempt(store_voters({meta.env, meta.store, 0s}, is_gone));
  }
}

}  // namespace millpond::manager
