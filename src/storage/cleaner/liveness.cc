#include "storage/cleaner/liveness.h"

#include "storage/map/boot_list.h"

namespace millpond::cleaner {
namespace {

// Descendants may cut a few long extents into one for each block.
constexpr uint64_t kBlocksPerWalk = 32768;

// Walks down from `layer`, and takes out of `unread` what each reader sees of it.
Task<map::Extents> keep_unread(map::PageCache& pages, const Census& census, LayerId layer,
                               map::Extents unread, LayerId without) {
  // Depth first, with the blocks that the layers in between hide. Most blocks are read by one of
  // the first few clones, and the rest of the walk is then about ever fewer.
  struct Visit {
    LayerId layer;
    std::shared_ptr<const map::Extents> hidden;
  };
  std::vector<Visit> stack{{layer, std::make_shared<const map::Extents>()}};
  while (!stack.empty() && !unread.empty()) {
    const Visit visit = std::move(stack.back());
    stack.pop_back();
    const Census::Layer& at = *census.find(visit.layer);
    map::Extents exposed = map::subtract(unread, *visit.hidden);
    if (visit.layer != layer) {
      exposed = co_await exposed_by(map::LayerMap(pages, at.record), std::move(exposed));
    }
    if (at.readers > (visit.layer == without ? 1 : 0)) {
      unread = map::subtract(unread, exposed);
    } else if (!exposed.empty()) {
      const auto hidden = std::make_shared<const map::Extents>(map::subtract(unread, exposed));
      for (const LayerId child : at.children) stack.push_back({child, hidden});
    }
    if (pages.tired(64 + unread.size())) co_await pages.rest();
  }
  co_return unread;
}

// Tells of each page, which has no blocks, and then of each run of data.
template <class Visit>
Task<> walk(map::PageCache& pages, const pb::Layer& layer, Visit visit) {
  const map::LayerMap map(pages, layer);
  for (const pool::Address& page : co_await map.pages()) visit(page, map::BlockRange{});
  for (uint64_t block = 0; block < map::kAllBlocks.end();) {
    const map::BlockRange range = co_await map.next_range(block);
    const map::Extents extents = co_await map.lookup(range);
    for (const map::Extent& extent : extents) {
      if (extent.address) visit(*extent.address, extent.blocks);
    }
    if (pages.tired(64 + extents.size() / 4)) co_await pages.rest();
    block = range.end();
  }
}

}  // namespace

Task<map::Extents> exposed_by(map::LayerMap map, map::Extents extents) {
  map::Extents exposed;
  std::span<const map::Extent> rest = extents;
  for (uint64_t block = 0; !rest.empty();) {
    block = std::max(block, rest.front().blocks.first);
    const map::BlockRange range =
        intersect(co_await map.next_range(block), {0, rest.back().blocks.end()});
    const map::Extents own = co_await map.lookup(range);
    for (const map::Extent& extent : map::subtract(map::clip(rest, range), own)) {
      map::append(exposed, extent);
    }
    block = range.end();
    while (!rest.empty() && rest.front().blocks.end() <= block) rest = rest.subspan(1);
  }
  co_return exposed;
}

Task<Tally> take_tally(map::PageCache& pages, pb::Layer layer) {
  struct Found {
    Tally::Use use;
    pool::SlotSet slots;
  };
  absl::flat_hash_map<std::tuple<LayerId, uint32_t, uint32_t>, Found> uses;
  Tally tally;
  co_await walk(pages, layer, [&](const pool::Address& address, map::BlockRange blocks) {
    const auto& [owner, term, counter] = address.segment;
    const uint32_t count = std::max(static_cast<uint32_t>(blocks.count), 1U);
    auto& [use, slots] = uses[{owner, term, counter}];
    use = {address.group, use.blocks + count, use.has_data || blocks.count > 0};
    for (uint32_t i = 0; i < count; ++i) slots.insert(address.slot + i);
    tally.data_blocks += blocks.count;
    if (blocks.count == 0) ++tally.page_blocks;
  });
  for (const auto& [name, found] : uses) {
    const auto id = std::make_from_tuple<pool::SegmentId>(name);
    tally.segments[id] = found.use;
    tally.slots[id] = found.slots;
  }
  co_return tally;
}

std::set<uint32_t> Uses::slots() const {
  std::set<uint32_t> all = page_slots;
  for (const auto& [blocks, address] : data) {
    for (uint32_t i = 0; i < blocks.count; ++i) all.insert(address->slot + i);
  }
  return all;
}

Task<std::map<pool::SegmentId, Uses>> find_uses(map::PageCache& pages, pb::Layer layer,
                                                std::set<pool::SegmentId> segments) {
  std::map<pool::SegmentId, Uses> uses;
  co_await walk(pages, layer, [&](const pool::Address& address, map::BlockRange blocks) {
    if (!segments.contains(address.segment) || intersect(blocks, map::kBootListBlocks).count > 0)
      return;
    if (blocks.count == 0) {
      uses[address.segment].page_slots.insert(address.slot);
    } else {
      map::append(uses[address.segment].data, {blocks, address});
    }
  });
  co_return uses;
}

Task<std::map<LayerId, uint64_t>> find_readers(map::PageCache& pages, const Census& census,
                                               LayerId layer, map::Extents extents) {
  std::map<LayerId, uint64_t> readers;
  std::vector<std::pair<LayerId, map::Extents>> due{{layer, std::move(extents)}};
  while (!due.empty()) {
    auto [id, seen] = std::move(due.back());
    due.pop_back();
    const Census::Layer& at = *census.find(id);
    if (id != layer) seen = co_await exposed_by(map::LayerMap(pages, at.record), std::move(seen));
    if (seen.empty()) continue;
    if (at.readers > 0) readers[id] = seen.front().blocks.first;
    for (const LayerId child : at.children) due.emplace_back(child, seen);
    if (pages.tired(64 + seen.size())) co_await pages.rest();
  }
  co_return readers;
}

Task<map::Extents> find_unread(map::PageCache& pages, const Census& census, LayerId layer,
                               map::BlockRange range, LayerId without) {
  const map::Extents all = co_await map::LayerMap(pages, census.find(layer)->record).lookup(range);
  map::Extents unread;
  for (auto next = all.begin(); next != all.end();) {
    map::Extents data;
    for (uint64_t blocks = 0; next != all.end() && blocks < kBlocksPerWalk; ++next) {
      if (!next->address) continue;
      data.push_back(*next);
      blocks += next->blocks.count;
    }
    std::ranges::copy(co_await keep_unread(pages, census, layer, std::move(data), without),
                      back_inserter(unread));
  }
  co_return unread;
}

Task<uint64_t> count_exclusive(map::PageCache& pages, const Census& census, LayerId layer) {
  uint64_t blocks = 0;
  // An ancestor with a reader of its own reads whatever this one does from there down.
  for (const Census::Layer* at = census.find(layer);
       at != nullptr && at->readers == (at->record.id() == layer ? 1 : 0);
       at = census.find(at->record.parent())) {
    const map::LayerMap map(pages, at->record);
    const LayerId id = at->record.id();
    for (uint64_t block = 0; block < map::kAllBlocks.end();) {
      const map::BlockRange range = co_await map.next_range(block);
      blocks += map::count_data(co_await find_unread(pages, census, id, range, layer));
      if (id != layer) blocks -= map::count_data(co_await find_unread(pages, census, id, range));
      block = range.end();
    }
  }
  co_return blocks;
}

}  // namespace millpond::cleaner
