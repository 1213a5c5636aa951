#include "manager/health/storage_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "manager/health/unusable_room.h"
#include "protocol/cluster/impairment.h"
#include "protocol/meta/skipping.h"
#include "protocol/pool/protocol.h"
#include "runtime/base/wording.h"
#include "storage/admission/room.h"

namespace millpond::manager {
namespace {

constexpr uint64_t kWarnBelowPercent = 20;

using pb::Problem;

// Writes need `copies` failure domains, now and after any one node stops.
void judge_quorum(pb::ClusterStatus& status, const pb::ClusterView& view) {
  std::set<std::string_view> processes;
  std::set<std::string_view> all_domains;
  std::map<std::string, std::set<std::string_view>> domains;  // but for what is draining
  for (const pb::NodeView& each : view.nodes()) {
    if (!cluster::is_usable(each)) continue;
    const pb::Node& node = each.node();
    const std::string_view process = admission::process_of(node);
    processes.insert(process);
    all_domains.insert(node.domain());
    if (!node.draining()) domains[node.domain()].insert(process);
  }
  const size_t up = processes.size();
  const bool any_alone =
      std::ranges::any_of(domains, [](auto& each) { return each.second.size() == 1; });
  const bool any_useless = std::ranges::any_of(status.nodes(), &pb::NodeStatus::useless);
  if (up < view.copies()) {
    add(status, "too-few-nodes", Problem::UNAVAILABLE, "writes are waiting",
        fmt::format("every write needs {} nodes, and {} up{}", view.copies(),
                    up == 1 ? "1 is" : fmt::format("{} are", up),
                    any_useless ? " and working" : ""),
        "start nodes with `millpond node`");
  } else if (all_domains.size() < view.copies()) {
    add(status, "too-few-nodes", Problem::UNAVAILABLE, "writes are waiting",
        fmt::format("every write needs {} failure domains, and the nodes that work span {}",
                    view.copies(), all_domains.size()),
        "add a node in another failure domain");
  } else if (domains.size() < view.copies()) {
    add(status, "no-spare-node", Problem::DEGRADED,
        "a drain is set aside, and no further node may stop",
        fmt::format("the pool needs {} failure domains, and the nodes that work and are not "
                    "draining span {}",
                    view.copies(), domains.size()),
        "run `millpond node drain --cancel`");
  } else if (domains.size() - (any_alone ? 1 : 0) < view.copies()) {
    add(status, "no-spare-node", Problem::DEGRADED, "no further node may stop",
        fmt::format("{} copies need as many failure domains, and the nodes that take writes and "
                    "are not draining span {}",
                    view.copies(), domains.size()),
        "add a node in another failure domain");
  }
}

void warn_of_shortfalls(pb::ClusterStatus& status, const pb::ClusterView& view,
                        const repair::Assessment& assessment) {
  std::vector<std::string> names;
  uint64_t most = 0;
  for (int i = 0; i < view.nodes_size(); ++i) {
    const pb::Node& node = view.nodes(i).node();
    const auto shortfall = assessment.shortfalls.find(node.id());
    if (shortfall == assessment.shortfalls.end()) continue;
    status.mutable_nodes(i)->set_indispensable(true);
    const std::string name = meta::machine_of(node);
    if (std::ranges::count(names, name) == 0) names.push_back(name);
    most = std::max(most, shortfall->second);
  }
  if (names.empty()) return;
  add(status, "no-room-to-rebuild", Problem::WARNING,
      fmt::format("if {}{} were lost, its copies could not all be rebuilt",
                  names.size() == 1 ? "" : "one of ", names_text("node", names)),
      fmt::format("up to {} of them would find no room on other machines", human_size(most)),
      assessment.splitting ? "wait while large groups are split, and see whether this stays"
                           : "add a node, or remove disks or snapshots");
}

// One node's word is not enough: the segment may have been deleted while that node was down.
void judge_incomplete(pb::ClusterStatus& status, const pb::ClusterView& view,
                      const repair::Reports& reports) {
  std::map<pool::StoredSegment, uint32_t> dropped;
  for (const auto& [node, report] : reports) {
    for (const pool::StoredSegment& each : pool::decode_segments(report.incomplete())) {
      const auto group = std::ranges::find(
          view.groups(), each.group, [](const pb::GroupView& one) { return one.group().id(); });
      if (group != view.groups().end())
        dropped[each] += std::ranges::count(group->group().nodes(), node);
    }
  }
  const auto by_all = [&](const auto& each) { return each.second >= view.copies(); };
  if (std::ranges::none_of(dropped, by_all)) return;
  add(status, "data-lost", Problem::DEGRADED, "some of the pool's data has no copy left",
      "it was still in the logs, and all the logs that held it have been replaced or damaged",
      "put one of those logs back, or run `millpond check`, which names the disks that need it");
}

std::pair<admin::ProblemCode, const char*> advice_on(repair::Deficit::Kind kind) {
  using enum repair::Deficit::Kind;
  switch (kind) {
    case kMaintenance:
      return {"copies-away", "start those nodes when the work is done"};
    case kAbsent:
      return {"copies-missing", "bring back the nodes that have them"};
    case kRebuilding:
      return {"copies-rebuilding", "wait for the repair"};
    case kHomeless:
      return {"copies-homeless", "add a node in another failure domain"};
    case kBadBlocks:
      return {"copies-damaged", "see to the drives that are down or give errors"};
    case kOrphaned:
      return {"data-lost", "bring back one of those nodes with its pool"};
  }
  std::unreachable();
}

void judge_pool(pb::ClusterStatus& status, const pb::ClusterView& view,
                const repair::Reports& reports) {
  const repair::Assessment assessment = repair::assess(view, reports);
  status.set_degraded_bytes(assessment.degraded_bytes);
  Problem::Severity severity = assessment.whole ? Problem::WARNING : Problem::DEGRADED;
  if (!assessment.available) severity = Problem::UNAVAILABLE;
  for (const auto& [kind, text] : assessment.problems) {
    const auto [code, remedy] = advice_on(kind);
    add(status, code, severity, text, "", remedy);
  }
  if (severity != Problem::WARNING && assessment.problems.empty()) {
    add(status, "copies-rebuilding", severity, "some data lacks a copy", "", "wait for the repair");
  }
  warn_of_shortfalls(status, view, assessment);
}

// Guests need room now, and after any one node stops.
void judge_room(pb::ClusterStatus& status, const pb::ClusterView& view, const Diagnoses& diagnoses,
                bool has_been_refusing) {
  const std::optional<admission::Room> room = admission::Room::of(view);
  if (!room) return;
  const int64_t slack = room->slack();
  status.set_writable_bytes(std::max<int64_t>(slack, 0));
  const auto remedy = [&] {
    return "remove disks or snapshots, purge any trash, trim from the guests, or " +
           advice_on_drives(view);
  };
  if (admission::is_full(view)) {
    add(status, "pool-full", Problem::DEGRADED,
        has_been_refusing ? "writes are refused" : "writes are waiting for room",
        "the pool is full", remedy());
    return;
  }
  if (room->is_spent()) {
    add(status, "room-out-of-reach", Problem::DEGRADED, "writes are waiting for room",
        "the pool has no room left without the nodes that are out of reach", remedy());
    return;
  }
  if (slack <= 0) {
    add(status, "pool-full", Problem::DEGRADED, "writes are waiting for destage",
        "the rest of the pool is kept for what is in the logs", remedy());
    return;
  }
  const auto little = static_cast<int64_t>(room->capacity / 100 * kWarnBelowPercent);
  if (slack < little) {
    add(status, "pool-nearly-full", Problem::WARNING, "the pool is nearly full",
        fmt::format("writes will be refused after {} more", human_size(slack)), remedy());
  }
  // So close to the end, the warning says more than which stop would bring it on.
  if (slack < little / 4) return;
  // A pool that cannot grow has only the gaps in its file.
  const bool any_confined =
      std::ranges::any_of(diagnoses, [](const auto& each) { return each.second.file_system_full; });
  if (const std::optional<int64_t> left = admission::slack_after_a_stop(view);
      left && *left <= (any_confined ? little : 0)) {
    add(status, "no-spare-room", Problem::DEGRADED, "no further node may stop",
        fmt::format("the others have room for {} of writes",
                    human_size(std::max<int64_t>(*left, 0))),
        any_confined ? "make room on the file systems that are full" : remedy());
  }
}

}  // namespace

void judge_storage(pb::ClusterStatus& status, const pb::ClusterView& view,
                   const repair::Reports& reports, const Diagnoses& diagnoses,
                   bool has_been_refusing) {
  judge_quorum(status, view);
  judge_pool(status, view, reports);
  judge_room(status, view, diagnoses, has_been_refusing);
  judge_incomplete(status, view, reports);
}

}  // namespace millpond::manager
