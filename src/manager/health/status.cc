#include "manager/health/status.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

<<<<<<< HEAD
#include "manager/health/metadata.h"
||||||| 47984c8f
=======
#include "manager/health/backup_trouble.h"
#include "manager/health/disk_status.h"
#include "manager/health/etcd_status.h"
>>>>>>> theirs
#include "manager/health/node_status.h"
#include "manager/health/overdue.h"
#include "manager/health/problems.h"
#include "manager/health/storage_status.h"
#include "manager/health/trial.h"
<<<<<<< HEAD
#include "manager/health/unusable_room.h"
#include "manager/repair/assessment.h"
#include "protocol/cluster/ailment.h"
#include "protocol/cluster/level.h"
||||||| 47984c8f
#include "manager/repair/assessment.h"
#include "protocol/cluster/ailment.h"
=======
#include "protocol/admin/recovery.h"
>>>>>>> theirs
#include "protocol/cluster/methods.h"
#include "runtime/base/probe.h"
#include "runtime/base/wording.h"

namespace millpond::manager {
namespace {

constexpr Duration kPollInterval = 10ms;
// A report mostly waits for heartbeats, and a few askers should not wait for each other's too.
constexpr int kReportsAtOnce = 4;
// Several times what it takes to copy and send a report.
constexpr Duration kAnswerTimeForEachHost = 10us;
constexpr const char* kNoMembers =
    "etcd does not answer, and has not since this manager started, so it knows no node or host";

using pb::Problem;

template <class Counts>
void add_totals(pb::ClusterStatus& status, const Counts& counts) {
  status.set_written_bytes(status.written_bytes() + counts.written_bytes());
  status.set_destaged_bytes(status.destaged_bytes() + counts.destaged_bytes());
  status.set_cleaned_bytes(status.cleaned_bytes() + counts.cleaned_bytes());
}

<<<<<<< HEAD
std::string disks_text(const Census::Tally& tally) {
  return tally.disks == 1 ? "disk " + tally.example
                          : fmt::format("{} disks, such as {}", tally.disks, tally.example);
}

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
    add(status, Problem::UNAVAILABLE, "writes are waiting",
        fmt::format("every write needs {} nodes, and {} up{}", view.copies(),
                    up == 1 ? "1 is" : fmt::format("{} are", up),
                    any_useless ? " and working" : ""),
        any_useless ? "mend the nodes named below" : "start nodes with `millpond node`");
  } else if (all_domains.size() < view.copies()) {
    add(status, Problem::UNAVAILABLE, "writes are waiting",
        fmt::format("every write needs {} failure domains, and the nodes that work span {}",
                    view.copies(), all_domains.size()),
        "bring back the nodes named below, or add one in another failure domain");
  } else if (domains.size() < view.copies()) {
    add(status, Problem::DEGRADED, "a drain is set aside, and no further node may stop",
        fmt::format("the pool needs {} failure domains, and the nodes that work and are not "
                    "draining span {}",
                    view.copies(), domains.size()),
        "bring back the nodes that are down, or run `millpond node drain --cancel`");
  } else if (domains.size() - (any_alone ? 1 : 0) < view.copies()) {
    add(status, Problem::DEGRADED, "no further node may stop",
        fmt::format("{} copies need as many failure domains, and the nodes that take writes and "
                    "are not draining span {}",
                    view.copies(), domains.size()),
        "bring back the nodes named below, or add one in another failure domain");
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
    const std::string& name = node.machine().empty() ? node.name() : node.machine();
    if (std::ranges::count(names, name) == 0) names.push_back(name);
    most = std::max(most, shortfall->second);
  }
  if (names.empty()) return;
  add(status, Problem::WARNING,
      fmt::format("if {}{} were lost, its copies could not all be rebuilt",
                  names.size() == 1 ? "" : "one of ", names_text("node", names)),
      fmt::format("up to {} of them would find no room on other machines", human_size(most)),
      assessment.splitting ? "wait while large groups are split, and see whether this stays"
                           : "add a node, or remove disks or snapshots");
}

// One node's word is not enough: the segment may have been deleted while that node was down.
void judge_hollow(pb::ClusterStatus& status, const pb::ClusterView& view,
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
  add(status, Problem::DEGRADED, "some of the pool's data has no copy left",
      "it was still in the logs, and all the logs that held it have been replaced or damaged",
      "put one of those logs back, or run `millpond check`, which names the disks that need it");
}

void judge_pool(pb::ClusterStatus& status, const pb::ClusterView& view,
                const repair::Reports& reports) {
  const repair::Assessment assessment = repair::assess(view, reports);
  status.set_degraded_bytes(assessment.degraded_bytes);
  Problem::Severity severity = assessment.whole ? Problem::WARNING : Problem::DEGRADED;
  if (!assessment.available) severity = Problem::UNAVAILABLE;
  for (const std::string& problem : assessment.problems) add(status, severity, problem, "", "");
  if (severity != Problem::WARNING && assessment.problems.empty()) {
    add(status, severity, "some data lacks a copy", "", "repair is under way");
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
  std::string remedy = "remove disks or snapshots, trim from the guests, or add a node";
  if (const UnusableRoom unusable = unusable_room_in(view); unusable.bytes > 0) {
    remedy += " outside " + names_text("failure domain", unusable.domains);
  }
  if (admission::is_full(view)) {
    return add(status, Problem::DEGRADED,
               has_been_refusing ? "writes are refused" : "writes are waiting for room",
               "the pool is full", remedy);
  }
  if (room->is_spent()) {
    return add(status, Problem::DEGRADED, "writes are waiting for room",
               "the pool has no room left without the nodes that are out of reach",
               "bring back the nodes named below, or make room");
  }
  if (slack <= 0) {
    return add(status, Problem::DEGRADED, "writes are waiting for destage",
               "the rest of the pool is kept for what is in the logs", remedy);
  }
  const auto little = static_cast<int64_t>(room->capacity / 100 * kWarnBelowPercent);
  if (slack < little) {
    add(status, Problem::WARNING, "the pool is nearly full",
        fmt::format("writes will be refused after {} more", human_size(slack)), remedy);
  }
  // So close to the end, the warning says more than which stop would bring it on.
  if (slack < little / 4) return;
  // A pool that cannot grow has only the gaps in its file.
  const bool any_confined =
      std::ranges::any_of(diagnoses, [](const auto& each) { return each.second.file_system_full; });
  if (const std::optional<int64_t> left = admission::slack_after_a_stop(view);
      left && *left <= (any_confined ? little : 0)) {
    add(status, Problem::DEGRADED, "no further node may stop",
        fmt::format("the others have room for {} of writes",
                    human_size(std::max<int64_t>(*left, 0))),
        any_confined ? "make room on the file systems named below" : remedy);
  }
}

// Machines are restarted one after another on the word "ok", each with its member.
void judge_etcd_room(pb::ClusterStatus& status, const Peers& peers) {
  std::set<std::string> full;
  for (const Peers::Peer& peer : peers.all()) {
    full.insert(peer.full_etcd_members.begin(), peer.full_etcd_members.end());
  }
  for (const std::string& address : full) {
    add(status, Problem::DEGRADED, fmt::format("the member of etcd at {} has no room", address),
        "its file system is full, or nearly, and it exits when it cannot grow", "make room there");
  }
}

void judge_etcd(pb::ClusterStatus& status, const std::vector<meta::Store::Member>& members) {
  const size_t up = std::ranges::count(members, true, &meta::Store::Member::up);
  const bool one_to_spare = up > members.size() / 2 + 1;
  for (const auto& [address, is_up, unreached] : members) {
    pb::EtcdMemberStatus& member = *status.add_etcd_members();
    member.set_address(address);
    member.set_up(is_up);
    for (const std::string& other : unreached) {
      add(status, Problem::DEGRADED,
          fmt::format("the member of etcd at {} has no link to the one at {}", address, other),
          "etcd may stop if any other member does", "mend the network between them");
    }
    if (is_up) continue;
    add(status, one_to_spare ? Problem::WARNING : Problem::DEGRADED,
        fmt::format("the member of etcd at {} is down{}", address,
                    one_to_spare ? "" : ", so no further one may stop"),
        "it does not answer, or has not caught up yet",
        "start it with `millpond etcd` or, if it has been replaced, run `etcdctl member remove`");
  }
  if (members.size() == 2 && up == 2) {
    add(status, Problem::DEGRADED, "no member of etcd may stop", "it has two, and needs both",
        "add a third member");
  }
}

||||||| 47984c8f
std::string disks_text(const Census::Tally& tally) {
  return tally.disks == 1 ? "disk " + tally.example
                          : fmt::format("{} disks, such as {}", tally.disks, tally.example);
}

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
    add(status, Problem::UNAVAILABLE, "writes are waiting",
        fmt::format("every write needs {} nodes, and {} up{}", view.copies(),
                    up == 1 ? "1 is" : fmt::format("{} are", up),
                    any_useless ? " and working" : ""),
        any_useless ? "mend the nodes named below" : "start nodes with `millpond node`");
  } else if (all_domains.size() < view.copies()) {
    add(status, Problem::UNAVAILABLE, "writes are waiting",
        fmt::format("every write needs {} failure domains, and the nodes that work span {}",
                    view.copies(), all_domains.size()),
        "bring back the nodes named below, or add one in another failure domain");
  } else if (domains.size() - (any_alone ? 1 : 0) < view.copies()) {
    add(status, Problem::DEGRADED, "no further node may stop",
        fmt::format("{} copies need as many failure domains, and the nodes that take writes and "
                    "are not draining span {}",
                    view.copies(), domains.size()),
        "bring back the nodes named below, or add one in another failure domain");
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
    const std::string& name = node.machine().empty() ? node.name() : node.machine();
    if (std::ranges::count(names, name) == 0) names.push_back(name);
    most = std::max(most, shortfall->second);
  }
  if (names.empty()) return;
  add(status, Problem::WARNING,
      fmt::format("if {}{} were lost, its copies could not all be rebuilt",
                  names.size() == 1 ? "" : "one of ", names_text("node", names)),
      fmt::format("up to {} of them would find no room on other machines", human_size(most)),
      assessment.splitting ? "wait while large groups are split, and see whether this stays"
                           : "add a node, or remove disks or snapshots");
}

// One node's word is not enough: the segment may have been deleted while that node was down.
void judge_hollow(pb::ClusterStatus& status, const pb::ClusterView& view,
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
  add(status, Problem::DEGRADED, "some of the pool's data has no copy left",
      "it was still in the logs, and all the logs that held it have been replaced or damaged",
      "put one of those logs back, or run `millpond check`, which names the disks that need it");
}

void judge_pool(pb::ClusterStatus& status, const pb::ClusterView& view,
                const repair::Reports& reports) {
  const repair::Assessment assessment = repair::assess(view, reports);
  status.set_degraded_bytes(assessment.degraded_bytes);
  Problem::Severity severity = assessment.whole ? Problem::WARNING : Problem::DEGRADED;
  if (!assessment.available) severity = Problem::UNAVAILABLE;
  for (const std::string& problem : assessment.problems) add(status, severity, problem, "", "");
  if (severity != Problem::WARNING && assessment.problems.empty()) {
    add(status, severity, "some data lacks a copy", "", "repair is under way");
  }
  warn_of_shortfalls(status, view, assessment);
}

// Guests need room now, and after any one node stops.
void judge_room(pb::ClusterStatus& status, const pb::ClusterView& view,
                const Diagnoses& diagnoses) {
  const std::optional<admission::Room> room = admission::Room::of(view);
  if (!room) return;
  const int64_t slack = room->slack();
  status.set_writable_bytes(std::max<int64_t>(slack, 0));
  const char* const remedy = "remove disks or snapshots, trim from the guests, or add a node";
  if (admission::is_full(view)) {
    return add(status, Problem::DEGRADED, "writes are refused", "the pool is full", remedy);
  }
  if (room->is_spent()) {
    return add(status, Problem::DEGRADED, "writes are waiting for room",
               "the pool has no room left without the nodes that are out of reach",
               "bring back the nodes named below, or make room");
  }
  if (slack <= 0) {
    return add(status, Problem::DEGRADED, "writes are waiting for destage",
               "the rest of the pool is kept for what is in the logs", remedy);
  }
  const auto little = static_cast<int64_t>(room->capacity / 100 * kWarnBelowPercent);
  if (slack < little) {
    add(status, Problem::WARNING, "the pool is nearly full",
        fmt::format("writes will be refused after {} more", human_size(slack)), remedy);
  }
  // So close to the end, the warning says more than which stop would bring it on.
  if (slack < little / 4) return;
  // A pool that cannot grow has only the gaps in its file.
  const bool any_confined =
      std::ranges::any_of(diagnoses, [](const auto& each) { return each.second.file_system_full; });
  if (const std::optional<int64_t> left = admission::slack_after_a_stop(view);
      left && *left <= (any_confined ? little : 0)) {
    add(status, Problem::DEGRADED, "no further node may stop",
        fmt::format("the others have room for {} of writes",
                    human_size(std::max<int64_t>(*left, 0))),
        any_confined ? "make room on the file systems named below" : remedy);
  }
}

// Machines are restarted one after another on the word "ok", each with its member.
void judge_etcd_room(pb::ClusterStatus& status, const Peers& peers) {
  std::set<std::string> full;
  for (const Peers::Peer& peer : peers.all()) {
    full.insert(peer.full_etcd_members.begin(), peer.full_etcd_members.end());
  }
  for (const std::string& address : full) {
    add(status, Problem::DEGRADED, fmt::format("the member of etcd at {} has no room", address),
        "its file system is full, or nearly, and it exits when it cannot grow", "make room there");
  }
}

void judge_etcd(pb::ClusterStatus& status, const std::vector<meta::Store::Member>& members) {
  const size_t up = std::ranges::count(members, true, &meta::Store::Member::up);
  const bool one_to_spare = up > members.size() / 2 + 1;
  for (const auto& [address, is_up, unreached] : members) {
    pb::EtcdMemberStatus& member = *status.add_etcd_members();
    member.set_address(address);
    member.set_up(is_up);
    for (const std::string& other : unreached) {
      add(status, Problem::DEGRADED,
          fmt::format("the member of etcd at {} has no link to the one at {}", address, other),
          "etcd may stop if any other member does", "mend the network between them");
    }
    if (is_up) continue;
    add(status, one_to_spare ? Problem::WARNING : Problem::DEGRADED,
        fmt::format("the member of etcd at {} is down{}", address,
                    one_to_spare ? "" : ", so no further one may stop"),
        "it does not answer, or has not caught up yet", "start it with `millpond etcd`");
  }
  if (members.size() == 2 && up == 2) {
    add(status, Problem::DEGRADED, "no member of etcd may stop", "it has two, and needs both",
        "add a third member");
  }
}

// A cluster with fewer machines has nowhere to put two more.
void judge_lone_member(pb::ClusterStatus& status, const Roster::Records& records) {
  if (status.etcd_members_size() != 1) return;
  std::set<std::string> machines{std::string(host_of(status.etcd_members(0).address()))};
  for (const pb::Node& node : records.nodes) machines.emplace(host_of(node.log_address()));
  for (const auto& [name, host] : records.hosts) machines.emplace(host_of(host.address()));
  if (machines.size() < 3) return;
  add(status, Problem::DEGRADED, "no member of etcd may stop",
      "it has only one, and with that one's drive every disk would be lost",
      "add two members on other machines: give each an [etcd.NAME] table in every machine's "
      "configuration, `millpond invite` it and start `millpond etcd` there. docs/etcd.md has the "
      "steps");
}

=======
>>>>>>> theirs
void judge_broken_link(pb::ClusterStatus& status, const std::string& link) {
  if (link.empty()) return;
  add(status, Problem::DEGRADED, "the metadata is damaged, so nothing is being deleted", link,
      "start every member of etcd with an empty folder, and run `millpond metadata recover`. If "
      "this is then still so, restore a backup of the metadata");
}

<<<<<<< HEAD
void judge_disks(pb::ClusterStatus& status, const Census::Count& count, uint32_t level) {
  status.set_lost_disks(count.lost.disks);
  status.set_exposed_disks(count.exposed.disks);
  status.set_stranded_disks(count.stranded.disks);
  if (count.lost.disks != 0) {
    add(status, Problem::UNAVAILABLE, "log records are lost for " + disks_text(count.lost),
        count.loss,
        "bring back the nodes that had them, or give them up with `millpond disk accept-loss`");
||||||| 47984c8f
void judge_disks(pb::ClusterStatus& status, const Census::Count& count) {
  status.set_lost_disks(count.lost.disks);
  status.set_exposed_disks(count.exposed.disks);
  status.set_stranded_disks(count.stranded.disks);
  if (count.lost.disks != 0) {
    add(status, Problem::UNAVAILABLE, "log records are lost for " + disks_text(count.lost),
        count.loss,
        "bring back the nodes that had them, or give them up with `millpond disk accept-loss`");
=======
bool is_revoked(const pb::Host& host, const pb::Cluster& cluster) {
  return host.credential() != 0 &&
         std::ranges::any_of(cluster.revocations(), [&](const pb::Revocation& each) {
           return each.host() == host.name() && host.credential() <= each.through();
         });
}

void judge_absent_hosts(pb::ClusterStatus& status, const Roster::Records& records) {
  std::vector<std::string> down;
  for (const pb::HostStatus& host : status.hosts()) {
    if (is_revoked(records.hosts.at(host.name()), records.cluster)) {
      add(status, Problem::WARNING, fmt::format("host {} cannot come back", host.name()),
          "its credential has been revoked",
          "forget it with `millpond host remove`, or once the machine is clean, invite it again "
          "with `millpond invite NAME --host-only`");
    } else if (!host.up()) {
      down.push_back(host.name());
    }
>>>>>>> theirs
  }
<<<<<<< HEAD
  if (count.plain.disks != 0 && level >= cluster::kRacksLevel) {
    add(status, Problem::WARNING,
        "the upgrade is not complete, so writes are not encrypted on " + disks_text(count.plain),
        "a disk that was open before needs its key from a manager",
        "see that its host reaches a manager that has the master key");
  }
  if (count.doubtful.disks != 0) {
    add(status, Problem::WARNING, "a last write may be missing from " + disks_text(count.doubtful),
        std::string(meta::kDoubtWords),
        "check the guest's data, and then clear this with `millpond disk accept-loss`");
  }
  if (count.stuck.disks != 0) {
    add(status, Problem::DEGRADED, "the log cannot be destaged for " + disks_text(count.stuck),
        count.obstacle,
        "make room, bring back what it names, or run `millpond check`; a disk that has lost its "
        "map "
        "must be reset or removed");
  }
  if (count.exposed.disks != 0) {
    add(status, Problem::DEGRADED, "recent writes lack a copy on " + disks_text(count.exposed),
        "a node that had them in its log has stopped or restarted",
        "wait while their hosts destage them");
  }
  if (count.stranded.disks != 0) {
    add(status, Problem::DEGRADED, "no host serves " + disks_text(count.stranded),
        "the owner has stopped", "wait for another host to take over, or start one");
||||||| 47984c8f
  if (count.doubtful.disks != 0) {
    add(status, Problem::WARNING, "a last write may be missing from " + disks_text(count.doubtful),
        std::string(meta::kDoubtWords),
        "check the guest's data, and then clear this with `millpond disk accept-loss`");
  }
  if (count.stuck.disks != 0) {
    add(status, Problem::DEGRADED, "the log cannot be destaged for " + disks_text(count.stuck),
        count.obstacle,
        "make room, bring back what it names, or run `millpond check`; a disk that has lost its "
        "map "
        "must be reset or removed");
  }
  if (count.exposed.disks != 0) {
    add(status, Problem::DEGRADED, "recent writes lack a copy on " + disks_text(count.exposed),
        "a node that had them in its log has stopped or restarted",
        "wait while their hosts destage them");
  }
  if (count.stranded.disks != 0) {
    add(status, Problem::DEGRADED, "no host serves " + disks_text(count.stranded),
        "the owner has stopped", "wait for another host to take over, or start one");
=======
  if (!status.hosts().empty() && std::ranges::none_of(status.hosts(), &pb::HostStatus::up)) {
    add(status, Problem::UNAVAILABLE, "no disk can be served", "no host is up",
        "start one with `millpond host`");
>>>>>>> theirs
  }
  if (down.empty()) return;
  add(status, Problem::WARNING,
      fmt::format("{} {} down", names_text("host", down), down.size() == 1 ? "is" : "are"),
      "no heartbeats arrive", "start what is down, or forget it with `millpond host remove`");
}

void conclude(pb::ClusterStatus& status) {
  auto& problems = *status.mutable_problems();
  std::sort(problems.pointer_begin(), problems.pointer_end(), [](auto* a, auto* b) {
    return std::pair(b->severity(), a->what()) < std::pair(a->severity(), b->what());
  });
  const Problem::Severity worst = problems.empty() ? Problem::WARNING : problems[0].severity();
  status.set_health(std::array{"ok", "degraded", "unavailable"}[worst]);
}

}  // namespace

Task<pb::ClusterStatus> Status::answer(pb::StatusRequest request) {
  const auto work = [this, request] { return compose(request); };
  const std::pair kind(request.hosts_only(), request.even_without_members());
  Env& env = context_.env();
  const Shuttle<Shared>::Pace pace{.at_once = kReportsAtOnce};
  const Shared status = co_await reports_.try_emplace(kind, env, work, pace).first->second.next();
  const Time turn = std::max(next_answer_, env.now());
  next_answer_ = turn + kAnswerTimeForEachHost * status->hosts_size();
  if (turn > env.now()) co_await env.sleep_until(turn);
  co_return *status;
}

Task<Status::Shared> Status::compose(pb::StatusRequest request) {
  probe("manager.status_composed");
  for (;;) {
    pb::ClusterStatus status = co_await (
        request.hosts_only() ? report_hosts() : tried_report(request.even_without_members()));
    status.set_gaps(context_.overview.gaps());
    // A pause at any point of the work makes every heartbeat look old.
    if (status.gaps() == 0 || context_.liveness.settled()) {
      complete(status);
      co_return std::make_shared<pb::ClusterStatus>(std::move(status));
    }
    co_await context_.env().sleep(kPollInterval);
  }
}

Task<pb::ClusterStatus> Status::report(bool even_without_members) {
  const Time asked = context_.env().now();
  std::optional<std::string> outage =
      context_.liveness.settled() || store_.needs_recovery() ? store_.outage() : std::nullopt;
  Task<std::monostate> disks_read = census_.update();
  if (!outage) {
    const Result<> refreshed = co_await attempt(context_.roster.refresh(kOperatorPatience));
    if (!refreshed) outage = store_.outage().value_or(refreshed.error().what());
  }
  if (context_.roster.records().revision == 0 && !even_without_members) {
    throw Error(Code::kUnavailable, "{}; see `millpond status`", kNoMembers);
  }
  pb::ClusterStatus status;
  if (!outage) {
    judge_etcd(status, co_await store_.members());
<<<<<<< HEAD
    co_await judge_backup(status, {context_.env(), store_, 0s});
||||||| 47984c8f
=======
    co_await attempt(judge_backup_jobs(status, context_.meta));
>>>>>>> theirs
    if (const auto read = co_await attempt(std::move(disks_read)); !read)
      outage = read.error().what();
  }
  co_await await_heartbeats(asked);
  co_await await_overdue_answers(context_, asked);

  std::optional<Census::Count> count;
  if (!outage) judge_disks(status, count.emplace(census_.count()), context_.overview.level());
  const Diagnoses diagnoses = context_.overview.diagnose_now();
  const pb::ClusterView view = context_.overview.plain_view(diagnoses);
<<<<<<< HEAD
  if (outage && !store_.unheard().empty()) {
    add(status, Problem::UNAVAILABLE, "the metadata is not served, since it may be an old copy",
        "it has not been confirmed by " + names_text("node", store_.unheard()),
        "start them. If that cannot be done, and etcd's data has not been put back, run `millpond "
        "metadata trust`");
||||||| 47984c8f
  if (outage) {
=======
  if (outage && store_.needs_recovery()) {
    add(status, Problem::UNAVAILABLE,
        "etcd lacks the metadata, so no disk can be opened or changed", *outage,
        std::string(admin::kRecoveryRemedy));
>>>>>>> theirs
  } else if (outage) {
    add(status, view.copies() == 0 ? Problem::UNAVAILABLE : Problem::DEGRADED,
        "etcd does not answer: attached disks go on until the log fills, and all else waits",
        *outage,
        "start every member of etcd; for one that is lost, run `millpond metadata start-without "
        "NAME`");
  }
  if (view.copies() == 0) add(status, Problem::WARNING, kNoMembers, "", "");
  status.set_copies(view.copies());
  status.set_etcd_up(!outage);
  status.set_deletion_stopped(context_.roster.records().cluster.deletion_stopped());
  add_nodes(status, context_, view, diagnoses, count);
  add_hosts(status);
  for (pb::HostStatus& host : *status.mutable_hosts()) {
    host.set_has_clients(count && count->needed_hosts.contains(host.name()));
  }
  add_managers(status);
  judge_keys(status, count ? count->first_key.disks : 0);
  judge_etcd_room(status, peers_);
  judge_lone_member(status, context_.roster.records());
  judge_broken_link(status, context_.cleaner.broken_link());
  if (view.copies() != 0) {
<<<<<<< HEAD
    judge_quorum(status, view);
    judge_pool(status, view, context_.liveness.last_pool_reports());
    judge_room(status, view, diagnoses, context_.overview.has_been_refusing());
    judge_hollow(status, view, context_.liveness.last_pool_reports());
||||||| 47984c8f
    judge_quorum(status, view);
    judge_pool(status, view, context_.liveness.last_pool_reports());
    judge_room(status, view, diagnoses);
    judge_hollow(status, view, context_.liveness.last_pool_reports());
=======
    judge_storage(status, view, context_.liveness.last_pool_reports(), diagnoses);
>>>>>>> theirs
    losses_.judge(status);
  }
  if (status.deletion_stopped()) {
    add(status, Problem::DEGRADED, "nothing is being deleted from the pool",
        "the metadata went back in time, so it may not know of all the data",
        "run `millpond check`, and once the restored disks will do, `millpond resume-deletion`");
  }
  conclude(status);
  co_return status;
}

Task<pb::ClusterStatus> Status::tried_report(bool even_without_members) {
  pb::ClusterStatus status = co_await report(even_without_members);
  if (status.health() != "ok") co_return status;
  const std::vector<Problem> failures = co_await hold_trial(context_);
  if (failures.empty()) co_return status;
  probe("manager.trial_failed");
  // By now the heartbeats may tell more.
  status = co_await report(even_without_members);
  if (status.health() == "ok") status.mutable_problems()->Add(failures.begin(), failures.end());
  conclude(status);
  co_return status;
}

Task<pb::ClusterStatus> Status::report_hosts() {
  co_await context_.roster.refresh(kOperatorPatience);
  co_await await_heartbeats(context_.env().now() - 2 * cluster::kPulseInterval);
  pb::ClusterStatus status;
  add_hosts(status);
  co_return status;
}

Task<> Status::await_heartbeats(Time asked) {
  Env& env = context_.env();
  const Liveness& liveness = context_.liveness;
  // Each has either reported since, or been silent for long enough to count as down.
  const auto decided = [&](const auto* heard) {
    if (heard != nullptr && heard->last >= asked) return true;
    return liveness.settled() && (heard == nullptr || env.now() - heard->last >= kSilence);
  };
  const auto node_decided = [&](const pb::Node& node) {
    return decided(liveness.log(node.boot())) && decided(liveness.pool(node.boot()));
  };
  const auto host_decided = [&](const auto& each) {
    const SessionId session = each.second.session();
    return liveness.host_seen_since(session, asked) ||
           (liveness.settled() && !liveness.host_up(session));
  };
  while (!std::ranges::all_of(context_.roster.records().nodes, node_decided) ||
         !std::ranges::all_of(context_.roster.records().hosts, host_decided)) {
    co_await env.sleep(kPollInterval);
  }
}

void Status::add_hosts(pb::ClusterStatus& status) const {
  for (const auto& [name, record] : context_.roster.records().hosts) {
    pb::HostStatus& host = *status.add_hosts();
    host.set_name(name);
    host.set_socket(record.socket());
    host.set_draining(record.draining());
    host.set_address(record.address());
    host.set_up(context_.liveness.host_up(record.session()));
    add_totals(status, record.earlier());
    const auto* heard = context_.liveness.host(record.session());
    if (heard != nullptr) add_totals(status, heard->report);
    if (!host.up()) continue;
    host.set_disks(heard->report.disks());
    host.set_logs(heard->report.logs());
    host.set_map_bytes(heard->report.map_bytes());
    *host.mutable_cache() = heard->report.cache();
    if (const std::string& failure = host.cache().file_failure(); !failure.empty()) {
      add(status, Problem::WARNING, fmt::format("host {} cannot use its cache file", name), failure,
          "mend that, or its boots are read from the nodes after each restart");
    }
    if (const auto failure = context_.hosts.failure_of(record)) {
      add(status, Problem::WARNING,
          fmt::format("host {} does not take the disks that it is given", name), *failure,
          "check that managers can reach its port, and read its log");
    }
    if (Liveness::cannot_serve(context_.hosts.voice_of(record.session()))) {
      add(status, Problem::DEGRADED, fmt::format("host {} cannot serve", name),
          "too few nodes hear from it", "check the network between it and the nodes");
    }
  }
  if (status.hosts().empty() && context_.roster.records().revision != 0) {
    add(status, Problem::WARNING, "the cluster has no host yet", "only a host serves disks",
        "start one with `millpond host`");
  }
  judge_absent_hosts(status, context_.roster.records());
}

void Status::add_managers(pb::ClusterStatus& status) const {
  status.set_cleaned_bytes(status.cleaned_bytes() + context_.cleaner.cleaned_bytes());
  const std::vector<DiskId> own = failover_.held_back();
  std::set<DiskId> suspects(own.begin(), own.end());
  for (const Peers::Peer& peer : peers_.all()) {
    suspects.insert(peer.held_back.begin(), peer.held_back.end());
    if (!peer.repair_trouble.empty()) {
      add(status, Problem::WARNING, "copying between nodes makes no progress", peer.repair_trouble,
          "mend that; nodes must reach each other's pools");
    }
    status.set_cleaned_bytes(status.cleaned_bytes() + peer.cleaned_bytes);
    pb::ManagerStatus& manager = *status.add_managers();
    manager.set_address(peer.address);
    manager.set_up(peer.up);
    if (!peer.up) {
      add(status, Problem::WARNING, fmt::format("the manager at {} is down", peer.address),
          "it does not answer", "start it with `millpond manager`");
    }
  }
  if (!suspects.empty()) {
    add(status, Problem::DEGRADED,
        fmt::format("the takeover of {} is held back", count_text(suspects.size(), "disk")),
        "hosts died soon after taking them", "read those hosts' logs; `disk attach` overrides");
  }
}

}  // namespace millpond::manager
