#include "manager/health/health_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "manager/repair/assessment.h"
#include "storage/admission/room.h"

namespace millpond::manager {
namespace {

constexpr Duration kInterval = 1s;
constexpr Duration kRestPerGroup = 2ms;
constexpr Duration kLinger = 30s;
// So that a process that is just registering, or a manager that was paused, earns no line.
constexpr int kProbeResultsToTell = 2;

}  // namespace

Task<> HealthLog::run() {
  for (;;) {
    const int groups = context_.overview.directory().view().groups_size();
    co_await context_.env().sleep(std::max(kInterval, kRestPerGroup * groups));
    if (!context_.liveness.settled() || !context_.overview.informed()) continue;
    const Time began = context_.env().now();
    look();
    std::erase_if(troubles_, [began](const auto& each) {
      const Trouble& trouble = each.second;
      if (trouble.ends >= began) return false;
      if (trouble.probe_results == kProbeResultsToTell) spdlog::info("{}", trouble.ending);
      return true;
    });
  }
}

void HealthLog::see(const std::string& beginning, std::string ending, Duration linger) {
  Trouble& trouble = troubles_[beginning];
  trouble.ending = std::move(ending);
  trouble.ends = context_.env().now() + linger;
  if (trouble.probe_results == kProbeResultsToTell) return;
  if (++trouble.probe_results == kProbeResultsToTell) spdlog::warn("{}", beginning);
}

void HealthLog::look() {
  const Liveness& liveness = context_.liveness;
  for (const auto& [name, host] : context_.roster.records().hosts) {
    if (liveness.host_up(host.session())) continue;
    see(fmt::format("host {} is down", name), fmt::format("host {} is back or removed", name));
  }
  for (const Peers::Peer& peer : peers_.all()) {
    if (peer.up) continue;
    see(fmt::format("the manager at {} is down", peer.address),
        fmt::format("the manager at {} is back", peer.address));
  }
  for (const pb::Node& node : context_.roster.records().nodes) {
    if (!liveness.node_up(node.boot()) || liveness.log(node.boot())->report.share() == 0) continue;
    see("busy disks are being slowed: writes arrive faster than they are destaged",
        "disks are no longer being slowed", kLinger);
    break;
  }

  const pb::ClusterView& view = context_.overview.directory().view();
  if (view.groups().empty()) return;
  if (admission::is_full(view) && context_.overview.has_been_refusing()) {
    see("the pool is full: writes are refused", "the pool has room again", kLinger);
  }
  if (!repair::assess(view, liveness.last_pool_reports()).whole) {
    see("some data in the pool lacks a copy", "all data in the pool has its copies again");
  }
}

}  // namespace millpond::manager
