#include "manager/store/leap.h"

#include <algorithm>
#include <span>

#include "protocol/meta/catalog.h"
#include "protocol/meta/stopped_vms.h"
#include "runtime/io/task_group.h"

namespace millpond::manager {
namespace {

// Releases before 0.4.0 leapt by up to this, and kept no record of it.
constexpr uint32_t kUnrecordedLeap = 9;
constexpr uint32_t kLeastLeap = 2;
constexpr uint32_t kLeapSpread = 8;
constexpr uint32_t kMissedLeaps = 3 * (kLeastLeap + kLeapSpread - 1);
// Half of those that a term has room for. The rest are kept for plain leaps.
constexpr uint32_t kLeapsToSpare = (UINT32_MAX >> meta::kLeapShift) / 2;
constexpr size_t kRecordsPerCommit = 100;
constexpr size_t kParallelLeaps = 8;

uint64_t count_of(const pb::Disk& disk) { return disk.term(); }
uint64_t count_of(const pb::Group& group) { return group.version(); }
uint64_t count_of(const pb::Layer& layer) { return layer.term(); }

void leap(pb::Disk& disk, uint32_t to) {
  disk.set_term(to);
  // A bucket orders its points by these numbers, and may have snapshots that are forgotten here.
  disk.set_snapshots_taken(std::max(disk.snapshots_taken(), uint64_t{to} << 16));
  meta::note_went_back(disk);
}
void leap(pb::Group& group, uint32_t to) { group.set_version(to); }
void leap(pb::Layer& layer, uint32_t to) {
  layer.set_term(to);
  meta::next_term(layer);
}

struct Leap {
  uint32_t to = 0;
  Revision recorded = 0;
};

Task<> require_unfinished(meta::Reader& reader, Leap plan) {
  const auto lineage = co_await reader.get(meta::lineage_key());
  if (!lineage || lineage->revision != plan.recorded) {
    throw Error(Code::kUnavailable, "another manager has moved the counters");
  }
}

template <class Record>
Task<> leap_some(meta::Client meta, std::vector<meta::Key<Record>> keys, Leap plan) {
  for (;;) {
    meta::Reader reader(meta);
    auto records = co_await reader.get_all(keys);
    co_await require_unfinished(reader, plan);
    meta::Transaction transaction(meta);
    bool any = false;
    for (size_t i = 0; i < keys.size(); ++i) {
      if (!records[i] || count_of(records[i]->record) >= plan.to) continue;
      leap(records[i]->record, plan.to);
      transaction.expect(keys[i], records[i]->revision);
      transaction.put(keys[i], records[i]->record);
      any = true;
    }
    transaction.expect(meta::lineage_key(), plan.recorded);
    if (!any || co_await transaction.commit()) co_return;
  }
}

template <class Record>
uint32_t leap_in(const pb::Entry& entry, const meta::Prefix<Record>& prefix) {
  Record record;
  if (entry.key().starts_with(prefix.text)) meta::decode_value(entry, record);
  return static_cast<uint32_t>(count_of(record) >> meta::kLeapShift);
}

template <class Record>
Task<> leap_all(meta::Client meta, meta::Prefix<Record> prefix, Leap plan) {
  std::vector<std::vector<meta::Key<Record>>> batches;
  meta::Reader reader(meta);
  co_await reader.scan<Record>(prefix, [&](const Record& record) {
    if (batches.empty() || batches.back().size() == kRecordsPerCommit) batches.emplace_back();
    batches.back().push_back(prefix / record.id());
  });
  std::vector<Task<>> commits;
  commits.reserve(batches.size());
  for (auto& keys : batches) commits.push_back(leap_some(meta, std::move(keys), plan));
  co_await run_all(meta.env, std::move(commits), kParallelLeaps);
}

}  // namespace

uint32_t last_leap_in(std::span<const pb::Entry> entries) {
  uint32_t last = 0;
  for (const pb::Entry& entry : entries) {
    last = std::max({last, leap_in(entry, meta::disks()), leap_in(entry, meta::layers()),
                     leap_in(entry, meta::groups())});
  }
  return last;
}

uint32_t leap_after(Env& env, uint32_t last, bool may_have_missed_some) {
  const uint32_t missed = may_have_missed_some && last < kLeapsToSpare ? kMissedLeaps : 0;
  return std::max(last, kUnrecordedLeap) + missed + kLeastLeap + env.random() % kLeapSpread;
}

Task<> leap_counters(meta::Client meta, meta::Versioned<pb::Lineage> lineage) {
  const Leap plan{meta::first_count(lineage.record.leap()), lineage.revision};
  co_await leap_all(meta, meta::disks(), plan);
  co_await leap_all(meta, meta::layers(), plan);
  co_await leap_all(meta, meta::groups(), plan);
}

}  // namespace millpond::manager
