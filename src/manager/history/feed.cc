#include "manager/history/feed.h"

#include "protocol/cluster/history.h"
#include "runtime/base/checksum.h"
#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

// Some seconds of the largest storm.
constexpr size_t kMostFeedBytes = 16 * kMiB;

Task<meta::Versioned<pb::Lineage>> lineage_at(meta::Reader& reader) {
  co_return (co_await reader.get(meta::lineage_key())).value_or(meta::Versioned<pb::Lineage>{});
}

void require_same_leap(const pb::Lineage& lineage, const pb::Sight& sight) {
  if (lineage.leaping() || lineage.has_refuted() || lineage.leap() != sight.leap() ||
      lineage.cluster() != sight.cluster()) {
    throw Error(Code::kUnavailable, "the metadata has gone back in time");
  }
}

}  // namespace

pb::Sight Feed::sight_after(const Step& step) {
  pb::Sight sight = *step.sight;
  sight.set_revision(step.revision);
  return sight;
}

void Feed::begin(pb::Sight from) {
  const Revision revision = from.revision();
  steps_ = {Step{revision, std::make_shared<pb::Sight>(std::move(from))}};
  bytes_ = 0;
  session_.reset();
}

Task<pb::Sight> Feed::present() const {
  const pb::Sight last = sight_after(steps_.back());
  meta::Reader reader(etcd_, meta::Urgency::kUrgent);
  const auto lineage = co_await lineage_at(reader);
  require_same_leap(lineage.record, last);
  if (meta::contradicts(lineage, reader.revision(), last)) {
    throw Error(Code::kUnavailable, "etcd answered from an old revision");
  }
  co_return meta::sight_of(lineage.record, reader.revision());
}

Task<> Feed::skip_ahead() {
  const Semaphore::Permit turn = co_await fetching_.acquire();
  begin(co_await present());
}

Task<pb::HistoryAppend> Feed::after(Revision revision) {
  while (steps_.back().revision <= revision) {
    const Semaphore::Permit turn = co_await fetching_.acquire();
    if (steps_.back().revision <= revision) co_await fetch();
  }
  if (!covers(revision)) throw Error(Code::kUnavailable, "the feed has moved on");
  auto step = steps_.begin() + (revision - steps_.front().revision);
  pb::HistoryAppend append;
  if (!step->change.empty()) append.set_previous(checksum(bytes_in(step->change)));
  for (size_t bytes = 0; std::next(step) != steps_.end() && bytes < cluster::kHistoryPageBytes;) {
    append.add_changes((++step)->change);
    bytes += step->change.size();
  }
  *append.mutable_sight() = sight_after(*step);
  co_return append;
}

Task<> Feed::fetch() {
  const pb::Sight last = sight_after(steps_.back());
  pb::Changes changes = co_await watched_.changes(last.revision());
  if (changes.session() != session_) co_await confirm(last);
  session_ = changes.session();
  for (; bytes_ > kMostFeedBytes && steps_.size() > 1; steps_.pop_front()) {
    bytes_ -= steps_.front().change.size();
  }
  for (const pb::Change& change : changes.changes()) add(change);
}

// The store may have been put back since the last session, and have passed that revision again. Or
// a compaction may have taken the erasures out of the next one, and then this read fails.
Task<> Feed::confirm(pb::Sight sight) {
  meta::Reader reader(etcd_, meta::Urgency::kUrgent, sight.revision());
  const auto lineage = co_await lineage_at(reader);
  require_same_leap(lineage.record, sight);
  if (meta::contradicts(lineage, sight.revision(), sight)) {
    throw Error(Code::kUnavailable, "the metadata has gone back in time");
  }
}

void Feed::add(const pb::Change& change) {
  Step step{steps_.back().revision + 1, steps_.back().sight};
  if (change.revision() != step.revision) {
    probe("history.gap");
    throw Error(Code::kStale, "etcd has left out revision {}", step.revision);
  }
  for (const pb::Entry& put : change.puts()) {
    if (put.key() != meta::lineage_key().text) continue;
    pb::Lineage lineage;
    meta::decode_value(put, lineage);
    require_same_leap(lineage, *step.sight);
    step.sight = std::make_shared<pb::Sight>(meta::sight_of(lineage, step.revision));
  }
  step.change = change.SerializeAsString();
  bytes_ += step.change.size();
  steps_.push_back(std::move(step));
}

}  // namespace millpond::manager
