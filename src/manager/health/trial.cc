#include "manager/health/trial.h"

#include "manager/health/problems.h"
#include "protocol/cluster/impairment.h"
#include "protocol/cluster/methods.h"

namespace millpond::manager {
namespace {

constexpr Duration kDriveTrialTimeout = 3s;
constexpr Duration kHostTrialTimeout = 4s;
// Hosts begin in turn, so that each node gets their calls one by one.
constexpr Duration kTimePerLink = 50us;
constexpr Duration kLongestRound = 2s;
constexpr Duration kLeastDelay = 1ms;  // that is worth a timer

Task<> try_drive(rpc::Network& network, std::string node, std::string address,
                 pb::ClusterStatus& found) {
  const Result<pb::Echo> tried = co_await attempt(
      network.peer(address, cluster::kQuietLane).call(cluster::kTryDrive, {}, kDriveTrialTimeout));
  if (tried) co_return;
  add(found, "node-useless", pb::Problem::DEGRADED,
      fmt::format("node {} has failed a trial write", node), tried.error().what(),
      "check its drive, and that managers can reach its ports");
}

// One that does not know the call is judged by its heartbeats alone.
Task<> try_links(rpc::Network& network, pb::Host host, Duration delay, const pb::NodeIds& excused,
                 std::map<NodeId, std::vector<std::string>>& cut_hosts,
                 std::vector<std::string>& mute_hosts) {
  if (delay >= kLeastDelay) co_await network.env().sleep(delay);
  const Result<pb::NodeIds> silent =
      co_await attempt(network.peer(host.address(), cluster::kQuietLane)
                           .call(cluster::kTryLinks, excused, kHostTrialTimeout));
  if (!silent && silent.error().code() == Code::kUnavailable) mute_hosts.push_back(host.name());
  if (!silent) co_return;
  for (const NodeId node : silent->nodes()) cut_hosts[node].push_back(host.name());
}

}  // namespace

Task<std::vector<pb::Problem>> hold_trial(const Context& context) {
  const pb::ClusterView view = context.overview.plain_view();
  pb::ClusterStatus found;
  pb::NodeIds excused;
  std::map<NodeId, std::vector<std::string>> cut_hosts;
  std::vector<std::string> mute_hosts;
  std::vector<Task<>> trials;
  for (const pb::NodeView& each : view.nodes()) {
    const pb::Node& node = each.node();
    if (!cluster::is_usable(each)) {
      excused.add_nodes(node.id());
      continue;
    }
    trials.push_back(try_drive(context.network, node.name(), node.log_address(), found));
    trials.push_back(try_drive(context.network, node.name(), node.pool_address(), found));
  }
  const auto& hosts = context.roster.records().hosts;
  const Duration step = std::min(view.nodes_size() * kTimePerLink,
                                 kLongestRound / std::max<int64_t>(std::ssize(hosts), 1));
  Duration delay{};
  for (const auto& [name, host] : hosts) {
    if (!context.liveness.host_up(host.session())) continue;
    trials.push_back(try_links(context.network, host, delay, excused, cut_hosts, mute_hosts));
    delay += step;
  }
  co_await run_all(context.env(), std::move(trials));
  for (const pb::NodeView& each : view.nodes()) {
    const auto cut = cut_hosts.find(each.node().id());
    if (cut == cut_hosts.end()) continue;
    add(found, "link-cut", pb::Problem::DEGRADED,
        fmt::format("{} cannot reach node {}", names_text("host", cut->second), each.node().name()),
        "its calls have just gone unanswered", "check the network between them");
  }
  if (!mute_hosts.empty()) {
    add(found, "link-cut", pb::Problem::DEGRADED,
        fmt::format("a manager cannot call {}", names_text("host", mute_hosts)),
        "no disk can be moved there, and links from there cannot be tried",
        "check that managers can reach the port in the host's `address`");
  }
  co_return std::vector(found.problems().begin(), found.problems().end());
}

}  // namespace millpond::manager
