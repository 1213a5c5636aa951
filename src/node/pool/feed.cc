#include "node/pool/feed.h"

#include <absl/container/btree_map.h>

#include <vector>

#include "protocol/pool/protocol.h"

namespace millpond::poolstore {
namespace {

// 2 MiB of them: minutes of a storm.
constexpr size_t kChangesKept = 65536;

}  // namespace

void Feed::note(const Change& change) {
  changes_.push_back(change);
  ++count_;
  if (changes_.size() > kChangesKept) changes_.pop_front();
}

pb::ChangesReply Feed::answer(const pb::ChangesRequest& request, const BootId& boot) const {
  pb::ChangesReply reply;
  reply.set_boot(boot);
  reply.set_through(count_);
  if (request.boot() != boot || count_ - request.since() > changes_.size()) return reply;
  reply.set_known(true);
  absl::btree_map<pool::StoredSegment, Change> fates;
  for (size_t i = changes_.size() - (count_ - request.since()); i < changes_.size(); ++i) {
    const Change& change = changes_[i];
    fates.try_emplace(change.segment, change).first->second.is_there = change.is_there;
  }
  std::vector<pool::StoredSegment> added;
  std::vector<pool::StoredSegment> erased;
  std::vector<pool::StoredSegment> as_before;
  for (const auto& [segment, fate] : fates) {
    (fate.is_there ? added : erased).push_back(segment);
    if (fate.is_there == fate.was_there) as_before.push_back(segment);
  }
  reply.set_as_before(pool::encode_segments(as_before));
  reply.set_added(pool::encode_segments(added));
  reply.set_erased(pool::encode_segments(erased));
  return reply;
}

}  // namespace millpond::poolstore
