#include "manager/recovery/recovery.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "manager/recovery/copies.h"
#include "manager/recovery/filling.h"
#include "manager/store/leap.h"
#include "manager/store/voters.h"
#include "protocol/cluster/history.h"
#include "protocol/meta/audit.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/retry.h"
#include "runtime/base/outcome.h"
#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

// Enough for an etcd that has just been started to elect a leader.
constexpr Duration kEtcdPatience = 15s;
// Members give up no data while they have a quorum, so this need only outlast an election.
constexpr Duration kFirstPatience = 5s;
// Those that were running must be started again.
constexpr Duration kMembersPatience = 30s;
constexpr Duration kOfferLife = 10min;
// Enough for nodes that have just been started to open their pools, and be heard.
constexpr Duration kNodesPatience = 10s;
// The copy's new holders must register first, and a blank one writes its whole log before that.
constexpr Duration kCopyPatience = 2min;
constexpr Duration kSurveyPause = 250ms;
constexpr size_t kWithdrawalsKept = 64;

pb::RecoverReply report_of(const Entries& entries, const Copies::Unheard& unheard) {
  pb::RecoverReply report;
  report.set_records(entries.size());
  for (const pb::Entry& entry : entries) {
    if (entry.key().starts_with(meta::disk_names().text)) report.set_disks(report.disks() + 1);
    if (entry.key().starts_with(meta::all_snapshots().text)) {
      report.set_snapshots(report.snapshots() + 1);
    }
  }
  for (const auto& [name, why] : unheard.nodes) report.add_unheard(name);
  report.set_forced(unheard.may_hide_changes);
  return report;
}

// A majority may form the new etcd before another member has made up its mind. That one stops only
// while it is still asked to, and would otherwise run on in the old etcd for good.
Task<> until_none_is_left_behind(Env& env, meta::Store& etcd) {
  std::set<std::string> settled;
  for (const Time deadline = env.now() + kMembersPatience;; co_await env.sleep(kSurveyPause)) {
    const std::vector<meta::Store::Member> members = co_await etcd.members();
    bool is_any_behind = false;
    for (const meta::Store::Member& member : members) {
      if (settled.contains(member.address)) continue;
      if (member.up || !co_await attempt(with_timeout(env, 1s, env.connect(member.address)))) {
        settled.insert(member.address);
        continue;
      }
      is_any_behind = true;
      if (env.now() >= deadline)
        spdlog::warn("restart etcd at {}, to have it join", member.address);
    }
    if (!is_any_behind || env.now() >= deadline) co_return;
  }
}

// A copy yields only to force, and only if it may lack changes itself: because the backup is later
// and nodes are missing, or because it comes of a forced recovery that has not been accepted.
void require_no_better_copy(Copies& copies, const Contents& backup, bool force) {
  if (copies.are_strangers_to(backup.cluster.id())) {
    throw Error(Code::kInvalid, "the backup is of another cluster than the nodes");
  }
  if (!copies.has_found()) return;
  const Contents& copy = copies.found();
  const bool is_behind = !meta::is_as_late(copy.standing.sight(), backup.standing.sight()) &&
                         copies.unheard(copy).may_hide_changes;
  const bool may_yield = is_behind || copy.cluster.deletion_stopped();
  if (may_yield && force) return;
  probe("recovery.backup_outranked");
  throw Error(Code::kExists, "node {} has a copy of the metadata, so leave out --from{}",
              copies.source(),
              may_yield ? ". That copy may lack changes too: --force takes the backup all the same"
                        : ": the backup would lose what has changed since");
}

Error too_few(const Copies::Unheard& unheard) {
  std::vector<std::string> nodes;
  nodes.reserve(unheard.nodes.size());
  for (const auto& [name, why] : unheard.nodes) nodes.push_back(fmt::format("{} {}", name, why));
  if (!unheard.witness.empty()) {
    nodes.push_back(fmt::format(
        "those that took over the copy from {}, which has seen later changes", unheard.witness));
  } else if (!unheard.manager.empty()) {
    nodes.push_back(fmt::format(
        "those on which the manager at {} has seen later changes than the best copy has",
        unheard.manager));
  }
  return Error(Code::kBusy,
               "the metadata's last changes may be only on nodes that cannot give them: {}. Start "
               "them. If they are lost for good, --force goes on without them",
               fmt::join(nodes, "; "));
}

Error has_later_copy(const Copies& copies) {
  return Error(Code::kExists,
               "node {} has a later copy than the forced recovery took. --force takes it, and "
               "loses what has changed since that recovery. To keep that instead, stop the node",
               copies.source());
}

// Unless there is one with that key.
void add_entry(Entries& entries, std::string key, std::string value, Revision revision) {
  const auto at = std::ranges::lower_bound(entries, key, {}, &pb::Entry::key);
  if (at != entries.end() && at->key() == key) return;
  pb::Entry& entry = *entries.emplace(at);
  entry.set_key(std::move(key));
  entry.set_value(std::move(value));
  entry.set_revision(revision);
}

void add_audit_entry(Env& env, Entries& entries, const pb::RecoverRequest& request,
                     Revision revision) {
  pb::AuditEntry record;
  record.set_time(env.unix_seconds());
  record.set_actor(request.actor());
  record.set_source(request.source());
  record.set_command(request.id());
  record.set_operation("metadata recover");
  record.add_subjects()->set_name(meta::cluster_key().text);
  if (request.force()) record.set_details("force: true");
  add_entry(entries, (meta::new_audit_entries() / env.random()).text, meta::encode_value(0, record),
            revision);
}

}  // namespace

struct Recovery::Run {
  // What is being recovered, as of the last survey.
  Contents& contents() { return backup ? *backup : copies.found(); }

  pb::RecoverRequest request;
  std::optional<Contents> backup;
  Copies copies;
  Filling filling;
  Time forced_at;  // from when --force waits for no node
  bool has_changed_etcd = false;
  std::optional<std::string> report{};  // once only the last commit is left
};

void Recovery::route(rpc::Router& router) {
  router.on(admin::kRecover, std::bind_front(&Recovery::recover, this));
  router.on(admin::kWithdrawRecovery, std::bind_front(&Recovery::withdraw, this));
  router.on(admin::kOfferBackup, std::bind_front(&Recovery::take_offer, this));
  router.on(admin::kFreshStart, std::bind_front(&Recovery::tell_member, this));
  router.on(cluster::kShowMemo, std::bind_front(&Recovery::show_memo, this));
}

Task<pb::Memo> Recovery::show_memo(pb::Memo /*question*/) { co_return memo_.memo(); }

Task<pb::AdminDone> Recovery::take_offer(pb::BackupRecords records) {
  if (records.first() == 0) {
    offer_ = std::move(records);
    forgetting_.cancel();
    forgetting_.spawn(forget_offer_later());
  } else if (records.command() == offer_.command() &&
             std::cmp_equal(records.first(), offer_.entries_size())) {
    offer_.mutable_entries()->MergeFrom(records.entries());
  } else {
    throw Error(Code::kBusy, "another backup is being offered");
  }
  co_return {};
}

Task<> Recovery::forget_offer_later() {
  co_await env_.sleep(kOfferLife);
  offer_ = pb::BackupRecords();
}

Task<pb::FreshStart> Recovery::tell_member(pb::FreshStart /*question*/) { co_return fresh_start_; }

Recovery::Run Recovery::begin(pb::RecoverRequest request) const {
  std::optional<Contents> backup;
  if (request.backup_records() != 0) {
    if (offer_.command() != request.id() ||
        std::cmp_not_equal(offer_.entries_size(), request.backup_records())) {
      throw Error(Code::kBusy, "the backup has not reached this manager: run the command again");
    }
    try {
      backup = Contents::of_backup({offer_.entries().begin(), offer_.entries().end()},
                                   offer_.revision());
    } catch (const Error& error) {
      throw Error(Code::kInvalid, "the backup cannot be used: {}", error.what());
    }
  }
  Copies copies(network_, liveness_, {address_, &memo_.memo(), managers_},
                backup ? backup->nodes : std::vector<pb::Node>());
  return {std::move(request), std::move(backup), std::move(copies),
          Filling({env_, etcd_, kEtcdPatience}), env_.now() + kNodesPatience};
}

Task<pb::AdminDone> Recovery::withdraw(pb::RecoveryWithdrawal withdrawal) {
  withdrawn_.push_back(withdrawal.command());
  if (withdrawn_.size() > kWithdrawalsKept) withdrawn_.pop_front();
  has_withdrawn_.notify_all();
  co_await running_.acquire();
  co_return {};
}

Task<> Recovery::until_withdrawn(const Run& run) {
  while (std::ranges::count(withdrawn_, run.request.id()) == 0) co_await has_withdrawn_.wait();
  probe("recovery.withdrawn");
  throw Error(Code::kBusy, "the recovery has been interrupted");
}

Task<> Recovery::until_abandoned(const Run& run) {
  co_await requesters_.until_gone(run.request.id());
  probe("recovery.abandoned");
  throw Error(Code::kFenced, "the command was paused for too long; try again");
}

Task<> Recovery::while_wanted(const Run& run, Task<> work) {
  const Promise<> ended;
  TaskGroup rivals(env_);
  rivals.spawn(relay(until_withdrawn(run), ended));
  if (run.request.is_watched()) rivals.spawn(relay(until_abandoned(run), ended));
  rivals.spawn(relay(std::move(work), ended));
  co_await ended.get();
}

Task<> Recovery::confirm(const Run& run) {
  return requesters_.confirm(run.request.is_watched() ? run.request.id() : 0);
}

Task<pb::RecoverReply> Recovery::recover(pb::RecoverRequest request) {
  const Semaphore::Permit turn = co_await running_.acquire();
  const absl::Cleanup end_fresh_start = [this] { fresh_start_.Clear(); };
  Run run = begin(std::move(request));
  pb::RecoverReply report;
  try {
    co_await while_wanted(run, prepare(run));
    // This is not cancelled, so that it cannot take effect after a withdrawal has been answered.
    if (run.report) {
      co_await run.filling.finish(*run.report);
      co_await memo_.note_seen(run.contents().cluster, run.filling.record().leap());
      probe("recovery.done");
      spdlog::info("the metadata has been recovered");
    }
    if (!report.ParseFromString(run.filling.record().report())) {
      throw Error(Code::kDamaged, "the record of the recovery cannot be parsed");
    }
    if (fresh_start_.id() != 0) co_await while_wanted(run, until_none_is_left_behind(env_, etcd_));
    // After force, too few nodes may be left for a copy.
    co_await while_wanted(run, until_served(/*needs_copy=*/!report.forced()));
  } catch (const Error& error) {
    throw run.has_changed_etcd ? left_open(error) : error;
  }
  co_return report;
}

Task<> Recovery::prepare(Run& run) {
  if (Filling trial({env_, etcd_, kFirstPatience}); !co_await attempt(trial.look())) {
    co_await start_etcd_afresh(run);
  }
  co_await run.filling.look();
  if (run.filling.record().done() && run.filling.record().command() == run.request.id()) co_return;
  co_await require_need(run);
  co_await refill(run);
  co_await confirm(run);
}

// No member sets its data aside before there is something to take its place.
Task<> Recovery::start_etcd_afresh(Run& run) {
  co_await hear_enough(run, 0);
  co_await confirm(run);
  spdlog::warn("etcd cannot be used, so its members are asked to start empty");
  probe("recovery.fresh_start");
  store_.expect_cluster();
  fresh_start_.set_id(meta::new_id(env_));
  Filling trial({env_, etcd_, kMembersPatience});
  const Result<> answered = co_await attempt(trial.look());
  run.has_changed_etcd = answered.has_value();
  if (answered) co_return;
  throw Error(Code::kBusy,
              "etcd still cannot be used ({}). Start most of its members, see that they and this "
              "manager reach each other, and run this again",
              answered.error().what());
}

Task<> Recovery::require_need(Run& run) {
  for (meta::Retry retry({env_, store_, kEtcdPatience}, meta::Urgency::kUrgent);;) {
    const Result<> inspected = co_await attempt(store_.inspect());
    if (inspected) {
      if (!run.backup && co_await finds_later_copy(run)) co_return;
      throw Error(Code::kExists,
                  "etcd holds metadata that is in use, and no node has shown it to be out of date. "
                  "To replace it all the same, stop every member of etcd, move their folders "
                  "aside, start them, and run this again");
    }
    if (store_.needs_recovery()) co_return;
    co_await retry.after(inspected.error());
  }
}

// Than the store that is in use, if that comes of a forced recovery.
Task<bool> Recovery::finds_later_copy(Run& run) {
  meta::Reader reader({env_, store_, kEtcdPatience}, meta::Urgency::kUrgent);
  const auto cluster = co_await reader.get(meta::cluster_key());
  if (!cluster || !spares_copies(cluster->record)) co_return false;
  co_await run.copies.survey(0);
  co_return run.copies.has_gone_forward();
}

// Until heartbeats have had time to arrive, it waits for every node.
Task<> Recovery::hear_enough(Run& run, uint32_t least_leap) {
  const bool force = run.request.force();
  const Time deadline = force ? run.forced_at : env_.now() + kNodesPatience;
  for (;; co_await env_.sleep(kSurveyPause)) {
    const bool is_last = env_.now() >= deadline;
    const bool has_listened = liveness_.settled() || is_last;
    co_await run.copies.survey(least_leap);
    if (run.backup) require_no_better_copy(run.copies, *run.backup, force);
    if (!run.backup && !run.copies.has_found() && !is_last) continue;
    if (!run.backup && run.copies.has_gone_forward() && !force) throw has_later_copy(run.copies);
    const Copies::Unheard unheard = run.copies.unheard(run.contents());
    if (!unheard.may_hide_changes && (has_listened || unheard.nodes.empty())) co_return;
    if (!is_last && (unheard.has_silent || !has_listened)) continue;
    probe("recovery.too_few_nodes");
    if (!force) throw too_few(unheard);
    co_return;
  }
}

// Nothing is changed until a first survey has shown that the second can succeed. Nodes shut out
// the earlier leaps only once etcd is this recovery's, so never one that is in use.
Task<> Recovery::refill(Run& run) {
  co_await hear_enough(run, 0);
  const uint32_t leap = leap_after(
      env_,
      std::max({run.copies.last_leap(), run.filling.last_leap(), store_.last_leap(),
                run.contents().standing.sight().leap(), last_leap_in(run.contents().entries)}),
      run.copies.unheard(run.contents()).may_hide_changes);
  co_await confirm(run);
  co_await run.filling.begin(run.request.id(), leap);
  run.has_changed_etcd = true;
  co_await hear_enough(run, leap);

  Contents& contents = run.contents();
  pb::RecoverReply report = report_of(contents.entries, run.copies.unheard(contents));
  // Terms of the leap that is given up have been in use.
  if (run.backup || run.copies.has_gone_forward()) report.set_forced(true);
  if (!run.backup) {
    report.set_source(run.copies.source());
    // The first copy is made before the record of it, without which managers would await notes.
    add_entry(contents.entries, cluster::history_key().text, meta::encode_value(0, pb::Ticket()),
              meta::base_of_leap(leap));
  }
  spdlog::info("recovering {} records, as of revision {}, from {}", report.records(),
               contents.standing.revision, run.backup ? "a backup" : "node " + report.source());
  // What a forced recovery has ended stays so, though no copy of it was made.
  for (const uint64_t forced : run.copies.forced_recoveries(contents.cluster.id()))
    contents.note_forced(forced);
  if (report.forced()) {
    contents.end_access(leap, env_.random());
    contents.pass_over(run.copies.passed_over_by(contents, leap));
  }
  add_audit_entry(env_, contents.entries, run.request, meta::base_of_leap(leap));
  co_await run.filling.fill(std::move(contents.entries), report.forced());
  run.report = report.SerializeAsString();
}

Task<> Recovery::until_served(bool needs_copy) {
  co_await attempt(store_.inspect());
  pb::ReadRequest request;
  request.set_needs_copy(needs_copy);
  request.add_ranges()->set_begin(meta::cluster_key().text);
  for (const Time deadline = env_.now() + kCopyPatience;; co_await env_.sleep(kSurveyPause)) {
    const Result<pb::ReadReply> served = co_await attempt(store_.read(request));
    if (served) co_return;
    if (env_.now() < deadline && !store_.needs_recovery()) continue;
    throw Error(Code::kBusy, "etcd has been filled, but is not served ({}); see `millpond status`",
                served.error().what());
  }
}

}  // namespace millpond::manager
