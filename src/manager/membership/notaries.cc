#include "manager/membership/notaries.h"

#include <algorithm>

#include "protocol/cluster/methods.h"
#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

constexpr Duration kRecallTimeout = 500ms;

}  // namespace

Notaries::Notaries(rpc::Network& network, meta::Store& store, const Roster& roster,
                   const Liveness& liveness)
    : network_(network),
      store_(store),
      roster_(roster),
      liveness_(liveness),
      calls_(network.env()),
      rounds_(network.env(), [this] { return run_round(); }) {}

Task<> Notaries::remember(pb::Sight sight) {
  if (!meta::is_as_late(wanted_, sight)) wanted_ = std::move(sight);
  co_await rounds_.next();
}

// One more than are needed, at random, and every one that is late, so that it can make up for that.
std::vector<pb::Node> Notaries::choose() const {
  const Roster::Records& records = roster_.records();
  std::vector<std::tuple<bool, uint64_t, const pb::Node*>> ranked;
  for (const pb::Node& node : records.nodes) {
    const bool is_up = liveness_.node_up(node.boot());
    if (is_up || !liveness_.settled()) ranked.emplace_back(!is_up, network_.env().random(), &node);
  }
  std::ranges::sort(ranked);
  std::vector<pb::Node> chosen;
  std::set<std::string_view> domains;
  for (const auto& [is_unheard, lot, node] : ranked) {
    if (late_.contains(node->boot()) ||
        (domains.size() <= records.cluster.copies() && domains.insert(node->domain()).second)) {
      chosen.push_back(*node);
    }
  }
  return chosen;
}

// A node's own read may be stuck at a member of etcd that this manager has just passed over. The
// record is read afresh, since another manager may have started before the commit.
Task<pb::Sight> Notaries::look() {
  const pb::Sight wanted = wanted_;
  meta::Reader reader({network_.env(), store_, 0s}, meta::Urgency::kUrgent);
  const auto lineage = co_await attempt(reader.get(meta::lineage_key()));
  if (!lineage || !*lineage || (*lineage)->record.has_refuted()) co_return wanted;
  const pb::Sight whole = meta::sight_of((*lineage)->record, reader.revision());
  co_return meta::is_as_late(whole, wanted) ? whole : wanted;
}

Task<> Notaries::run_round() {
  const pb::Sight sight = co_await look();
  const Roster::Records& records = roster_.records();
  std::erase_if(late_, [&](const BootId& boot) {
    return std::ranges::count(records.nodes, boot, &pb::Node::boot) == 0;
  });
  const size_t needed = records.cluster.copies();
  const auto round = std::make_shared<Round>();
  for (pb::Node& node : choose()) {
    const bool is_awaited = !late_.contains(node.boot());
    round->awaited += is_awaited;
    calls_.spawn(ask(std::move(node), sight, is_awaited, round));
  }
  while (round->remembered < needed && round->awaited > 0) co_await round->changed.wait();
  if (round->remembered == 0) probe("manager.commit_not_remembered");
}

Task<> Notaries::ask(pb::Node node, pb::Sight sight, bool is_awaited,
                     std::shared_ptr<Round> round) {
  const Result<pb::Sight> kept =
      co_await attempt(network_.peer(node.pool_address(), cluster::kQuietLane)
                           .call(cluster::kRemember, sight, cluster::kRememberWithin));
  if (kept) {
    late_.erase(node.boot());
    ++round->remembered;
  } else {
    late_.insert(node.boot());
  }
  round->awaited -= is_awaited;
  round->changed.notify_all();
}

Task<std::vector<pb::Sight>> Notaries::recall(std::vector<pb::Node> nodes) {
  std::vector<Task<Result<pb::Sight>>> calls;
  calls.reserve(nodes.size());
  for (const pb::Node& node : nodes) {
    calls.push_back(attempt(network_.peer(node.pool_address(), cluster::kQuietLane)
                                .call(cluster::kRemember, {}, kRecallTimeout)));
  }
  std::vector<pb::Sight> sights;
  for (Result<pb::Sight>& sight : co_await gather(network_.env(), std::move(calls))) {
    if (sight) sights.push_back(std::move(*sight));
  }
  co_return sights;
}

}  // namespace millpond::manager
