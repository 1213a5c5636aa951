#include "storage/pool/delays.h"

#include "runtime/io/task_group.h"
#include "storage/pool/peers.h"

namespace millpond::pool {
namespace {

constexpr Duration kDrivePingPatience = 500ms;
constexpr Duration kQueueingRead = 50ms;
constexpr Duration kBestPeriod = 5min;

}  // namespace

Task<> ping_drive(Peers& peers, NodeId node) {
  pb::PoolPingRequest request;
  request.set_node(node);
  request.set_reads_drive(true);
  co_await peers.caller(node, Lane::kSmall).call(kPing, request, kDrivePingPatience);
}

bool are_reads_queueing(Peers& peers) {
  const Time now = peers.env().now();
  return std::ranges::any_of(peers.directory().view().nodes(), [&](const pb::NodeView& node) {
    const Health& health = peers.health(node.node().id());
    const auto waits_on = [&](Lane lane) {
      return now < health.queues_until.at(std::to_underlying(lane));
    };
    return waits_on(Lane::kLongRead) ||
           (waits_on(Lane::kSmall) && health.read_latency > kQueueingRead);
  });
}

Duration usual_read_time(Peers& peers, NodeId apart_from) {
  Duration sum{};
  int nodes = 0;
  for (const pb::NodeView& view : peers.directory().view().nodes()) {
    const Duration latency = peers.health(view.node().id()).read_latency;
    if (latency == 0ns || !view.up() || view.node().id() == apart_from) continue;
    sum += latency;
    ++nodes;
  }
  return sum / std::max(nodes, 1);
}

bool stands_out_as_slow(Peers& peers, NodeId node) {
  const Health& health = peers.health(node);
  return peers.env().now() < health.queues_until.at(std::to_underlying(Lane::kSmall)) &&
         health.read_latency > 2 * usual_read_time(peers, node);
}

Task<bool> Delays::is_any_late(std::vector<NodeId> nodes, Duration best) {
  bool is_late = false;
  std::vector<Task<>> pings;
  pings.reserve(nodes.size());
  for (const NodeId node : nodes) pings.push_back(time_ping(node, best, is_late));
  co_await run_all(env_, std::move(pings));
  co_return is_late;
}

Task<> Delays::time_ping(NodeId node, Duration known_best, bool& is_late) {
  if (co_await lateness(node, known_best) > margin_) is_late = true;
}

Task<Duration> Delays::lateness(NodeId node, Duration known_best) {
  const Time start = env_.now();
  if (!co_await attempt(ping_(node))) co_return 1h;
  const Duration took = env_.now() - start;
  Best& best = best_[node];
  if (start > best.period_ends)
    best = {.before = best.in_period, .period_ends = start + kBestPeriod};
  best.in_period = std::min(best.in_period, took);
  co_return took - 2 * std::min({best.in_period, best.before, known_best});
}

}  // namespace millpond::pool
