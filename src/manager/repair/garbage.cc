#include "manager/repair/garbage.h"

#include "storage/cleaner/census.h"
#include "storage/pool/copy_reader.h"

namespace millpond::repair {
namespace {

// A page that only an absent node has is waited for without end.
constexpr Duration kWalkTimeout = 60s;
constexpr uint64_t kPageCacheBytes = 4 * kMiB;

// The slots of `segment` that the layer's map names, for data or for its own pages.
Task<std::set<uint32_t>> named_slots(map::PageCache& pages, pb::Layer layer,
                                     pool::SegmentId segment) {
  const map::LayerMap map(pages, layer);
  std::set<uint32_t> slots;
  for (const pool::Address& page : co_await map.pages()) {
    if (page.segment == segment) slots.insert(page.slot);
  }
  for (uint64_t block = 0; block < map::kAllBlocks.end();) {
    const map::BlockRange range = co_await map.next_range(block);
    const map::Extents extents = co_await map.lookup(range);
    for (const auto& [blocks, address] : extents) {
      if (!address || address->segment != segment) continue;
      for (uint32_t i = 0; i < blocks.count; ++i) slots.insert(address->slot + i);
    }
    if (pages.tired(64 + extents.size() / 4)) co_await pages.rest();
    block = range.end();
  }
  co_return slots;
}

Task<bool> give_all(pool::CopyReader& copies, pool::Nodes nodes, pool::Address start,
                    std::set<uint32_t> slots) {
  if (slots.empty()) co_return true;
  pool::SealedBlocks blocks(*slots.rbegin() + 1);
  co_await copies.ask(std::move(nodes), start, blocks, pool::Purpose::kUpkeep);
  co_return std::ranges::none_of(slots, [&](uint32_t slot) { return blocks[slot].data.empty(); });
}

}  // namespace

Task<bool> lack_only_garbage(pool::Peers& peers, meta::Client meta, GroupId group,
                             pool::Nodes nodes, std::set<pool::SegmentId> segments) {
  const cleaner::Census census = co_await cleaner::take_census(meta);
  if (census.deletion_stopped) co_return false;
  pool::Client pool(peers.network(), peers.directory(), meta, 0);
  map::PageCache pages(meta.env, pool, kPageCacheBytes, pool::Purpose::kUpkeep);
  pool::GroupRecords groups(peers.directory(), meta);
  pool::CopyReader copies(peers, groups);
  for (const pool::SegmentId segment : segments) {
    // The cleaner soon deletes one that has no layer. A log may point to one that is straight.
    const cleaner::Census::Layer* heir = census.heir_of(segment.layer);
    if (heir == nullptr || (segment.is_straight() && !cleaner::is_settled(heir->record, segment))) {
      co_return false;
    }
    Result<std::set<uint32_t>> named = co_await attempt(
        with_timeout(meta.env, kWalkTimeout, named_slots(pages, heir->record, segment)));
    if (!named || !co_await give_all(copies, nodes, {segment, group, 0}, std::move(*named))) {
      co_return false;
    }
  }
  co_return true;
}

}  // namespace millpond::repair
