#include "storage/cleaner/mover.h"

#include "protocol/meta/catalog.h"
#include "protocol/pool/lost_sectors.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"
#include "storage/pool/copier.h"
#include "storage/pool/reach.h"

namespace millpond::cleaner {
namespace {

// One read of a victim. Longer ones would hold up the guests' reads behind them.
constexpr uint32_t kReadBlocks = 128;
constexpr size_t kLookupsInFlight = 16;
constexpr size_t kLeastApartBlocks = 16;
constexpr Duration kBootListPatience = 500ms;
constexpr int kMostLayersSearched = 64;

}  // namespace

Task<> Mover::learn_boot_order() {
  map::Extents extents = co_await map_.lookup(map::kBootListBlocks);
  if (extents.empty()) co_return;
  const Result<map::BootList> list = co_await attempt(with_timeout(
      tools_.meta.env, kBootListPatience, map::read_boot_list(tools_.pool, std::move(extents))));
  if (list) boot_order_ = BootOrder(*list);
}

// It is in whichever layer the disk was filling when its boots last changed.
Task<map::BootList> Mover::read_latest_boot_list(pb::Layer layer) {
  meta::Reader reader(tools_.meta);
  const DiskId id = layer.disk() != 0 ? layer.disk() : layer.made_for();
  const auto disk = co_await reader.get(meta::disks() / id);
  LayerId next = disk ? disk->record.layer() : layer.id();
  for (int depth = 0; next != 0 && depth < kMostLayersSearched; ++depth) {
    const auto found = co_await reader.get(meta::layers() / next);
    if (!found) break;
    map::Extents extents =
        co_await map::LayerMap(tools_.pages, found->record).lookup(map::kBootListBlocks);
    if (!extents.empty()) co_return co_await map::read_boot_list(tools_.pool, std::move(extents));
    next = found->record.parent();
  }
  co_return {};
}

Task<> Mover::recompress(const pb::Layer& layer) {
  recompresses_ = true;
  const Result<map::BootList> list = co_await attempt(
      with_timeout(tools_.meta.env, 4 * kBootListPatience, read_latest_boot_list(layer)));
  if (list) boot_order_ = BootOrder(*list);
}

Task<> Mover::empty(const Victims& victims) {
  if (survivors_.size() >= kLeastApartBlocks) co_await write_survivors();
  for (const pb::Segment& victim : victims) {
    const bool is_silent = tools_.pool.reach().is_silent(victim.group());
    Result<> done;
    if (!is_silent) done = co_await attempt(empty(from_message(victim)));
    if (is_silent || (remote_ != nullptr && !done && done.error().code() == Code::kUnavailable)) {
      probe("cleaner.victim_out_of_reach");
      *cleaned_.add_out_of_reach() = victim;
    } else {
      unwrap(done);
    }
  }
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

// None if no copy gives some block.
Task<std::vector<Mover::Survivor>> Mover::read(pool::Address first, uint32_t count) {
  std::vector<Survivor> found;
  if (remote_ != nullptr) {
    for (const pool::ListedBlock& block : co_await remote_->read_tags(first, count))
      found.push_back({block});
    co_return found;
  }
  Result<std::vector<pool::Block>> result = co_await attempt(tools_.pool.read_blocks(first, count));
  if (!result && pool::means_no_good_copy(result.error())) co_return found;
  std::vector<pool::Block> blocks = unwrap(std::move(result));
  for (pool::Block& block : blocks) {
    const pool::ListedBlock listed = pool::listing_of(first + found.size(), block);
    found.push_back({listed, std::move(block)});
  }
  co_return found;
}

Task<bool> Mover::try_keep_live(pool::Address first, uint32_t count) {
  std::vector<Survivor> found = co_await read(first, count);
  std::vector<uint8_t> live(found.size());
  std::vector<Task<>> lookups;
  for (size_t i = 0; i < found.size(); ++i) {
    if (found[i].listed.tag >= pool::kPageTag) {
      with_pages_.insert(first.segment);
    } else {
      lookups.push_back(find_out(found[i].number(), first + i, live[i]));
    }
  }
  co_await run_all(tools_.meta.env, std::move(lookups), kLookupsInFlight);
  for (size_t i = 0; i < found.size(); ++i) {
    if (live[i] == 0) continue;
    Survivor& survivor = survivors_.emplace_back(std::move(found[i]));
    survivor.rank = boot_order_.rank_of(survivor.number());
    if (remote_ != nullptr) continue;
    survivor.block.data = Bytes::copy(survivor.block.data);
    if (survivors_.size() == pool::kMaxSegmentBlocks) co_await write_fuller_kind();
  }
  co_return !found.empty();
}

Task<> Mover::find_out(uint64_t block, pool::Address address, uint8_t& live) {
  const map::Extents found = co_await map_.lookup({block, 1});
  live = !found.empty() && found.front().address == address ? 1 : 0;
}

// Only a segment's worth is held in memory. Boot blocks or the others, whichever are fewer, wait
// for more of their kind.
Task<> Mover::write_fuller_kind() {
  const auto others = std::ranges::partition(survivors_, BootOrder::is_of_boot, &Survivor::rank);
  const bool of_boot = 2 * others.size() < survivors_.size();
  const auto from = of_boot ? survivors_.begin() : others.begin();
  const auto to = of_boot ? others.begin() : survivors_.end();
  std::ranges::sort(from, to, {}, &Survivor::rank);
  co_await write_by_kind({from, to});
  survivors_.erase(from, to);
}

Task<> Mover::write_survivors() {
  std::ranges::sort(survivors_, {}, &Survivor::rank);
  for (std::span<Survivor> left = survivors_; !left.empty();) {
    const size_t count = std::min<size_t>(left.size(), pool::kMaxSegmentBlocks);
    co_await write_by_kind(left.first(count));
    left = left.subspan(count);
  }
  survivors_.clear();
}

// Blocks with a former key will soon be dead, and others must not keep them on the drive.
Task<> Mover::write_by_kind(std::span<Survivor> survivors) {
  const auto later = std::ranges::stable_partition(
      survivors, [](const Survivor& each) { return each.listed.tenant != packing::kSecondTenant; });
  for (const std::span part : {std::span(survivors.begin(), later.begin()), std::span(later)}) {
    const size_t apart =
        recompresses_ ? std::ranges::count_if(part, BootOrder::is_of_boot, &Survivor::rank) : 0;
    co_await write_segment(part.first(apart));
    co_await write_segment(part.subspan(apart));
  }
}

Task<> Mover::write_segment(std::span<Survivor> survivors) {
  if (survivors.empty()) co_return;
  const pool::StoredSegment segment = co_await store(survivors);
  const pool::Address first{segment.id, segment.group};
  for (size_t i = 0; i < survivors.size(); ++i) {
    map::append(moves_, {{survivors[i].number(), 1}, first + i});
  }
  *cleaned_.add_survivors() = to_message(segment);
}

std::optional<pb::Repacking> Mover::repacking_for(std::span<const Survivor> survivors) const {
  if (recompresses_ && !BootOrder::is_of_boot(survivors.front().rank)) {
    pb::Repacking how;
    how.set_recompresses(true);
    return how;
  }
  const auto is_plain = [](const Survivor& each) { return each.listed.bytes == kBlockBytes; };
  return std::ranges::any_of(survivors, is_plain) ? conversion_ : std::nullopt;
}

Task<pool::StoredSegment> Mover::store(std::span<Survivor> survivors) {
  std::optional<pb::Repacking> repacking = repacking_for(survivors);
  if (remote_ == nullptr) {
    std::vector<pool::Block> blocks;
    for (Survivor& each : survivors) blocks.push_back(std::move(each.block));
    if (repacking) blocks = co_await pool::repack(tools_.pool, std::move(blocks), *repacking);
    const pool::Address first = co_await sink_.write(blocks);
    co_return pool::segment_of(first, blocks);
  }
  std::vector<pool::ListedBlock> listed;
  for (const Survivor& each : survivors) listed.push_back(each.listed);
  const pool::Copied copied = co_await remote_->copy(std::move(listed), std::move(repacking));
  cleaned_.set_written_blocks(cleaned_.written_blocks() + survivors.size());
  cleaned_.set_written_bytes(cleaned_.written_bytes() + copied.stored_bytes);
  co_return copied.segment;
}

}  // namespace millpond::cleaner
