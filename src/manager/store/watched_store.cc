#include "manager/store/watched_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "manager/store/leap.h"
#include "manager/store/rebased_store.h"
#include "protocol/cluster/history.h"
#include "protocol/cluster/level.h"
#include "protocol/images/images.h"
#include "protocol/meta/catalog.h"
#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

// Long enough for etcd to elect a leader between two inspections.
constexpr Duration kOutage = 3s;
// A little longer than inspections are apart.
constexpr Duration kLately = 1200ms;

// Some heartbeats.
constexpr Duration kPoolRemembered = 3s;

constexpr std::string_view kWentBack =
    "it has gone back in time, so disks would lack their last writes";

constexpr std::string_view kUnconfirmed =
    "too few nodes have confirmed that it has the latest metadata; see `millpond status`";

bool in_roster(std::string_view key) {
  return key == meta::cluster_key().text || key == meta::assignment_key().text ||
         key.starts_with(meta::nodes().text) || key.starts_with(meta::hosts().text) ||
         key.starts_with(meta::groups().text);
}

// These say who holds the copy and whether etcd continues it, and so cannot wait for it.
bool reads_only_roster(const pb::ReadRequest& request) {
  return std::ranges::all_of(request.ranges(), [](const pb::KeyRange& range) {
    return in_roster(range.begin()) || range.begin() == meta::lineage_key().text;
  });
}

bool reads_single_keys(const pb::ReadRequest& request) {
  return std::ranges::all_of(request.ranges(),
                             [](const pb::KeyRange& range) { return range.end().empty(); });
}

// The one key whose latest state it reads at leisure, or an empty one.
std::string_view polled_key(const pb::ReadRequest& request) {
  const bool polls = request.can_wait() && request.revision() == 0 && request.ranges_size() == 1 &&
                     reads_single_keys(request);
  return polls ? request.ranges(0).begin() : std::string_view();
}

// The earliest revision that is known to give the same answer to a read of single keys.
Revision last_change_in(const pb::ReadReply& reply) {
  Revision last = 0;
  for (const pb::RangeResult& result : reply.results()) {
    if (result.entries().empty()) return reply.revision();
    last = std::max(last, result.entries(0).revision());
  }
  return last;
}

bool has_stamp(const pb::ReadReply& reply, uint64_t stamp) {
  const auto& entries = reply.results(0).entries();
  return !entries.empty() && meta::commit_of(entries[0]) == stamp;
}

bool are_alike(const pb::ReadReply& a, const pb::ReadReply& b) {
  const auto contents = [](const pb::Entry& entry) {
    return std::pair<Revision, std::string_view>(entry.revision(), entry.value());
  };
  return std::ranges::equal(a.results(), b.results(), [&](const auto& one, const auto& other) {
    return std::ranges::equal(one.entries(), other.entries(), {}, contents, contents);
  });
}

bool finds_nothing(const pb::ReadReply& reply) {
  return std::ranges::all_of(reply.results(),
                             [](const pb::RangeResult& each) { return each.entries().empty(); });
}

// What tells a commit from any other: its first put, which has its id, or else all that it erases.
pb::ReadRequest traces_of(const pb::CommitRequest& commit) {
  pb::ReadRequest traces;
  traces.set_urgent(true);
  if (!commit.puts().empty()) {
    traces.add_ranges()->set_begin(commit.puts(0).key());
  } else {
    for (const std::string& key : commit.erases()) traces.add_ranges()->set_begin(key);
  }
  return traces;
}

}  // namespace

void WatchedStore::check_may_serve(uint64_t cluster) const {
  if (!trusted_) throw Error(Code::kUnavailable, "etcd: {}", last_failure_);
  if (is_foreign(cluster)) throw Error(Code::kUnavailable, "etcd holds another cluster's metadata");
}

Task<pb::ReadReply> WatchedStore::read(pb::ReadRequest request) {
  probe("metadata.read");
  // A manager that is starting can soon answer. One who is refused comes back only after a pause.
  if (cluster_.id() == 0 && last_read_ >= env_.now() - kOutage) co_await inspecting_.acquire();
  check_may_serve(request.cluster());
  const std::optional<Revision> trusted = trusted_;
  if (request.revision() != 0 && request.revision() < trusted) {
    throw Error(Code::kStale, "the metadata has gone back in time");
  }
  const bool needs_copy = request.needs_copy();
  const bool waits = await_copy && (needs_copy || !reads_only_roster(request));
  const bool are_single = reads_single_keys(request);
  pb::Sight sight;
  sight.set_leap(leap());
  const Revision copied = copied_;
  // Listings come from the memory that feeds the copy.
  std::optional<pb::ReadRequest> again =
      waits && are_single ? std::optional(request) : std::nullopt;
  pb::ReadReply reply = co_await read_through_follower(std::move(request));
  sight.set_revision(are_single ? last_change_in(reply) : reply.revision());
  const bool has_copy = waits && trusted_ == trusted && co_await await_copy(sight, needs_copy);
  if (has_copy && again && sight.revision() > copied) {
    co_await require_copied(std::move(*again), sight.revision(),
                            [&](const pb::ReadReply& other) { return are_alike(reply, other); });
  }
  if (trusted_ != trusted) throw Error(Code::kUnavailable, "the metadata has gone back in time");
  co_return reply;
}

Task<pb::CommitReply> WatchedStore::commit(pb::CommitRequest request) {
  check_may_serve(request.cluster());
  Keys keys(request.erases().begin(), request.erases().end());
  for (const pb::Entry& put : request.puts()) keys.push_back(put.key());
  // Only a node that refutes it sends this.
  const bool refutes = std::ranges::count(keys, meta::lineage_key().text) != 0;
  const bool changes_roster = std::ranges::any_of(keys, in_roster);
  // A ticket that is lost only fails the commit that expects it.
  const bool changes = !std::ranges::all_of(
      keys, [](std::string_view key) { return key.starts_with(meta::tickets().text); });
  const bool waits = await_copy && (changes || !request.compares().empty());
  const bool needs_copy = request.needs_copy();
  pb::Sight sight;
  sight.set_leap(leap());
  const uint64_t stamp = request.puts().empty() ? 0 : meta::commit_of(request.puts(0));
  const bool only_erases = request.puts().empty() && !request.erases().empty();
  pb::ReadRequest traces = traces_of(request);
  const Revision floor = highest_;
  const Revision copied = copied_;
  const Result<pb::CommitReply> reply = co_await attempt(store_.commit(std::move(request)));
  // Commits can bring an old store up to the revision that it had, before any read sees it.
  if (reply && reply->revision() - (reply->makers() != 0 ? 1 : 0) < floor) {
    suspect("it has used a revision twice", sight.leap());
    throw Error(Code::kUnavailable, "the metadata has gone back in time");
  }
  if (reply && reply->applied() && refutes) distrust();
  if (reply) highest_ = std::max(highest_, reply->revision());
  // A failed comparison too: its sender's view of a group may be behind because ours is.
  if (changes_roster) on_roster_change(reply ? reply->revision() : 0);
  // Here too a failed comparison counts: it may have failed on an earlier copy of the commit.
  if (reply && !refutes) {
    sight.set_revision(reply->revision());
    traces.set_revision(reply->revision());
    // A repeat need wait only for the copy of it that was applied. Slow nodes always lag.
    bool is_applied = reply->applied();
    if (waits && !is_applied && stamp != 0) {
      const Result<pb::ReadReply> found = co_await attempt(read_through_follower(traces));
      is_applied = found && has_stamp(*found, stamp);
      if (is_applied) sight.set_revision(found->results(0).entries(0).revision());
    }
    // etcd may have forgotten the revision of a repeat's first copy, which had counted already.
    const bool was_copied = !reply->applied() && sight.revision() <= copied;
    const bool has_copy = waits && co_await await_copy(sight, needs_copy);
    if (has_copy && is_applied && (stamp != 0 || only_erases) && !was_copied) {
      co_await require_copied(std::move(traces), sight.revision(), [=](const pb::ReadReply& found) {
        return only_erases ? finds_nothing(found) : has_stamp(found, stamp);
      });
    }
    if (changes && !has_copy) co_await have_nodes_remember(std::move(sight));
  }
  co_return unwrap(reply);
}

// If etcd was put back during the wait, the nodes may have copied another commit with that
// revision.
Task<> WatchedStore::require_copied(pb::ReadRequest request, Revision revision,
                                    std::function<bool(const pb::ReadReply&)> is_same) {
  request.set_revision(revision);
  const Result<pb::ReadReply> copied = co_await attempt(read_through_follower(std::move(request)));
  if (!copied) throw Error(Code::kUnavailable, "etcd: {}", copied.error().what());
  if (is_same(*copied)) co_return;
  probe("manager.commit_was_replaced");
  throw Error(Code::kUnavailable, "the metadata has gone back in time");
}

// What a process saw before the last leap would keep proving what has been dealt with.
void WatchedStore::hear_of(uint64_t cluster, uint32_t leap, Revision revision) {
  if (std::pair(leap, revision) > std::pair(heard_.leap(), heard_.revision())) {
    heard_.set_cluster(cluster);
    heard_.set_leap(leap);
    heard_.set_revision(revision);
  }
  if (trusted_ && leap == seen_.leap()) highest_ = std::max(highest_, revision);
}

void WatchedStore::remember(uint64_t cluster, uint32_t leap, Revision revision) {
  remembered_.set_cluster(cluster);
  remembered_.set_leap(leap);
  remembered_.set_revision(revision);
}

std::optional<pb::Sight> WatchedStore::sight() const {
  return trusted_ ? std::optional(seen_) : std::nullopt;
}

Revision WatchedStore::lately() const {
  return follower_.has_records() && inspected_ >= env_.now() - kLately ? highest_ : 0;
}

std::optional<std::string> WatchedStore::outage() const {
  if (trusted_ && last_read_ >= env_.now() - kOutage) return std::nullopt;
  return last_failure_;
}

// Only etcd knows of every commit that has been answered, so it says which revision is the latest.
// That costs it as much as a read of single keys.
Task<pb::ReadReply> WatchedStore::read_through_follower(pb::ReadRequest request) {
  // A drive of 0.8.4 could not make a look that is awaited meanwhile.
  if (polled_key(request) == meta::lineage_key().text && cluster_.level() >= cluster::kTenantsLevel)
    co_return co_await next_lineage_.get(env_.now() + kOutage);
  const Revision asked_for = request.revision();
  // A boot's report follows. If that fails on a later record, the next read sees it.
  if (polled_key(request).starts_with(images::records().text)) request.set_revision(lately());
  if (request.revision() == 0 && follower_.has_records() && !reads_single_keys(request)) {
    pb::ReadRequest nothing;
    nothing.set_urgent(request.urgent());
    nothing.set_can_wait(request.can_wait());
    request.set_revision((co_await read_and_compare(std::move(nothing))).revision());
  }
  std::optional<pb::ReadReply> reply;
  if (request.revision() != 0 && request.revision() <= highest_)
    reply = co_await follower_.read(request);
  // The revision that etcd has just named may be compacted by now.
  request.set_revision(asked_for);
  if (!reply) co_return co_await read_and_compare(std::move(request));
  probe("manager.read_from_memory");
  reply->set_store_id(cluster_.store_id());
  reply->set_went_back(store_noticed_);
  // Heartbeats must not wait for a whole listing.
  if (std::ranges::any_of(reply->results(), &pb::RangeResult::more)) co_await env_.sleep(0ns);
  co_return std::move(*reply);
}

Task<pb::ReadReply> WatchedStore::read_and_compare(pb::ReadRequest request) {
  const Revision floor = request.revision() == 0 ? highest_ : 0;
  const uint32_t leap_then = leap();
  pb::ReadReply reply = co_await store_.read(std::move(request));
  last_read_ = env_.now();
  if (reply.revision() < floor) {
    if ((co_await store_.commit({})).revision() >= floor) {
      probe("manager.stale_read");
      throw Error(Code::kUnavailable, "etcd answered from an old revision");
    }
    suspect("its revision has fallen", leap_then);
    highest_ = 0;
  }
  if (reply.went_back() && !std::exchange(store_noticed_, true)) {
    suspect("its client says so", leap_then);
  }
  if (cluster_.id() != 0 && reply.store_id() != cluster_.store_id()) {
    suspect("it has a new id", leap_then);
  }
  highest_ = std::max(highest_, reply.revision());
  co_return reply;
}

void WatchedStore::distrust() {
  trusted_.reset();
  follower_.stop();
}

void WatchedStore::suspect(std::string_view evidence, uint32_t leap) {
  distrust();
  if (std::exchange(to_pass_, std::max(to_pass_.value_or(0), leap))) return;
  probe("manager.metadata_went_back");
  spdlog::error("etcd has gone back in time ({})", evidence);
}

void WatchedStore::await_recovery(std::string_view why) {
  distrust();
  throw Error(Code::kNotFound, "{}: see `millpond metadata recover`", why);
}

Task<> WatchedStore::inspect() {
  const Semaphore::Permit turn = co_await inspecting_.acquire();
  const Result<> result = co_await attempt(settle_cluster());
  needs_recovery_ = !result && result.error().code() == Code::kNotFound;
  const std::string earlier =
      std::exchange(last_failure_, result ? "it is slow to answer" : result.error().what());
  if (last_failure_ != kUnconfirmed) unheard_.clear();
  // The store's client says when it cannot reach etcd.
  if (!result && result.error().code() != Code::kUnavailable && last_failure_ != earlier) {
    spdlog::error("the cluster's record cannot be used: {}", last_failure_);
  }
  unwrap(result);
}

Task<WatchedStore::Found> WatchedStore::find() {
  pb::ReadRequest request;
  request.set_urgent(true);
  request.add_ranges()->set_begin(meta::cluster_key().text);
  request.add_ranges()->set_begin(meta::lineage_key().text);
  request.add_ranges()->set_begin(recovery_key().text);
  const Promise<pb::ReadReply> polled = std::exchange(next_lineage_, {});
  const Result<pb::ReadReply> answer = co_await attempt(read_and_compare(request));
  if (!answer) polled.fail(answer.error());
  const pb::ReadReply reply = unwrap(answer);
  pb::ReadReply lineage = reply;
  lineage.clear_results();
  *lineage.add_results() = reply.results(1);
  polled.set(std::move(lineage));
  Found found;
  found.store_id = reply.store_id();
  found.revision = reply.revision();
  for (const pb::Entry& entry : reply.results(0).entries()) {
    found.cluster = meta::Reader::decode<pb::Cluster>(entry);
  }
  for (const pb::Entry& entry : reply.results(1).entries()) {
    found.lineage = meta::Reader::decode<pb::Lineage>(entry);
  }
  for (const pb::Entry& entry : reply.results(2).entries()) {
    pb::Recovery recovery;
    meta::decode_value(entry, recovery);
    found.is_being_filled = !recovery.done();
  }
  co_return found;
}

Task<bool> WatchedStore::has_displaced_a_cluster(const Found& found) {
  std::erase_if(pools_heard_,
                [this](const auto& each) { return each.second < env_.now() - kPoolRemembered; });
  if (pools_heard_.size() == pools_heard_.count(found.cluster.record.id())) co_return false;
  meta::Reader reader({env_, store_, 0s}, meta::Urgency::kUrgent);
  const bool has_node = !(co_await reader.list(meta::nodes())).empty();
  co_return !has_node;
}

// `sights` are from before `found` was read.
Task<> WatchedStore::weigh(const Found& found, std::vector<pb::Sight> sights) {
  const pb::Lineage& lineage = found.lineage.record;
  if (lineage.has_refuted()) {
    suspect("a node has seen a later state", std::max(lineage.leap(), lineage.refuted()));
  }
  for (const pb::Sight& sight : sights) {
    if (sight.cluster() != 0 && sight.cluster() != found.cluster.record.id()) continue;
    if (to_pass_ >= sight.leap() || !found.contradicts(sight)) {
      continue;
    }
    // The read may have been a stale one.
    meta::Reader reader = meta::Reader::certain({env_, store_, 0s}, meta::Urgency::kUrgent);
    if (!(co_await meta::read_standing(reader)).contradicts(sight)) {
      throw Error(Code::kUnavailable, "etcd answered from an old revision");
    }
    suspect("a process has seen a later state", sight.leap());
  }
}

Task<> WatchedStore::tell_other_managers(const Found& found) {
  meta::Transaction transaction({env_, store_, 0s}, meta::Urgency::kUrgent);
  transaction.expect(meta::lineage_key(), found.lineage.revision);
  transaction.put(meta::lineage_key(), meta::with_refutation(found.lineage, *to_pass_));
  co_await transaction.commit();
}

// Nodes that have run on would refute it by themselves, but only after it had served for a moment.
Task<bool> WatchedStore::is_refuted_by_nodes(const Found& found) {
  const meta::Client meta{env_, store_, 0s};
  meta::Reader reader(meta, meta::Urgency::kUrgent);
  std::vector<pb::Node> nodes;
  for (auto& node : co_await reader.list(meta::nodes())) nodes.push_back(std::move(node.record));
  const auto groups = co_await reader.list(meta::groups());
  const Sights sights = co_await ask_what_nodes_remember(nodes);
  for (const auto& [node, sight] : sights) {
    if (!found.contradicts(sight)) continue;
    if (co_await meta::refute(meta, sight)) co_return true;
  }
  if (has_leapt_ || another_manager_serves()) co_return false;
  std::erase_if(nodes, [this](const pb::Node& node) { return excused_.contains(node.name()); });
  const bool by_notes = !co_await reader.get(cluster::history_key());
  unheard_ = unheard_nodes(found.cluster.record, nodes, groups, sights, by_notes);
  if (unheard_.empty()) co_return false;
  probe("manager.waited_for_nodes");
  throw Error(Code::kUnavailable, "{}", kUnconfirmed);
}

// Also ends a leap, so the cluster's flag says that the counters have leapt.
Task<> WatchedStore::record_start(Found found) {
  const bool leapt = found.lineage.record.leaping();
  pb::Cluster& cluster = found.cluster.record;
  meta::Transaction transaction({env_, store_, 0s}, meta::Urgency::kUrgent);
  transaction.expect(meta::cluster_key(), found.cluster.revision);
  transaction.expect(meta::lineage_key(), found.lineage.revision);
  if (found.cluster.revision == 0) {
    cluster.set_id(meta::new_id(env_));
    cluster.set_copies(copies_);
    // A new cluster has no older programs to wait for.
    cluster.set_level(cluster::kOwnLevel);
  }
  if (found.cluster.revision == 0 || leapt) {
    cluster.set_deletion_stopped(leapt);
    cluster.set_store_id(found.store_id);
    transaction.put(meta::cluster_key(), cluster);
  }
  pb::Lineage lineage = meta::with_start(std::move(found.lineage), meta::new_id(env_));
  lineage.set_cluster(cluster.id());
  lineage.clear_leaping();
  transaction.put(meta::lineage_key(), lineage);
  const std::optional<Revision> revision = co_await transaction.commit();
  // After a leap it starts once more, since the nodes have not been asked about that.
  if (revision) started_ = !leapt;
  on_roster_change(revision.value_or(0));
}

void WatchedStore::trust(Found found) {
  const pb::Cluster& cluster = found.cluster.record;
  if (!trusted_ || cluster.deletion_stopped() != cluster_.deletion_stopped())
    follower_.start(found.revision);
  if (!trusted_) {
    trusted_ = cluster.deletion_stopped() ? found.cluster.revision : 0;
    highest_ = found.revision;
  }
  inspected_ = env_.now();
  to_pass_.reset();
  has_leapt_ = false;
  excused_.clear();
  seen_ = meta::sight_of(found.lineage.record, found.revision);
  cluster_ = std::move(found.cluster.record);
}

Task<> WatchedStore::settle_cluster() {
  for (;;) {
    std::vector sights{seen_, heard_};
    const bool had_cluster = was_founded_ || cluster_.id() != 0 || heard_.revision() != 0;
    Found found = co_await find();
    const pb::Cluster& cluster = found.cluster.record;
    const pb::Lineage& lineage = found.lineage.record;
    if (found.is_being_filled) await_recovery("its recovery has not finished");
    if (found.cluster.revision == 0 && had_cluster)
      await_recovery("it is empty. Unless you can correct its addresses or put its data back");
    if (co_await has_displaced_a_cluster(found)) {
      await_recovery(
          "it has no node, but a node runs whose pool is of an earlier cluster. Unless that is the "
          "wrong drive, that cluster's metadata is lost");
    }
    // Release 0.8.4 leaps past a store that has gone back unasked, and stops deletion.
    const bool is_unasked = lineage.unasked() && (lineage.leaping() || cluster.deletion_stopped());
    if (lineage.has_refuted() || is_unasked) await_recovery(kWentBack);
    if (found.cluster.revision != 0 && cluster.store_id() != found.store_id && !lineage.leaping()) {
      await_recovery("it has been restored from a backup, and so has gone back in time");
    }
    if (remembered_.leap() == lineage.leap()) sights.push_back(remembered_);
    co_await weigh(found, std::move(sights));
    if (lineage.leaping() || lineage.leap() != leap()) distrust();
    // An older store may list nodes that have been retired since.
    has_leapt_ |= lineage.leaping();
    if (to_pass_ >= lineage.leap()) {
      co_await tell_other_managers(found);
    } else if (lineage.leaping()) {
      co_await leap_counters({env_, store_}, found.lineage);
      co_await record_start(std::move(found));
    } else if (found.cluster.revision == 0 || !started_) {
      if (!co_await is_refuted_by_nodes(found)) co_await record_start(std::move(found));
    } else {
      co_return trust(std::move(found));
    }
  }
}

}  // namespace millpond::manager
