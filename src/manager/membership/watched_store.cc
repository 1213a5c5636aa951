#include "manager/membership/watched_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "manager/membership/leap.h"
#include "protocol/meta/catalog.h"
#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

// Long enough for etcd to elect a leader between two inspections.
constexpr Duration kOutage = 3s;
// A read can see a commit before the manager that sent it has its answer.
constexpr Duration kLedgerPause = 25ms;
constexpr Duration kLedgerPatience = 3 * kLedgerPause;

bool in_roster(std::string_view key) {
  return key == meta::cluster_key().text || key.starts_with(meta::nodes().text) ||
         key.starts_with(meta::hosts().text) || key.starts_with(meta::groups().text);
}

}  // namespace

Task<pb::ReadReply> WatchedStore::read(pb::ReadRequest request) {
  const std::optional<Revision> trusted = trusted_;
  if (!trusted) throw Error(Code::kUnavailable, "etcd: {}", last_failure_);
  if (request.revision() != 0 && request.revision() < *trusted) {
    throw Error(Code::kStale, "the metadata has gone back in time");
  }
  pb::ReadReply reply = co_await read_and_compare(std::move(request));
  if (trusted_ != trusted) throw Error(Code::kUnavailable, "the metadata has gone back in time");
  co_return reply;
}

Task<pb::CommitReply> WatchedStore::commit(pb::CommitRequest request) {
  if (!trusted_) throw Error(Code::kUnavailable, "etcd: {}", last_failure_);
  Keys keys(request.erases().begin(), request.erases().end());
  for (const pb::Entry& put : request.puts()) keys.push_back(put.key());
  const bool changes_roster = std::ranges::any_of(keys, in_roster);
  const uint64_t history = ledger_.history();
  const Result<pb::CommitReply> reply = co_await attempt(store_.commit(std::move(request)));
  if (reply) {
    highest_ = std::max(highest_, reply->revision());
    ledger_.note(history, std::move(keys), *reply);
  }
  // A failed comparison too: its sender's view of a group may be behind because ours is.
  if (changes_roster) on_roster_change(reply ? reply->revision() : 0);
  co_return unwrap(reply);
}

Task<std::optional<meta::Store::Keys>> WatchedStore::changed_keys(pb::ChangeQuery query) {
  const Duration grace = ledger_grace();
  for (Duration pause{}, waited{}; (waited += pause) <= kLedgerPatience + grace / 2;
       pause = std::max(2 * pause, kLedgerPause)) {
    co_await env_.sleep(pause);
    std::vector<pb::ChangeList> answers = co_await ask_other_ledgers(query, grace);
    answers.push_back(ledger_.answer(query));
    if (std::optional<Keys> keys = Ledger::combine(query, answers)) {
      probe("manager.ledgers_whole");
      co_return keys;
    }
  }
  probe("manager.ledgers_have_a_gap");
  co_return std::nullopt;
}

void WatchedStore::hear_of(Revision revision) {
  // Processes from before a restore would keep proving it.
  if (!cluster_.deletion_stopped()) highest_ = std::max(highest_, revision);
}

std::optional<std::string> WatchedStore::outage() const {
  if (trusted_ && last_read_ >= env_.now() - kOutage) return std::nullopt;
  return last_failure_;
}

Task<pb::ReadReply> WatchedStore::read_and_compare(pb::ReadRequest request) {
  const Revision floor = request.revision() == 0 ? highest_ : 0;
  pb::ReadReply reply = co_await store_.read(std::move(request));
  last_read_ = env_.now();
  if (reply.revision() < floor) {
    if ((co_await store_.commit({})).revision() >= floor) {
      probe("manager.stale_read");
      throw Error(Code::kUnavailable, "etcd answered from an old revision");
    }
    suspect("its revision has fallen");
    highest_ = 0;
  }
  if (reply.went_back() && !std::exchange(store_noticed_, true)) suspect("its client says so");
  if (cluster_.id() != 0 && reply.store_id() != cluster_.store_id()) suspect("it has a new id");
  highest_ = std::max(highest_, reply.revision());
  co_return reply;
}

void WatchedStore::suspect(std::string_view evidence) {
  trusted_.reset();
  ledger_.set_history(0);
  mirror_.clear();
  if (std::exchange(went_back_, true)) return;
  probe("manager.metadata_went_back");
  spdlog::error("etcd has gone back in time ({}): stopping all deletion", evidence);
}

Task<> WatchedStore::inspect() {
  const Result<> result = co_await attempt(settle_cluster());
  const std::string earlier =
      std::exchange(last_failure_, result ? "it is slow to answer" : result.error().what());
  // The store's client says when it cannot reach etcd.
  if (!result && result.error().code() != Code::kUnavailable && last_failure_ != earlier) {
    spdlog::error("the cluster's record cannot be used: {}", last_failure_);
  }
  unwrap(result);
}

Task<> WatchedStore::settle_cluster() {
  for (;;) {
    pb::ReadRequest request;
    request.set_urgent(true);
    request.add_ranges()->set_begin(meta::cluster_key().text);
    const pb::ReadReply reply = co_await read_and_compare(request);
    pb::Cluster cluster;
    Revision revision = 0;
    for (const pb::Entry& entry : reply.results(0).entries()) {
      meta::decode_value(entry, cluster);
      revision = entry.revision();
    }
    const bool same_store = cluster.store_id() == reply.store_id();
    if (revision == 0 && cluster_.id() != 0) suspect("it is empty");
    if (revision != 0 && !same_store) suspect("it was restored from a backup");
    if (revision != 0 && same_store && (cluster.deletion_stopped() || !went_back_)) {
      if (!trusted_) trusted_ = cluster.deletion_stopped() ? revision : 0;
      if (cluster.deletion_stopped() != cluster_.deletion_stopped()) mirror_.clear();
      ledger_.set_history(meta::history_of(reply.results(0).entries(0)));
      went_back_ = false;
      cluster_ = std::move(cluster);
      co_return;
    }

    const meta::Client direct{env_, store_, 0s};
    if (revision == 0) {
      cluster.set_id(meta::new_id(env_));
      cluster.set_copies(copies_);
    }
    // The flag goes last, so it also says that the counters have leapt.
    cluster.set_deletion_stopped(went_back_);
    cluster.set_store_id(reply.store_id());
    if (went_back_) co_await leap_counters({env_, store_});
    meta::Transaction transaction(direct, meta::Urgency::kUrgent);
    transaction.expect(meta::cluster_key(), revision);
    transaction.put(meta::cluster_key(), cluster);
    on_roster_change((co_await transaction.commit()).value_or(0));
  }
}

}  // namespace millpond::manager
