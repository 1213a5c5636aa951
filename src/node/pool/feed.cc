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
  absl::btree_map<pool::StoredSegment, bool> fates;
  for (size_t i = changes_.size() - (count_ - request.since()); i < changes_.size(); ++i) {
    fates[changes_[i].segment] = changes_[i].added;
  }
  std::vector<pool::StoredSegment> added;
  std::vector<pool::StoredSegment> erased;
  for (const auto& [segment, is_there] : fates) (is_there ? added : erased).push_back(segment);
  reply.set_added(pool::encode_segments(added));
  reply.set_erased(pool::encode_segments(erased));
  return reply;
}

}  // namespace millpond::poolstore
