#include "manager/recovery/recovery.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "manager/membership/leap.h"
#include "manager/recovery/copies.h"
#include "manager/recovery/filling.h"
#include "protocol/admin/recovery.h"
#include "protocol/meta/audit.h"
#include "protocol/meta/retry.h"
#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

// Enough for an etcd that has just been started to elect a leader.
constexpr Duration kEtcdPatience = 15s;
// Enough for nodes that have just been started to open their pools, and be heard.
constexpr Duration kNodesPatience = 10s;
// The copy's new holders must register first, and a blank one writes its whole log before that.
constexpr Duration kCopyPatience = 2min;
constexpr Duration kSurveyPause = 250ms;

pb::RecoverReply report_of(Copies& copies) {
  pb::RecoverReply report;
  report.set_records(copies.entries().size());
  for (const pb::Entry& entry : copies.entries()) {
    if (entry.key().starts_with(meta::disk_names().text)) report.set_disks(report.disks() + 1);
    if (entry.key().starts_with(meta::all_snapshots().text)) {
      report.set_snapshots(report.snapshots() + 1);
    }
  }
  report.set_source(copies.source());
  const Copies::Unheard unheard = copies.unheard();
  for (const auto& [name, why] : unheard.nodes) report.add_unheard(name);
  report.set_forced(unheard.may_hide_changes);
  return report;
}

Error too_few(const Copies::Unheard& unheard) {
  std::vector<std::string> nodes;
  nodes.reserve(unheard.nodes.size());
  for (const auto& [name, why] : unheard.nodes) nodes.push_back(fmt::format("{} {}", name, why));
  return Error(Code::kBusy,
               "the metadata's last changes may be only on nodes that cannot give them: {}. Start "
               "them. If they are lost for good, --force takes the latest copy that is left",
               fmt::join(nodes, "; "));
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
  pb::Entry entry;
  entry.set_key((meta::new_audit_entries() / env.random()).text);
  entry.set_value(meta::encode_value(0, record));
  entry.set_revision(revision);
  entries.insert(std::ranges::lower_bound(entries, entry.key(), {}, &pb::Entry::key), entry);
}

}  // namespace

void Recovery::route(rpc::Router& router) {
  router.on(admin::kRecover, std::bind_front(&Recovery::recover, this));
}

Task<pb::RecoverReply> Recovery::recover(pb::RecoverRequest request) {
  const Semaphore::Permit turn = co_await running_.acquire();
  Filling filling({env_, etcd_, kEtcdPatience});
  co_await filling.look();
  if (!filling.record().done() || filling.record().command() != request.id()) {
    co_await require_need();
    co_await refill(filling, std::move(request));
  }
  pb::RecoverReply report;
  if (!report.ParseFromString(filling.record().report())) {
    throw Error(Code::kDamaged, "the record of the recovery cannot be parsed");
  }
  // Too few nodes may be left for that.
  if (!report.forced()) co_await until_copied_again();
  co_return report;
}

Task<> Recovery::require_need() {
  for (meta::Retry retry({env_, store_, kEtcdPatience}, meta::Urgency::kUrgent);;) {
    const Result<> inspected = co_await attempt(store_.inspect());
    if (inspected) {
      throw Error(Code::kExists,
                  "etcd holds metadata that is in use, and no node has shown it to be out of date. "
                  "To replace it all the same, stop every member of etcd, move their folders "
                  "aside, and start them again");
    }
    if (store_.needs_recovery()) co_return;
    co_await retry.after(inspected.error());
  }
}

// Until heartbeats have had time to arrive, it waits for every node.
Task<> Recovery::hear_enough(Copies& copies, uint32_t least_leap, bool force) {
  for (const Time deadline = env_.now() + kNodesPatience;; co_await env_.sleep(kSurveyPause)) {
    const bool is_last = env_.now() >= deadline;
    const bool has_listened = liveness_.settled();
    const Result<> found = co_await attempt(copies.survey(least_leap));
    if (!found && !is_last && found.error().code() == Code::kNotFound) continue;
    unwrap(found);
    const Copies::Unheard unheard = copies.unheard();
    if (!unheard.may_hide_changes && (has_listened || is_last || unheard.nodes.empty())) co_return;
    if (!is_last) continue;
    probe("recovery.too_few_nodes");
    if (!force) throw too_few(unheard);
    co_return;
  }
}

// Nothing is changed until a first survey has shown that the second can succeed. Nodes shut out
// the earlier leaps only once etcd is this recovery's, so never one that is in use.
Task<> Recovery::refill(Filling& filling, pb::RecoverRequest request) {
  Copies copies(network_, liveness_);
  co_await hear_enough(copies, 0, request.force());
  const uint32_t leap =
      leap_after(env_, std::max({copies.last_leap(), filling.last_leap(), store_.last_leap()}));
  co_await filling.begin(request.id(), leap);
  co_await hear_enough(copies, leap, request.force());

  const pb::RecoverReply report = report_of(copies);
  spdlog::info("recovering {} records, as of revision {}, from node {}", report.records(),
               copies.sight().revision(), report.source());
  add_audit_entry(env_, copies.entries(), request, base_of_leap(leap));
  co_await filling.finish(std::move(copies.entries()), report.forced(), report.SerializeAsString());
  probe("recovery.done");
  spdlog::info("the metadata has been recovered");
}

Task<> Recovery::until_copied_again() {
  co_await attempt(store_.inspect());
  pb::ReadRequest request;
  request.set_needs_copy(true);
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
