#include "storage/cleaner/mover.h"

#include "protocol/pool/lost_sectors.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"
#include "storage/pool/reach.h"

namespace millpond::cleaner {
namespace {

// One read of a victim. Longer ones would hold up the guests' reads behind them.
constexpr uint32_t kReadBlocks = 128;
constexpr size_t kLookupsInFlight = 16;
constexpr size_t kLeastApartBlocks = 16;

bool has_second_key(const pool::Block& block) {
  return pool::is_packed(block.data) &&
         packing::key_of(block.data).tenant == packing::kSecondTenant;
}

}  // namespace

Task<> Mover::empty(const Victims& victims) {
  if (survivors_.size() >= kLeastApartBlocks) co_await write_survivors();
  for (const pb::Segment& victim : victims) co_await empty(from_message(victim));
}

Task<map::LayerMap> Mover::finish() {
  co_await write_survivors();
  std::ranges::sort(moves_, {}, [](const map::Extent& move) { return move.blocks.first; });
  map::Extents changes;
  for (const map::Extent& move : moves_) map::append(changes, move);
  const map::LayerMap moved = co_await map_.apply(std::move(changes), sink_);
  if (with_pages_.empty()) co_return moved;
  co_return co_await moved.move_pages(with_pages_, sink_);
}

Task<> Mover::empty(pool::StoredSegment victim) {
  if (tools_.pool.reach().is_silent(victim.group)) {
    probe("cleaner.victim_out_of_reach");
    *cleaned_.add_out_of_reach() = to_message(victim);
    co_return;
  }
  for (uint32_t slot = 0; slot < victim.blocks; slot += kReadBlocks) {
    const pool::Address first{victim.id, victim.group, slot};
    const uint32_t count = std::min(kReadBlocks, victim.blocks - slot);
    if (co_await try_keep_live(first, count)) continue;
    probe("cleaner.damaged_victim");
    with_pages_.insert(victim.id);
    for (const pool::Address address : co_await find_in_map(first, count)) {
      if (!co_await try_keep_live(address, 1)) co_return;
    }
  }
  *cleaned_.add_emptied() = to_message(victim);
}

// The slow way, for when tags cannot be read: the damage may lie in dead blocks only.
Task<std::vector<pool::Address>> Mover::find_in_map(pool::Address first, uint32_t count) {
  std::vector<pool::Address> live;
  for (uint64_t block = 0; block < map::kAllBlocks.end();) {
    const map::BlockRange range = co_await map_.next_range(block);
    for (const auto& [blocks, address] : co_await map_.lookup(range)) {
      if (!address || address->segment != first.segment) continue;
      for (pool::Address at = *address; at < *address + blocks.count; at = at + 1) {
        if (at.slot >= first.slot && at.slot < first.slot + count) live.push_back(at);
      }
    }
    block = range.end();
  }
  co_return live;
}

// False if no copy gives some block.
Task<bool> Mover::try_keep_live(pool::Address first, uint32_t count) {
  Result<std::vector<pool::Block>> blocks = co_await attempt(tools_.pool.read_blocks(first, count));
  if (!blocks &&
      (blocks.error().code() == Code::kDamaged || blocks.error().code() == Code::kUnavailable)) {
    co_return false;
  }
  co_await keep_live(first, unwrap(std::move(blocks)));
  co_return true;
}

Task<> Mover::keep_live(pool::Address first, std::vector<pool::Block> blocks) {
  std::vector<uint8_t> live(blocks.size());
  std::vector<Task<>> lookups;
  for (size_t i = 0; i < blocks.size(); ++i) {
    if (blocks[i].tag >= pool::kPageTag) {
      with_pages_.insert(first.segment);
    } else {
      lookups.push_back(find_out(pool::block_of(blocks[i].tag), first + i, live[i]));
    }
  }
  co_await run_all(tools_.meta.env, std::move(lookups), kLookupsInFlight);
  for (size_t i = 0; i < blocks.size(); ++i) {
    if (live[i] == 0) continue;
    survivors_.push_back({blocks[i].tag, Bytes::copy(blocks[i].data), blocks[i].checksum});
    if (survivors_.size() == pool::kMaxSegmentBlocks) co_await write_survivors();
  }
}

Task<> Mover::find_out(uint64_t block, pool::Address address, uint8_t& live) {
  const map::Extents found = co_await map_.lookup({block, 1});
  live = !found.empty() && found.front().address == address ? 1 : 0;
}

Task<> Mover::write_survivors() {
  if (survivors_.empty()) co_return;
  std::vector<pool::Block> blocks = std::exchange(survivors_, {});
  const auto block_of = [](const pool::Block& block) { return pool::block_of(block.tag); };
  std::ranges::sort(blocks, {}, block_of);
  if (conversion_) {
    blocks =
        co_await compute(tools_.meta.env, [all = std::move(blocks), how = *conversion_]() mutable {
          for (pool::Block& block : all) {
            if (!pool::is_packed(block.data)) block = pool::pack(block, how.key, how.effort);
          }
          return std::move(all);
        });
  }
  // Blocks with a former key will soon be dead, and others must not keep them on the drive.
  const auto later = std::ranges::stable_partition(blocks, std::not_fn(has_second_key));
  std::vector<pool::Block> apart(later.begin(), later.end());
  blocks.erase(later.begin(), later.end());
  co_await write(std::move(blocks));
  co_await write(std::move(apart));
}

Task<> Mover::write(std::vector<pool::Block> blocks) {
  if (blocks.empty()) co_return;
  const pool::Address first = co_await sink_.write(blocks);
  for (size_t i = 0; i < blocks.size(); ++i) {
    map::append(moves_, {{pool::block_of(blocks[i].tag), 1}, first + i});
  }
  *cleaned_.add_survivors() = to_message(pool::segment_of(first, blocks));
}

}  // namespace millpond::cleaner
