#include "node/pool/layer_listing.h"

#include "protocol/pool/protocol.h"

namespace millpond::poolstore {
namespace {

// A search counts as this many segments of a page, so that a call takes about a millisecond.
constexpr size_t kSearchCost = 2;
constexpr size_t kMostCost = size_t{4} * pool::kInventoryPage;

}  // namespace

// The store is in the order of groups, so this leaps from one range to the next in each.
pb::ListLayersReply list_layers(const Store& store, const pb::ListLayersRequest& request) {
  const auto& lasts = request.lasts();
  const std::vector<pool::StoredSegment> resumed = pool::decode_segments(request.from());
  if (request.firsts_size() != lasts.size() || !std::ranges::is_sorted(lasts)) {
    throw Error(Code::kInvalid, "the ranges of layers are not in order");
  }
  std::vector<pool::StoredSegment> found;
  pb::ListLayersReply reply;
  Name from = resumed.empty() ? Name{} : Name{resumed.front().group, resumed.front().id};
  auto group = store.groups().lower_bound(from.group);
  for (size_t cost = 0, run = 1; group != store.groups().end();) {
    if (from.group != group->first) from = {group->first, {}};
    if (cost >= kMostCost) {
      reply.set_next(
          pool::encode_segments(std::array{pool::StoredSegment{from.segment, from.group, 1}}));
      break;
    }
    const std::vector<pool::StoredSegment> some = store.list(from, run);
    cost += kSearchCost + some.size();
    bool is_done = some.size() < run;
    run = std::min<size_t>(4 * run, pool::kInventoryPage);
    for (const pool::StoredSegment& segment : some) {
      const auto range = std::ranges::lower_bound(lasts, segment.id.layer) - lasts.begin();
      is_done |= range == lasts.size();
      if (range == lasts.size()) break;
      const LayerId first = request.firsts(static_cast<int>(range));
      const bool is_wanted = segment.id.layer >= first;
      if (is_wanted) found.push_back(segment);
      if (!is_wanted) run = 1;
      from.segment = is_wanted ? pool::successor(segment.id) : pool::SegmentId{.layer = first};
    }
    if (is_done) ++group;
    if (is_done) run = 1;
  }
  reply.set_segments(pool::encode_segments(found));
  return reply;
}

}  // namespace millpond::poolstore
