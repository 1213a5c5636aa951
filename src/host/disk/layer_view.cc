#include "host/disk/layer_view.h"

#include <algorithm>

#include "host/disk/fresh_view.h"
#include "host/disk/patches.h"
#include "host/disk/salvage.h"
#include "runtime/io/task_group.h"

namespace millpond::disk {
namespace {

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

template <class T>
Task<> assign(T& to, Task<T> task) {
  to = co_await std::move(task);
}

// From the whole blocks that a range of bytes touches.
void trim(Rope& rope, uint64_t offset, uint64_t length) {
  const uint64_t excess = round_up(offset + length, kBlockBytes) - (offset + length);
  if (excess > 0) rope.back() = rope.back().slice(0, rope.back().size() - excess);
  if (offset % kBlockBytes > 0) rope.front() = rope.front().slice(offset % kBlockBytes);
  // A reply that waits for its client is counted by its length.
  if (length < kBlockBytes) rope = {Bytes::copy(flatten(rope))};
}

}  // namespace

std::vector<pool::Step> steps_of(const map::Extents& extents) {
  std::vector<pool::Step> steps;
  steps.reserve(extents.size());
  for (const auto& [blocks, address] : extents) {
    steps.push_back({*address, static_cast<uint32_t>(blocks.count)});
  }
  return steps;
}

std::optional<Rope> assemble(std::span<const map::Extent> extents, std::span<pool::SealedRun> runs,
                             uint64_t offset, uint64_t length) try {
  const map::BlockRange range = blocks_of(offset, length);
  Rope rope;
  uint64_t block = range.first;
  auto run = runs.begin();
  for (const auto& [blocks, address] : extents) {
    append_zeros(rope, blocks.first - block);
    for (block = blocks.first; block < blocks.end(); ++run) {
      pool::check_tags(*address, *run, std::exchange(block, block + run->count()));
      rope.push_back(std::move(run->data));
    }
  }
  append_zeros(rope, range.end() - block);
  trim(rope, offset, length);
  return rope;
} catch (const Error&) {
  return std::nullopt;
}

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

Task<map::Extents> LayerView::locate_patches(map::BlockRange range) const {
  if (!has_patches()) co_return {};
  co_return co_await locate(map::patches_of(range));
}

bool LayerView::try_locate_patches(map::BlockRange range, map::Extents& entries) const {
  entries.clear();
  if (below.has_patches()) return try_locate(map::patches_of(range), entries);
  if (top && top->has_patches() && !top->try_lookup(map::patches_of(range), entries)) return false;
  std::erase_if(entries, is_zeros);
  return true;
}

// A block with lost sectors can be of use only with a patch, or if the range covers it in part.
Task<Rope> LayerView::read(Env& env, pool::Client& pool, uint64_t offset, uint64_t length,
                           pool::Favour favour) const {
  map::Extents patches;
  const bool plain = try_locate_patches(blocks_of(offset, length), patches) && patches.empty();
  Task<Rope> read = plain ? read_intact(pool, offset, length, favour)
                          : read_patched(env, pool, offset, length, favour);
  if (plain && (offset | length) % kBlockBytes == 0) return read;
  return read_or_salvage(env, pool, offset, length, std::move(read));
}

Task<Rope> LayerView::read_or_salvage(Env& env, pool::Client& pool, uint64_t offset,
                                      uint64_t length, Task<Rope> read) const {
  Result<Rope> data = co_await attempt(std::move(read));
  // What a patch has is right even if the block under it is missing, be that for good or not.
  const Missing missing = has_patches() ? Missing::kLost : Missing::kStale;
  if (data || !means_lost(data.error(), missing)) co_return unwrap(std::move(data));
  Result<Rope> rest = co_await attempt(salvage_range(env, pool, *this, offset, length, missing));
  co_return unwrap(std::move(rest || !may_pass(data.error()) ? rest : data));
}

Task<Rope> LayerView::read_patched(Env& env, pool::Client& pool, uint64_t offset, uint64_t length,
                                   pool::Favour favour) const {
  map::Extents entries = co_await locate_patches(blocks_of(offset, length));
  if (entries.empty()) co_return co_await read_intact(pool, offset, length, favour);
  Rope data;
  Patches patches;
  std::vector<Task<>> both;
  both.push_back(assign(data, read_intact(pool, offset, length, favour)));
  both.push_back(assign(patches, read_patches(pool, std::move(entries))));
  co_await run_all(env, std::move(both));
  co_return Rope{with_patches(data, offset, patches)};
}

Task<Rope> LayerView::read_intact(pool::Client& pool, uint64_t offset, uint64_t length,
                                  pool::Favour favour) const {
  const map::BlockRange range = blocks_of(offset, length);
  map::Extents extents;
  if (!try_locate(range, extents)) extents = co_await locate(range);

  Rope rope;
  if (extents.size() == 1 && extents.front().blocks == range) {
    rope = co_await pool.read_for_guest(*extents.front().address, range.count, range.first, favour);
  } else {
    std::vector<pool::SealedRuns> parts = co_await pool.read_all(steps_of(extents), favour);
    uint64_t block = range.first;
    for (size_t i = 0; i < parts.size(); ++i) {
      append_zeros(rope, extents[i].blocks.first - block);
      pool::check_tags(*extents[i].address, parts[i], extents[i].blocks.first);
      for (pool::SealedRun& run : parts[i]) rope.push_back(std::move(run.data));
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
  pool::SealedRuns runs;
  for (const auto& [blocks, address] : scratch) {
    if (pool.cache().find(*address, blocks.count, runs) < blocks.count) return {};
  }
  std::optional<Rope> rope = assemble(scratch, runs, offset, length);
  if (!rope) return {};
  const uint64_t blocks = map::count_data(scratch);
  Patches patches;
  if (blocks > 0 &&
      !(try_locate_patches(range, scratch) && try_read_patches(pool, scratch, patches))) {
    return {};
  }
  pool.counts().all += blocks + patches.size();
  if (!patches.empty()) rope = Rope{with_patches(*rope, offset, patches)};
  return rope;
}

}  // namespace millpond::disk
