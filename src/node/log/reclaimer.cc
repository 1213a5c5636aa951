#include "node/log/reclaimer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "node/log/skipped.h"
#include "protocol/meta/lineage.h"
#include "runtime/base/pieces.h"
#include "runtime/base/probe.h"

namespace millpond::logstore {
namespace {

// Owners are asked, oldest disk first, for whatever exceeds this part of the log. So destage keeps
// step with the intake, however many disks began together. Records then reach twice this age, and
// at first 2.7 times.
constexpr double kKeptPart = 0.22;
// A disk that has this much of the log behind its oldest record is asked regardless.
constexpr double kGreatestAge = 0.6;
constexpr Duration kAskAgainAfter = 1s;
constexpr Duration kShortestRound = 10ms;
constexpr Duration kLongestRound = 500ms;

constexpr Duration kQuietAfter = 5s;
constexpr Duration kShortestAuditGap = 1s;
constexpr Duration kLongestAuditGap = 30s;
constexpr size_t kMaxAuditsPerRound = 4UL * meta::kMaxOperations;

}  // namespace

void Reclaimer::note_stored(DiskId disk, const std::shared_ptr<rpc::Connection>& connection,
                            Time now) {
  Watch& watch = watches_[disk];
  if (watch.owner != connection) watch.owner = connection;
  watch.stored_at = now;
}

Reclaimer::Watch& Reclaimer::watch(DiskId id, const Index::Disk& disk, Time now) {
  Watch& watch = watches_[id];
  if (watch.patience.since != disk.since) {
    watch.patience = {.since = disk.since,
                      .ask_at = now,
                      .audit_at = now + kShortestAuditGap,
                      .audits = {2 * kShortestAuditGap, kLongestAuditGap}};
  }
  return watch;
}

double Reclaimer::age(const Index::Disk& disk) const {
  return (static_cast<double>(writer_.distance()) - static_cast<double>(disk.since)) /
         static_cast<double>(space_.room_for_records());
}

std::vector<std::pair<uint64_t, DiskId>> Reclaimer::choose_overdue(Time now) {
  const bool all = !writer_.failure().empty() || space_.fill() >= 1;
  auto excess = static_cast<int64_t>(space_.live_bytes()) -
                static_cast<int64_t>(kKeptPart * static_cast<double>(space_.room_for_records()));
  std::vector<std::pair<uint64_t, DiskId>> chosen;
  const auto choose = [&](DiskId id, const Index::Disk& disk) {
    chosen.emplace_back(disk.since, id);
    excess -= static_cast<int64_t>(disk.stored_bytes);
    Patience& patience = watch(id, disk, now).patience;
    if (std::exchange(patience.overdue, true)) return;
    patience.audit_at = std::max(patience.audit_at, now + kShortestAuditGap);
  };
  std::vector<std::pair<uint64_t, DiskId>> candidates;
  for (const auto& [id, disk] : index_.disks()) {
    const double disk_age = age(disk);
    if (all || disk.lost_records > 0 || disk_age > kGreatestAge ||
        watch(id, disk, now).patience.overdue) {
      choose(id, disk);
    } else if (disk_age > kKeptPart / 2) {
      candidates.emplace_back(disk.since, id);
    }
  }
  std::ranges::make_heap(candidates, std::greater());
  for (; excess > 0 && !candidates.empty(); candidates.pop_back()) {
    std::ranges::pop_heap(candidates, std::greater());
    choose(candidates.back().second, *index_.find(candidates.back().second));
  }
  return chosen;
}

void Reclaimer::ask() {
  const Time now = env_.now();
  std::vector<std::pair<uint64_t, DiskId>> overdue;
  for (const auto& [since, id] : choose_overdue(now)) {
    Watch& state = watches_.at(id);
    if (!state.owner || now < state.patience.ask_at) continue;
    state.patience.ask_at = now + kAskAgainAfter;
    overdue.emplace_back(since, id);
  }
  std::ranges::sort(overdue);

  // One notice for each owner, with its oldest disk first.
  std::vector<std::pair<rpc::Connection*, pb::DestageWanted>> notices;
  absl::flat_hash_map<rpc::Connection*, size_t> places;
  for (const auto& [since, id] : overdue) {
    rpc::Connection* owner = watches_.at(id).owner.get();
    const auto [place, is_new] = places.try_emplace(owner, notices.size());
    if (is_new) notices.emplace_back(owner, pb::DestageWanted());
    notices[place->second].second.add_disks(id);
  }
  for (auto& [owner, notice] : notices) {
    if (owner->backlog() < kMiB) owner->notify(log::kDestageWanted, std::move(notice));
  }
}

Task<> Reclaimer::ask_owners() {
  while (true) {
    co_await space_.changed().wait_until(env_.now() + kLongestRound);
    ask();
    co_await env_.sleep(kShortestRound);
  }
}

// Disks whose release may have been lost, or may never be sent.
std::vector<DiskId> Reclaimer::choose_stragglers() {
  const Time now = env_.now();
  std::vector<std::pair<Time, DiskId>> due;
  for (const auto& [id, disk] : index_.disks()) {
    const Watch& state = watch(id, disk, now);
    const bool active =
        state.owner && state.owner->is_open() && now < state.stored_at + kQuietAfter;
    if (now >= state.patience.audit_at && (!active || state.patience.overdue)) {
      due.emplace_back(state.patience.audit_at, id);
    }
  }
  std::ranges::sort(due);
  due.resize(std::min(due.size(), kMaxAuditsPerRound));
  std::vector<DiskId> chosen;
  for (const auto& [audit_at, id] : due) {
    Patience& patience = watches_.at(id).patience;
    patience.audit_at = now + patience.audits.next();
    chosen.push_back(id);
  }
  return chosen;
}

Task<> Reclaimer::audit(meta::Client meta, std::span<const DiskId> disks) {
  std::vector<meta::Key<pb::Disk>> keys;
  for (const DiskId disk : disks) keys.push_back(meta::disks() / disk);
  meta::Reader reader(meta);
  const auto records = co_await reader.get_all(keys);
  // Its terms have leapt past every epoch, and its newest state would need them.
  if (co_await meta::went_back_unasked(reader)) co_return;
  const auto state = co_await reader.get(meta::cluster_key());
  const bool is_on_trial = state && state->record.deletion_stopped();

  // A disk's record is made before its first append, and this read began after one. So a disk with
  // no record has been deleted, unless it is the store that has lost it.
  bool trust_absence = false;
  std::vector<std::optional<meta::Versioned<pb::Disk>>> confirmed;
  if (!std::ranges::all_of(records, [](const auto& record) { return record.has_value(); })) {
    meta::Reader certain = meta::Reader::certain(meta);
    confirmed = co_await certain.get_all(std::move(keys));
    const auto cluster = co_await certain.get(meta::cluster_key());
    trust_absence = cluster && !cluster->record.deletion_stopped();
  }
  const uint64_t live_before = space_.live_bytes();
  for (size_t i = 0; i < disks.size(); ++i) {
    if (records[i]) {
      if (!records[i]->record.skipped_logs().empty() &&
          !co_await report_skipped(meta, node_, index_, *records[i])) {
        // Before the owner's release can come.
        co_await audit(meta, disks.subspan(i, 1));
        continue;
      }
      index_.release(log::release_for(records[i]->record),
                     is_on_trial ? live_floor_.stored() : Index::kSpareNone);
    } else if (confirmed[i]) {
      continue;
    } else if (trust_absence) {
      index_.release_all(disks[i]);
    } else {
      index_.release_before(disks[i], live_floor_.stored());
    }
  }
  if (space_.live_bytes() < live_before) probe("log.released_by_audit");
}

Task<> Reclaimer::audit_all(meta::Client meta) {
  std::vector<DiskId> disks;
  for (const auto& [id, disk] : index_.disks()) disks.push_back(id);
  std::vector<Task<>> audits;
  for (const auto piece : in_pieces(disks, meta::kMaxOperations)) {
    audits.push_back(audit(meta, piece));
  }
  // The node serves nothing until this is done, and after a power cut each read is slow.
  constexpr size_t kAuditsAtOnce = 16;
  co_await run_all(env_, std::move(audits), kAuditsAtOnce);
}

Task<> Reclaimer::audit_stragglers(meta::Client meta) {
  while (true) {
    co_await env_.sleep(kLongestRound);
    absl::erase_if(watches_, [this](const auto& watch) { return !index_.find(watch.first); });
    const std::vector<DiskId> disks = choose_stragglers();
    if (disks.empty()) continue;
    const Result<> audited = co_await attempt(audit(meta, disks));
    if (!audited) spdlog::debug("the log could not read its disks: {}", audited.error().what());
  }
}

// An owner states a mark in every renewal until it releases it, so these have missed their release.
Task<> Reclaimer::audit_marks(meta::Client meta) {
  while (true) {
    co_await env_.sleep(kLongestAuditGap);
    const std::vector<DiskId> disks = index_.marks().take_unstated();
    for (const auto piece : in_pieces(disks, meta::kMaxOperations)) {
      if (!co_await attempt(audit(meta, piece))) break;
    }
  }
}

}  // namespace millpond::logstore
