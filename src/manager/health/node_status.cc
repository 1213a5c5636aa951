#include "manager/health/node_status.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "manager/health/problems.h"
#include "manager/health/unusable_room.h"
#include "manager/membership/lapses.h"
#include "manager/repair/assessment.h"
#include "protocol/cluster/impairment.h"
#include "protocol/cluster/level.h"
#include "protocol/meta/away.h"
#include "runtime/base/timing.h"
#include "runtime/base/wording.h"
#include "storage/admission/room.h"

namespace millpond::manager {
namespace {

// The totals are what the cluster can use. A node that is down or has failed keeps its last figures
// in its own row, and the free part of one that is draining takes no data.
template <class Report>
void add_space(pb::Space& own, pb::Space& total, const Report& report, const pb::NodeView& node) {
  own.set_used_bytes(report.used_bytes());
  own.set_capacity_bytes(report.capacity_bytes());
  if (!cluster::is_readable(node)) return;
  total.set_used_bytes(total.used_bytes() + report.used_bytes());
  total.set_capacity_bytes(total.capacity_bytes() + (node.node().draining()
                                                         ? report.used_bytes()
                                                         : report.capacity_bytes()));
}

pb::NodeStatus& add_row(pb::ClusterStatus& status, const Liveness& liveness,
                        const pb::NodeView& view, const Diagnosis& diagnosis, uint32_t groups) {
  const pb::Node& record = view.node();
  pb::NodeStatus& node = *status.add_nodes();
  node.set_name(record.name());
  node.set_up(view.up());
  node.set_groups(groups);
  node.set_domain(record.domain());
  node.set_draining(record.draining());
  node.set_drive(record.drive());
  node.set_machine(record.machine());
  node.set_log_address(record.log_address());
  node.set_pool_address(record.pool_address());
  if (view.up() && view.impairment() != pb::SOUND)
    node.set_impairment(cluster::word_for(view.impairment()));
  node.set_useless(view.up() && !cluster::is_usable(view));
  node.set_slow(cluster::is_usable(view) && !cluster::is_sound(view));
  if (diagnosis.round_trip)
    node.set_round_trip_microseconds(in_microseconds(*diagnosis.round_trip));
  node.set_drive_microseconds(in_microseconds(diagnosis.drive_write));
  // It has not run since an older release, which may have stored plain blocks.
  const bool is_old = record.level() < cluster::kOldestLevel;
  bool is_unwiped = is_old;
  if (const auto* log = liveness.log(record.boot())) {
    is_unwiped |= log->report.unwiped();
    add_space(*node.mutable_log(), *status.mutable_log(), log->report, view);
    node.set_log_device_written_bytes(log->report.device_written_bytes());
  }
  const auto pool = liveness.last_pool_reports().find(record.id());
  if (pool != liveness.last_pool_reports().end()) {
    add_space(*node.mutable_pool(), *status.mutable_pool(), pool->second, view);
    // The log of a node that is down still matters, until its copies have been rebuilt.
    if (view.up() || groups > 0) {
      status.set_unsettled_bytes(status.unsettled_bytes() + pool->second.unsettled_bytes());
    }
    node.set_pool_device_written_bytes(pool->second.device_written_bytes());
    is_unwiped |= pool->second.unwiped();
    status.set_unencrypted_bytes(
        status.unencrypted_bytes() +
        (is_old ? pool->second.used_bytes() : pool->second.unencrypted_bytes()));
  }
  if (is_unwiped) status.set_unwiped_nodes(status.unwiped_nodes() + 1);
  return node;
}

std::string remedy_for(pb::Impairment impairment, const std::string& name) {
  switch (impairment) {
    case pb::UNREACHABLE:
      return "check the firewall and the routes between it and the hosts";
    case pb::STALLED:
      return fmt::format("thaw or mend the drive, or stop the node and `millpond node remove {}`",
                         name);
    case pb::UNWRITABLE:
      return "make room on its file system";
    case pb::SLOW_DRIVE:
      return fmt::format("check the drive and what else uses it, or `millpond node drain {}`",
                         name);
    default:
      return "check its cable, its switch port and the load on its machine";
  }
}

// A node that hosts cannot use counts as one that is down, so health follows from what is left.
void judge_running(pb::ClusterStatus& status, const pb::NodeStatus& node,
                   const Diagnosis& diagnosis) {
  if (diagnosis.impairment != pb::SOUND) {
    const bool full = diagnosis.impairment == pb::UNWRITABLE;
    using admin::ProblemCode;
    add(status, node.useless() ? ProblemCode("node-useless") : ProblemCode("node-slow"),
        pb::Problem::WARNING, fmt::format("node {} is {}", node.name(), node.impairment()),
        (full ? "its file system is full, and " : "") + diagnosis.evidence,
        remedy_for(diagnosis.impairment, node.name()));
  } else if (diagnosis.file_system_full) {
    add(status, "file-system-full", pb::Problem::WARNING,
        fmt::format("the file system under node {} is full", node.name()),
        "its log and its pool can use only the space that they have already",
        remedy_for(pb::UNWRITABLE, node.name()));
  }
  if (diagnosis.impairment < pb::STALLED && !diagnosis.cut_hosts.empty()) {
    add(status, "link-cut", pb::Problem::DEGRADED,
        fmt::format("{} cannot reach node {}", names_text("host", diagnosis.cut_hosts),
                    node.name()),
        "guests there would wait if another node stopped",
        remedy_for(pb::UNREACHABLE, node.name()));
  }
}

void judge_absences(pb::ClusterStatus& status, const std::string& name,
                    const Absences::Record& absences, Time now) {
  if (!absences.flaps(now)) return;
  std::string why = fmt::format("it has lately gone down and come back {} times", absences.count);
  if (now < absences.trusted_at) {
    why += fmt::format(", and is dealt no hosts for {:.0f} min more",
                       std::ceil(in_seconds(absences.trusted_at - now) / 60));
  }
  add(status, "node-flapping", pb::Problem::WARNING, fmt::format("node {} is flapping", name),
      std::move(why),
      fmt::format("look at its machine and its link, or `millpond node drain {}`", name));
}

void judge_stopped(pb::ClusterStatus& status, pb::NodeStatus& node, const std::string& failure,
                   int64_t now) {
  node.set_failed(!failure.empty());
  const std::string what = fmt::format("node {} is down", node.name());
  if (!failure.empty()) {
    const std::string release = fmt::format("run `millpond node away {}`, ", node.name());
    add(status, "drive-failed", pb::Problem::WARNING, what + ": its drive has failed", failure,
        (node.away() ? "" : release) + "replace the drive and `systemctl reload millpond-node`")
        .set_drive(node.drive());
    return;
  }
  if (!node.away()) {
    add(status, "node-down", pb::Problem::WARNING, what, "it sends no heartbeats",
        fmt::format("start it; if it is gone for good, run `millpond node remove {}`",
                    node.name()));
    return;
  }
  const int64_t minutes = (node.away_until() - now + 59) / 60;
  add(status, "node-away", pb::Problem::WARNING, what,
      fmt::format("it is away as planned, and nothing is rebuilt for {} min more", minutes),
      "start it before then");
}

void judge_replacement(pb::ClusterStatus& status, const pb::Node& node) {
  if (!node.may_format_log()) return;
  add(status, "log-replacement", pb::Problem::WARNING,
      fmt::format("node {} may format a blank log at its next start", node.name()),
      fmt::format("`node replace` holds until then, or until it has run on for {} min",
                  kReplacementLapses / 1min),
      fmt::format("replace its log, or run `millpond node replace {} --cancel`", node.name()));
}

// Takes up to `bytes` of what is free from the pool's capacity, and gives how many.
uint64_t take_from_capacity(pb::Space& pool, uint64_t bytes) {
  const uint64_t unused =
      pool.capacity_bytes() - std::min(pool.capacity_bytes(), pool.used_bytes());
  bytes = std::min(bytes, unused);
  pool.set_capacity_bytes(pool.capacity_bytes() - bytes);
  return bytes;
}

void judge_unusable_room(pb::ClusterStatus& status, const pb::ClusterView& view) {
  const UnusableRoom unusable = unusable_room_in(view);
  const uint64_t bytes = take_from_capacity(*status.mutable_pool(), unusable.bytes);
  if (bytes <= status.pool().capacity_bytes() / 10 ||
      std::ranges::any_of(view.nodes(), admission::is_awaited)) {
    return;
  }
  add(status, "domains-unequal", pb::Problem::WARNING,
      fmt::format("{} in {} cannot be used", human_size(bytes),
                  names_text("failure domain", unusable.domains)),
      "a domain takes one copy at most, and the other domains are too small for the rest",
      "add nodes or drives to the other domains");
}

void judge_kept_room(pb::ClusterStatus& status, const pb::ClusterView& view) {
  if (admission::is_limit_waived(view)) {
    add(status, "no-room-to-rebuild", pb::Problem::WARNING,
        "the room to rebuild a failure domain is not kept back",
        "that would leave guests little or none", "add a node, or remove disks or snapshots");
  }
  const std::optional<admission::Room> room = admission::Room::of(view);
  if (!room) return;
  status.set_kept_back_bytes(
      take_from_capacity(*status.mutable_pool(), room->kept_back * view.copies()));
}

// Whether the drive only waits for something, which is no failure. Its own words say what to do.
bool judge_waiting(pb::ClusterStatus& status, const pb::StoppedDrive& drive) {
  using Drive = pb::StoppedDrive;
  // A node of 0.8.4 tells it only in these words.
  for (const auto& [kind, awaited, words] :
       {std::tuple(Drive::LOG, "log", "is blank, and its pool has been in use"),
        std::tuple(Drive::POOL, "pool", "is blank, and may not replace the former one"),
        std::tuple(Drive::FILE_SYSTEM, "file system", "which is not mounted")}) {
    const bool is_told = drive.awaited() != Drive::UNTOLD;
    if (is_told ? drive.awaited() != kind : !drive.failure().contains(words)) continue;
    add(status, "drive-waiting", pb::Problem::WARNING,
        fmt::format("node {} is down: it waits for its {}", drive.name(), awaited), drive.failure(),
        fmt::format("put its {} back in place", awaited));
    return true;
  }
  return false;
}

std::string failure_text(const pb::StoppedDrive& drive) {
  return fmt::format("{}: {}", drive.path(), drive.failure());
}

}  // namespace

void add_nodes(pb::ClusterStatus& status, const Context& context, const pb::ClusterView& view,
               const Diagnoses& diagnoses, const std::optional<Census::Count>& count) {
  const int64_t now = context.env().unix_seconds();
  std::map<std::string, pb::StoppedDrive> stopped = context.liveness.stopped_drives();
  std::map<NodeId, uint32_t> groups;
  for (const pb::GroupView& each : view.groups()) {
    for (const NodeId node : each.group().nodes()) ++groups[node];
    for (const NodeId node : each.group().joining()) ++groups[node];
  }
  uint64_t share = UINT64_MAX;
  for (const pb::NodeView& each : view.nodes()) {
    const pb::Node& record = each.node();
    const Diagnosis& diagnosis = diagnoses.at(record.id());
    pb::NodeStatus& node = add_row(status, context.liveness, each, diagnosis, groups[record.id()]);
    node.set_away(meta::is_away(record));
    if (node.away()) node.set_away_until(now + meta::seconds_away(record, now));
    if (count) {
      const auto found = count->log_disks.find(record.id());
      node.set_log_disks(found == count->log_disks.end() ? 0 : found->second);
    }
    judge_replacement(status, record);
    const auto drive = stopped.extract(record.name());
    if (!each.up() && drive && judge_waiting(status, drive.mapped())) continue;
    if (!each.up()) {
      judge_stopped(status, node, drive ? failure_text(drive.mapped()) : diagnosis.evidence, now);
      continue;
    }
    judge_running(status, node, diagnosis);
    judge_absences(status, record.name(), context.overview.absences().of(record.id()),
                   context.env().now());
    if (!record.unmet().empty()) {
      add(status, "setting-ignored", pb::Problem::WARNING,
          fmt::format("node {} is not as configured", record.name()), record.unmet(),
          "change the setting back, or drain and remove the node and start it on blank files");
    }
    const pb::LogReport& log = context.liveness.log(record.boot())->report;
    if (log.share() != 0) share = std::min(share, log.share());
    if (log.damaged()) {
      add(status, "log-damaged", pb::Problem::DEGRADED,
          fmt::format("the log of node {} is damaged", record.name()),
          "some of its records cannot be read", "wait while hosts destage them; check its device");
    }
    if (!record.draining() || node.groups() != 0) continue;
    // It may have left groups without all that they need.
    const repair::Holdings left =
        repair::holdings_of(record.id(), view, context.liveness.last_pool_reports());
    node.set_groups(left.groups);
    if (left.groups != 0) {
      add(status, "node-draining", pb::Problem::WARNING,
          fmt::format("node {} is not yet drained", record.name()), left.obstacle,
          left.obstacle.empty() ? "wait" : "mend that, and the drain goes on");
    } else if (count && node.log_disks() == 0) {
      add(status, "node-draining", pb::Problem::WARNING,
          fmt::format("node {} is drained", record.name()), "",
          fmt::format("`millpond node remove {}`, then stop it", record.name()));
    }
  }
  judge_unusable_room(status, view);
  judge_kept_room(status, view);
  for (const auto& [name, drive] : stopped) {
    if (judge_waiting(status, drive)) continue;
    add(status, "drive-failed", pb::Problem::WARNING,
        fmt::format("the drive of node {} cannot be used", name), failure_text(drive),
        "replace it, or take it out of the configuration, and `systemctl reload millpond-node`")
        .set_drive(drive.path());
  }
  if (share != UINT64_MAX) {
    add(status, "throttling", pb::Problem::WARNING,
        fmt::format("busy disks are held to {} KiB/s", share / kKiB),
        "writes arrive faster than they are destaged", "if it lasts, add nodes or faster pools");
  }
}

}  // namespace millpond::manager
