#include "manager/repair/garbage.h"

#include "storage/cleaner/liveness.h"
#include "storage/pool/copy_reader.h"

namespace millpond::repair {
namespace {

// A page that only an absent node has is waited for without end.
constexpr Duration kWalkTimeout = 60s;
constexpr uint64_t kPageCacheBytes = 4 * kMiB;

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
    if (heir == nullptr || (segment.is_straight() && !cleaner::is_final(heir->record, segment))) {
      co_return false;
    }
    auto uses = co_await attempt(
        with_timeout(meta.env, kWalkTimeout, cleaner::find_uses(pages, heir->record, {segment})));
    if (!uses || !co_await give_all(copies, nodes, {segment, group, 0}, (*uses)[segment].slots())) {
      co_return false;
    }
  }
  co_return true;
}

}  // namespace millpond::repair
