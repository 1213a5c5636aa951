#include "host/appender/marks.h"

#include <algorithm>
#include <map>

namespace millpond::appender {
namespace {

constexpr Duration kLeastMarkPause = 500ms;
// All hosts together make at most 200 commits a second, and those of a large site 100.
constexpr Duration kMarkPausePerHost = 10ms;
// Fewer hosts would save few transactions, and make twice the commits.
constexpr int64_t kFewestHostsAtLeisure = 8;

// The epoch to which `mark` is news, or null. One that has an end says more by that.
pb::Epoch* epoch_lacking(pb::Disk& disk, const pb::Mark& mark) {
  for (pb::Epoch& epoch : *disk.mutable_epochs()) {
    if (disk.id() != mark.disk() || epoch.id() != mark.epoch() || epoch.has_end()) continue;
    if (mark.acknowledged() > std::max(epoch.acknowledged(), disk.destaged())) return &epoch;
  }
  return nullptr;
}

}  // namespace

Marks marks_of(Links& links) {
  Marks marks;
  for (const auto& [disk, holder] : links.holders()) marks[disk] = holder->mark();
  return marks;
}

MarkKeeper::MarkKeeper(Links& links, meta::Client meta, const std::string& host,
                       std::function<Task<Marks>()> collect)
    : links_(links),
      meta_(meta),
      key_(meta::marks() / host),
      collect_(std::move(collect)),
      tasks_(links.env()) {
  tasks_.spawn(run());
}

Task<> MarkKeeper::run() {
  // A process that has never had a disk may not be the host of that name.
  bool has_served = false;
  for (Time collected = links_.env().now();;) {
    const int64_t hosts = links_.directory().view().hosts();
    const Duration pause = std::max(kLeastMarkPause, hosts * kMarkPausePerHost);
    const bool can_wait = hosts >= kFewestHostsAtLeisure;
    // A commit's wait for company counts towards the pause, so the stored marks are no older.
    co_await links_.env().sleep_until(can_wait ? collected + pause - meta::kLeisure
                                               : links_.env().now() + pause);
    collected = links_.env().now();
    Marks here = co_await collect_();
    has_served |= !here.empty();
    const meta::Urgency urgency = can_wait ? meta::Urgency::kAtLeisure : meta::Urgency::kNormal;
    if (has_served && !co_await attempt(store(std::move(here), urgency))) stored_.reset();
  }
}

Task<> MarkKeeper::store(Marks here, meta::Urgency urgency) {
  meta::Reader reader(meta_);
  if (!stored_) stored_ = (co_await reader.get(key_)).value_or(meta::Versioned<pb::Marks>{});
  std::map<DiskId, pb::Mark> marks;
  std::vector<meta::Key<pb::Disk>> gone;
  std::map<DiskId, pb::Mark> of_gone;
  for (const pb::Mark& mark : stored_->record.marks()) {
    const bool is_here = here.contains(mark.disk());
    (is_here ? marks : of_gone)[mark.disk()] = mark;
    if (!is_here) gone.push_back(meta::disks() / mark.disk());
  }
  if (!gone.empty()) {
    for (auto& disk : co_await reader.get_all(std::move(gone))) {
      if (!disk) continue;
      const pb::Mark& mark = of_gone[disk->record.id()];
      if (epoch_lacking(disk->record, mark) != nullptr) marks[mark.disk()] = mark;
    }
  }
  for (auto& [disk, mark] : here) {
    if (mark) marks[disk] = std::move(*mark);
  }

  pb::Marks next;
  for (auto& [disk, mark] : marks) *next.add_marks() = std::move(mark);
  if (next.SerializeAsString() == stored_->record.SerializeAsString()) co_return;
  meta::Transaction transaction(meta_, urgency);
  transaction.expect(key_, stored_->revision);
  transaction.put(key_, next);
  const std::optional<Revision> revision = co_await transaction.commit();
  stored_.reset();
  if (revision) stored_.emplace(std::move(next), *revision);
}

Task<> inherit_mark(meta::Reader& reader, pb::Disk& disk) {
  const auto found = co_await reader.get(meta::marks() / disk.owner());
  if (!found) co_return;
  for (const pb::Mark& mark : found->record.marks()) {
    if (pb::Epoch* epoch = epoch_lacking(disk, mark)) epoch->set_acknowledged(mark.acknowledged());
  }
}

}  // namespace millpond::appender
