#include "manager/health/status.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "manager/health/backup_trouble.h"
#include "manager/health/disk_status.h"
#include "manager/health/etcd_status.h"
#include "manager/health/node_status.h"
#include "manager/health/overdue.h"
#include "manager/health/problems.h"
#include "manager/health/storage_status.h"
#include "manager/health/trial.h"
#include "protocol/cluster/methods.h"
#include "protocol/cluster/serials.h"
#include "protocol/meta/skipping.h"
#include "runtime/base/probe.h"
#include "runtime/base/wording.h"

namespace millpond::manager {
namespace {

constexpr Duration kPollInterval = 10ms;
// A report mostly waits for heartbeats, and a few requesters should not wait for each other's too.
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

void judge_broken_link(pb::ClusterStatus& status, const std::string& link) {
  if (link.empty()) return;
  add(status, "metadata-damaged", Problem::DEGRADED,
      "the metadata is damaged, so nothing is being deleted", link,
      "start every member of etcd with an empty folder, and run `millpond metadata recover`");
}

bool is_revoked(const pb::Host& host, const pb::Cluster& cluster) {
  return host.credential() != 0 && cluster::is_revoked(cluster, host.name(), host.credential());
}

void judge_absent_hosts(pb::ClusterStatus& status, const Roster::Records& records) {
  std::vector<std::string> down;
  std::vector<std::string> away;
  for (const pb::HostStatus& host : status.hosts()) {
    if (is_revoked(records.hosts.at(host.name()), records.cluster)) {
      add(status, "host-revoked", Problem::WARNING,
          fmt::format("host {} cannot come back", host.name()), "its credential has been revoked",
          "forget it with `millpond host remove`, or once the machine is clean, invite it again "
          "with `millpond invite NAME --host-only`");
    } else if (!host.up()) {
      (host.away() ? away : down).push_back(host.name());
    }
  }
  if (!status.hosts().empty() && std::ranges::none_of(status.hosts(), &pb::HostStatus::up)) {
    add(status, "no-host", Problem::UNAVAILABLE, "no disk can be served", "no host is up",
        "start one with `millpond host`");
  }
  const auto are_down = [](const std::vector<std::string>& names) {
    return fmt::format("{} {} down", names_text("host", names), names.size() == 1 ? "is" : "are");
  };
  if (!away.empty()) add_away(status, Problem::WARNING, are_down(away));
  if (down.empty()) return;
  add(status, "host-down", Problem::WARNING, are_down(down), "no heartbeats arrive",
      "start what is down; if it is gone for good, run `millpond host remove`");
}

void judge_outage(pb::ClusterStatus& status, const WatchedStore& store, const std::string& outage,
                  bool knows_members) {
  if (store.needs_recovery()) {
    add(status, "metadata-lost", Problem::UNAVAILABLE,
        "etcd lacks the metadata, so no disk can be opened or changed", outage,
        "start the nodes, and run `millpond metadata recover`");
  } else if (!store.unheard().empty()) {
    add(status, "metadata-unconfirmed", Problem::UNAVAILABLE,
        "the metadata is not served, since it may be an old copy",
        "it has not been confirmed by " + names_text("node", store.unheard()),
        meta::start_or_skip({store.unheard().begin(), store.unheard().end()}));
  } else {
    add(status, "etcd-down", knows_members ? Problem::DEGRADED : Problem::UNAVAILABLE,
        "etcd does not answer: attached disks go on until the log fills, and all else waits",
        outage,
        "start every member of etcd; for one that is lost, run `millpond start-without MACHINE`. "
        "If it is one of two, set it up again with `millpond invite`. Then, or if most have new "
        "addresses, have lost their data or are damaged, run `millpond metadata recover`");
  }
}

void conclude(pb::ClusterStatus& status) {
  Problem::Severity worst = Problem::WARNING;
  for (const Problem& problem : status.problems()) worst = std::max(worst, problem.severity());
  status.set_health(std::array{"ok", "degraded", "unavailable"}[worst]);
}

}  // namespace

Task<pb::ClusterStatus> Status::answer(pb::StatusRequest request) {
  const auto work = [this, request] { return compose(request); };
  const std::pair kind(request.hosts_only(), request.even_without_members());
  Env& env = context_.env();
  const SingleFlight<Shared>::Pace pace{.at_once = kReportsAtOnce};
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
      admin::trace_causes(status);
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
    const std::vector<meta::Store::Member> members = co_await store_.members();
    judge_etcd(status, members, context_.roster.records().nodes);
    co_await attempt(judge_backup_jobs(status, context_.meta));
    if (const auto read = co_await attempt(std::move(disks_read)); !read)
      outage = read.error().what();
  }
  std::optional<Forecast::Basis> basis;
  if (!outage) basis = (co_await attempt(forecast_.read())).value_or(std::nullopt);
  co_await await_heartbeats(asked);
  co_await await_overdue_answers(context_, asked);

  std::optional<Census::Count> count;
  if (!outage) judge_disks(status, count.emplace(census_.count()));
  const Diagnoses diagnoses = context_.overview.diagnose_now();
  const pb::ClusterView view = context_.overview.plain_view(diagnoses);
  if (outage) judge_outage(status, store_, *outage, view.copies() != 0);
  if (view.copies() == 0)
    add(status, "members-unknown", Problem::WARNING, kNoMembers, "", "start etcd");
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
  judge_broken_link(status, context_.cleaner.broken_link());
  if (view.copies() != 0) {
    judge_storage(status, view, context_.liveness.last_pool_reports(), diagnoses,
                  context_.overview.has_been_refusing());
    losses_.judge(status);
    if (basis) judge_capacity(status, view, *basis);
  }
  if (status.deletion_stopped()) {
    add(status, "deletion-stopped", Problem::DEGRADED, "nothing is being deleted from the pool",
        "the metadata went back in time, so it may not know of all the data",
        "run `millpond check`, and once the recovered disks will do, `millpond resume-deletion`");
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
    host.set_away(
        !host.up() &&
        (record.draining() || is_machine_away(context_.roster.records().nodes, record.address())));
    add_totals(status, record.earlier());
    const auto* heard = context_.liveness.host(record.session());
    if (heard != nullptr) add_totals(status, heard->report);
    if (!host.up()) continue;
    host.set_disks(heard->report.disks());
    host.set_logs(heard->report.logs());
    host.set_map_bytes(heard->report.map_bytes());
    *host.mutable_cache() = heard->report.cache();
    if (const std::string& failure = host.cache().file_failure(); !failure.empty()) {
      add(status, "cache-failed", Problem::WARNING,
          fmt::format("host {} cannot use its cache file", name), failure,
          "mend that, or its boots are read from the nodes after each restart");
    }
    if (const auto failure = context_.hosts.failure_of(record)) {
      add(status, "link-cut", Problem::WARNING,
          fmt::format("host {} does not take the disks that it is given", name), *failure,
          "check that managers can reach its port, and read its log");
    }
    if (Liveness::cannot_serve(context_.hosts.voice_of(record.session()))) {
      add(status, "link-cut", Problem::DEGRADED, fmt::format("host {} cannot serve", name),
          "too few nodes hear from it", "check the network between it and the nodes");
    }
  }
  if (status.hosts().empty() && context_.roster.records().revision != 0) {
    add(status, "no-host", Problem::WARNING, "the cluster has no host yet",
        "only a host serves disks", "start one with `millpond host`");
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
      add(status, "repair-stalled", Problem::WARNING, "copying between nodes makes no progress",
          peer.repair_trouble, "mend that; nodes must reach each other's pools");
    }
    status.set_cleaned_bytes(status.cleaned_bytes() + peer.cleaned_bytes);
    pb::ManagerStatus& manager = *status.add_managers();
    manager.set_address(peer.address);
    manager.set_up(peer.up);
    manager.set_away(is_machine_away(context_.roster.records().nodes, peer.address));
    if (peer.copies != 0 && status.copies() != 0 && peer.copies != status.copies()) {
      add(status, "setting-ignored", Problem::WARNING,
          fmt::format("`copies = {}` has no effect on the manager at {}", peer.copies,
                      peer.address),
          fmt::format("the cluster first started with {} copies, and keeps that", status.copies()),
          fmt::format("set `copies = {}` in its configuration, and restart it", status.copies()));
    }
    if (!peer.up && manager.away()) {
      add_away(status, Problem::WARNING, fmt::format("the manager at {} is down", peer.address));
    } else if (!peer.up) {
      add(status, "manager-down", Problem::WARNING,
          fmt::format("the manager at {} is down", peer.address), "it does not answer",
          "start it with `millpond manager`");
    }
  }
  if (!suspects.empty()) {
    add(status, "takeover-held", Problem::DEGRADED,
        fmt::format("the takeover of {} is held back", count_text(suspects.size(), "disk")),
        "hosts died soon after taking them", "read those hosts' logs; `disk attach` overrides");
  }
}

}  // namespace millpond::manager
