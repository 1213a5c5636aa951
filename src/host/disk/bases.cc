#include "host/disk/bases.h"

#include <algorithm>

#include "host/disk/patches.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"

namespace millpond::disk {
namespace {

constexpr size_t kBlocksPerWindow = 256;
constexpr size_t kWindowsAtOnce = 3;
// A lookup waits only if a page of a map must be read.
constexpr size_t kLookupsAtOnce = 8;
constexpr uint64_t kLongestRun = 16;
// Drives that fail reads for a moment must not cost a block for good.
constexpr int kSalvageRounds = 6;
constexpr Duration kSalvagePause = 1s;

// A misaligned write leaves two neighbours, which are one lookup and one read.
std::vector<map::BlockRange> runs_of(std::span<const uint64_t> blocks) {
  std::vector<map::BlockRange> runs;
  for (const uint64_t block : blocks) {
    if (!runs.empty() && runs.back().end() == block && runs.back().count < kLongestRun) {
      ++runs.back().count;
    } else {
      runs.push_back({block, 1});
    }
  }
  return runs;
}

// What lies under some runs of blocks. The lists are in no order.
struct Ground {
  std::vector<pool::Client::Short> reads;
  std::vector<map::Extent> patches;
  std::vector<uint64_t> unread;
};

bool has_entry(const map::Extents& extents, map::Extent entry) {
  return std::ranges::any_of(extents, [&](const map::Extent& extent) {
    return intersect(extent.blocks, entry.blocks).count > 0 && extent.clip(entry.blocks) == entry;
  });
}

bool has_patch(const map::Extents& patches, map::BlockRange block) {
  return std::ranges::any_of(patches, [&](const map::Extent& patch) {
    return intersect(patch.blocks, map::patches_of(block)).count > 0;
  });
}

Task<> survey_run(const LayerView& view, const map::Chain& image, map::BlockRange run,
                  Ground& ground) {
  map::Extents found;
  if (!view.try_locate(run, found)) found = co_await view.locate(run);
  if (found.empty()) co_return;
  map::Extents patches;
  if (!view.try_locate_patches(run, patches)) patches = co_await view.locate_patches(run);
  map::Extents inherited;
  if (!image.try_lookup(run, inherited)) inherited = co_await image.lookup(run);

  ground.patches.insert(ground.patches.end(), patches.begin(), patches.end());
  map::Extents needed;
  for (const map::Extent& extent : found) {
    for (map::BlockRange block{extent.blocks.first, 1}; block.first < extent.blocks.end();
         ++block.first) {
      if (has_entry(inherited, extent.clip(block)) && !has_patch(patches, block)) {
        ground.unread.push_back(block.first);
      } else {
        map::append(needed, extent.clip(block));
      }
    }
  }
  for (const auto& [range, address] : needed) {
    ground.reads.push_back({*address, static_cast<uint32_t>(range.count), range.first});
  }
}

Task<> read_window(Env& env, pool::Client& pool, const LayerView& view, const map::Chain& image,
                   std::span<const uint64_t> blocks, std::span<Remains> bases) {
  co_await env.sleep(0ns);
  Ground ground;
  std::vector<Task<>> lookups;
  for (const map::BlockRange run : runs_of(blocks)) {
    lookups.push_back(survey_run(view, image, run, ground));
  }
  co_await run_all(env, std::move(lookups), kLookupsAtOnce);
  Rope data = co_await pool.read_scattered(ground.reads);
  const Patches patches = co_await fetch_patches(pool, std::move(ground.patches));

  const auto base_of = [&](uint64_t block) -> Remains& {
    return bases[std::ranges::lower_bound(blocks, block) - blocks.begin()];
  };
  std::ranges::fill(bases, Remains{Bytes::zeros(kBlockBytes)});
  for (const uint64_t block : ground.unread) base_of(block).is_unread = true;
  Bytes* next = data.data();
  for (const pool::Client::Short& read : ground.reads) {
    for (Remains& base : std::span(&base_of(read.tag), read.count)) base.data = std::move(*next++);
  }
  for (const Patch& patch : patches) {
    probe("disk.patch_completed");
    Bytes& base = base_of(patch.block).data;
    base = with_patches({base}, patch.block * kBlockBytes, {patch});
  }
}

Task<> salvage_into(pool::Client& pool, const LayerView& view, uint64_t block, Missing missing,
                    Remains& base) {
  base = co_await salvage_block(pool, view, block, missing);
}

Task<> salvage_rest(Env& env, pool::Client& pool, const LayerView& view,
                    std::span<const uint64_t> blocks, Missing missing, std::span<Remains> bases) {
  const auto is_gone = [](const Remains& base) { return base.lost == pool::kAllSectors; };
  for (int round = 0; round < kSalvageRounds && std::ranges::any_of(bases, is_gone); ++round) {
    if (round > 0) co_await env.sleep(kSalvagePause);
    std::vector<Task<>> reads;
    for (size_t i = 0; i < blocks.size(); ++i) {
      if (is_gone(bases[i]))
        reads.push_back(salvage_into(pool, view, blocks[i], missing, bases[i]));
    }
    co_await run_all(env, std::move(reads), kLookupsAtOnce);
  }
}

}  // namespace

Task<std::vector<Remains>> read_bases(Env& env, pool::Client& pool, const LayerView& view,
                                      const map::Chain& image, std::span<const uint64_t> blocks,
                                      Missing missing) {
  std::vector<Remains> bases(blocks.size(), {.lost = pool::kAllSectors});
  std::vector<Task<>> windows;
  for (size_t done = 0; done < blocks.size(); done += kBlocksPerWindow) {
    const size_t count = std::min(kBlocksPerWindow, blocks.size() - done);
    windows.push_back(read_window(env, pool, view, image, blocks.subspan(done, count),
                                  std::span(bases).subspan(done, count)));
  }
  const Result<> read = co_await attempt(run_all(env, std::move(windows), kWindowsAtOnce));
  if (!read && !means_lost(read.error(), missing)) throw Error(read.error());
  if (!read) co_await salvage_rest(env, pool, view, blocks, missing, bases);
  co_return bases;
}

}  // namespace millpond::disk
