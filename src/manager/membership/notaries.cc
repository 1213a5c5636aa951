#include "manager/membership/notaries.h"

#include <algorithm>

#include "protocol/cluster/methods.h"
#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

constexpr Duration kRecallTimeout = 500ms;
// Long enough for a node that has just started, or been reached again, to be counted on.
constexpr Duration kLongestInsisting = 3s;
constexpr Duration kInsistingPause = 100ms;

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

Task<bool> Notaries::insist(pb::Sight sight) {
  Env& env = network_.env();
  const auto is_noted = [&] { return meta::is_as_late(noted_, sight) || domains_needed() == 0; };
  for (const Time deadline = env.now() + kLongestInsisting; !is_noted() && env.now() < deadline;) {
    co_await remember(sight);
    if (!is_noted()) co_await env.sleep(kInsistingPause);
  }
  co_return is_noted();
}

size_t Notaries::domains_needed() const {
  const Roster::Records& records = roster_.records();
  std::set<std::string_view> domains;
  for (const pb::Node& node : records.nodes) {
    if (domains.size() == records.cluster.copies()) break;
    domains.insert(node.domain());
  }
  return domains.size();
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
  const Result<meta::Standing> now = co_await attempt(meta::read_standing(reader));
  if (!now || now->lineage.revision == 0 || now->lineage.record.has_refuted()) co_return wanted;
  const pb::Sight whole = now->sight();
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
  while (round->domains.size() < needed && round->awaited > 0) co_await round->changed.wait();
  if (round->domains.empty()) probe("manager.commit_not_remembered");
}

Task<> Notaries::ask(pb::Node node, pb::Sight sight, bool is_awaited,
                     std::shared_ptr<Round> round) {
  const Result<pb::Sight> kept =
      co_await attempt(network_.peer(node.pool_address(), cluster::kQuietLane)
                           .call(cluster::kRemember, sight, cluster::kRememberWithin));
  if (kept) {
    late_.erase(node.boot());
    round->domains.insert(node.domain());
    if (round->domains.size() >= domains_needed() && meta::is_as_late(sight, noted_))
      noted_ = sight;
  } else {
    late_.insert(node.boot());
  }
  round->awaited -= is_awaited;
  round->changed.notify_all();
}

// A node that has just started serves nothing until the store does, but sends heartbeats.
Task<Sights> Notaries::recall(std::vector<pb::Node> nodes) {
  std::vector<Task<Result<pb::Sight>>> calls;
  calls.reserve(nodes.size());
  for (const pb::Node& node : nodes) {
    calls.push_back(attempt(network_.peer(node.pool_address(), cluster::kQuietLane)
                                .call(cluster::kRemember, {}, kRecallTimeout)));
  }
  const std::vector<Result<pb::Sight>> answers = co_await gather(network_.env(), std::move(calls));
  Sights sights = liveness_.sights();
  for (size_t i = 0; i < nodes.size(); ++i) {
    if (answers[i]) sights[nodes[i].id()] = *answers[i];
  }
  co_return sights;
}

}  // namespace millpond::manager
