#include "host/disk/layer_view.h"

#include <algorithm>

#include "host/disk/salvage.h"
#include "runtime/io/task_group.h"

namespace millpond::disk {
namespace {

constexpr size_t kReadsAtOnce = 64;
// A longer read is unlikely to be cached, and its look-up should let the loop poll.
constexpr uint64_t kMostBlocksAtOnce = 512;

bool is_zeros(const map::Extent& extent) { return !extent.address; }

uint64_t blocks_in(const map::Extents& extents) {
  uint64_t count = 0;
  for (const map::Extent& extent : extents) count += extent.blocks.count;
  return count;
}

void append_zeros(Rope& rope, uint64_t blocks) {
  for (uint64_t left = blocks * kBlockBytes; left > 0; left -= rope.back().size()) {
    rope.push_back(Bytes::zeros(std::min(left, kMiB)));
  }
}

// From the whole blocks that a range of bytes touches.
void trim(Rope& rope, uint64_t offset, uint64_t length) {
  const uint64_t excess = round_up(offset + length, kBlockBytes) - (offset + length);
  if (excess > 0) rope.back() = rope.back().slice(0, rope.back().size() - excess);
  if (offset % kBlockBytes > 0) rope.front() = rope.front().slice(offset % kBlockBytes);
}

}  // namespace

Task<map::Extents> LayerView::locate(map::BlockRange range) const {
  map::Extents extents;
  if (top) extents = co_await top->lookup(range);
  if (extents.empty()) {
    extents = co_await below.lookup(range);
  } else if (blocks_in(extents) < range.count) {
    extents = map::overlay(co_await below.lookup(range), extents);
  }
  std::erase_if(extents, is_zeros);
  co_return extents;
}

// Only a block that the range covers in part can be of use with lost sectors.
bool LayerView::try_locate(map::BlockRange range, map::Extents& extents) const {
  extents.clear();
  if (range.count > kMostBlocksAtOnce || (top && !top->try_lookup(range, extents))) return false;
  if (blocks_in(extents) < range.count) {
    map::Extents lower;
    if (!below.try_lookup(range, extents.empty() ? extents : lower)) return false;
    if (!lower.empty()) extents = map::overlay(lower, extents);
  }
  std::erase_if(extents, is_zeros);
  return true;
}

Task<Rope> LayerView::read(Env& env, pool::Client& pool, uint64_t offset, uint64_t length,
                           pool::Favour favour) const {
  if ((offset | length) % kBlockBytes == 0) return read_intact(env, pool, offset, length, favour);
  return read_or_salvage(env, pool, offset, length, favour);
}

Task<Rope> LayerView::read_or_salvage(Env& env, pool::Client& pool, uint64_t offset,
                                      uint64_t length, pool::Favour favour) const {
  Result<Rope> read = co_await attempt(read_intact(env, pool, offset, length, favour));
  if (read || read.error().code() != Code::kDamaged) co_return unwrap(std::move(read));
  co_return co_await salvage_range(env, pool, *this, offset, length);
}

Task<Rope> LayerView::read_intact(Env& env, pool::Client& pool, uint64_t offset, uint64_t length,
                                  pool::Favour favour) const {
  const map::BlockRange range = blocks_of(offset, length);
  map::Extents extents;
  if (!try_locate(range, extents)) extents = co_await locate(range);
  const auto read_extent = [&](const map::Extent& extent) {
    return pool.read_for_guest(*extent.address, extent.blocks.count, extent.blocks.first, favour);
  };

  Rope rope;
  if (extents.size() == 1 && extents.front().blocks == range) {
    rope = co_await read_extent(extents.front());
  } else {
    std::vector<Task<Rope>> reads;
    reads.reserve(extents.size());
    for (const map::Extent& extent : extents) reads.push_back(read_extent(extent));
    const std::vector<Rope> parts = co_await gather(env, std::move(reads), kReadsAtOnce);
    uint64_t block = range.first;
    for (size_t i = 0; i < parts.size(); ++i) {
      append_zeros(rope, extents[i].blocks.first - block);
      rope.insert(rope.end(), parts[i].begin(), parts[i].end());
      block = extents[i].blocks.end();
    }
    append_zeros(rope, range.end() - block);
  }
  trim(rope, offset, length);
  co_return rope;
}

std::optional<Rope> LayerView::try_read(pool::Client& pool, uint64_t offset, uint64_t length,
                                        map::Extents& scratch) const {
  const map::BlockRange range = blocks_of(offset, length);
  if (!try_locate(range, scratch)) return {};
  Rope rope;
  uint64_t block = range.first;
  for (const auto& [blocks, address] : scratch) {
    append_zeros(rope, blocks.first - block);
    if (!pool.try_read(*address, blocks.count, blocks.first, rope)) return {};
    block = blocks.end();
  }
  append_zeros(rope, range.end() - block);
  trim(rope, offset, length);
  pool.counts().all += map::count_data(scratch);
  return rope;
}

}  // namespace millpond::disk
