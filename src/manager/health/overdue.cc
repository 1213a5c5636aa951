#include "manager/health/overdue.h"

namespace millpond::manager {
namespace {

constexpr Duration kLookInterval = 20ms;
// By then the host has called the node unreachable, unless the answers are only slow.
constexpr Duration kLongestWait = 4s;

}  // namespace

Task<> await_overdue_answers(const Context& context, Time asked) {
  const Liveness& liveness = context.liveness;
  std::vector<std::pair<SessionId, NodeId>> awaited;
  for (const auto& [name, host] : context.roster.records().hosts) {
    const auto* heard = liveness.host(host.session());
    if (heard == nullptr || heard->last < asked) continue;
    for (const pb::ProbeResult& probe_result : heard->report.probe_results()) {
      if (probe_result.overdue()) awaited.emplace_back(host.session(), probe_result.node());
    }
  }
  const auto is_decided = [&](std::pair<SessionId, NodeId> each) {
    const auto& nodes = context.roster.records().nodes;
    const auto node = std::ranges::find(nodes, each.second, &pb::Node::id);
    if (node == nodes.end() || !liveness.node_up(node->boot())) return true;
    return !liveness.host_up(each.first) ||
           std::ranges::none_of(liveness.host(each.first)->report.probe_results(),
                                [&](const pb::ProbeResult& probe_result) {
                                  return probe_result.node() == each.second &&
                                         probe_result.overdue();
                                });
  };
  for (const Time deadline = asked + kLongestWait; context.env().now() < deadline;
       co_await context.env().sleep(kLookInterval)) {
    std::erase_if(awaited, is_decided);
    if (awaited.empty()) break;
  }
}

}  // namespace millpond::manager
