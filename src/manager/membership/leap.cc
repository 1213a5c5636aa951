#include "manager/membership/leap.h"

#include <algorithm>
#include <span>

#include "protocol/meta/catalog.h"
#include "runtime/io/task_group.h"

namespace millpond::manager {
namespace {

constexpr uint32_t kLeastLeap = 1 << 20;
constexpr uint32_t kLeapSpread = 1 << 23;
constexpr size_t kRecordsPerCommit = 100;
constexpr size_t kParallelLeaps = 8;

void leap(pb::Disk& disk, uint32_t by) { disk.set_term(disk.term() + by); }
void leap(pb::Group& group, uint32_t by) { group.set_version(group.version() + by); }
void leap(pb::Layer& layer, uint32_t by) {
  layer.set_term(layer.term() + by);
  meta::next_term(layer);
}

template <class Record>
Task<> leap_some(meta::Client meta, std::vector<meta::Key<Record>> keys, uint32_t by) {
  for (;;) {
    meta::Reader reader(meta);
    auto records = co_await reader.get_all(keys);
    meta::Transaction transaction(meta);
    for (size_t i = 0; i < keys.size(); ++i) {
      if (!records[i]) continue;
      leap(records[i]->record, by);
      transaction.expect(keys[i], records[i]->revision);
      transaction.put(keys[i], records[i]->record);
    }
    if (co_await transaction.commit()) co_return;
  }
}

template <class Record>
Task<> leap_all(meta::Client meta, meta::Prefix<Record> prefix, uint32_t by) {
  std::vector<std::vector<meta::Key<Record>>> batches;
  meta::Reader reader(meta);
  co_await reader.scan<Record>(prefix, [&](const Record& record) {
    if (batches.empty() || batches.back().size() == kRecordsPerCommit) batches.emplace_back();
    batches.back().push_back(prefix / record.id());
  });
  std::vector<Task<>> commits;
  commits.reserve(batches.size());
  for (auto& keys : batches) commits.push_back(leap_some(meta, std::move(keys), by));
  co_await run_all(meta.env, std::move(commits), kParallelLeaps);
}

}  // namespace

Task<> leap_counters(meta::Client meta) {
  const uint32_t by = kLeastLeap + static_cast<uint32_t>(meta.env.random() % kLeapSpread);
  co_await leap_all(meta, meta::disks(), by);
  co_await leap_all(meta, meta::layers(), by);
  co_await leap_all(meta, meta::groups(), by);
}

}  // namespace millpond::manager
