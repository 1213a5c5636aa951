#include "host/disk/bases.h"

#include <algorithm>
#include <map>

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

// An ordinary read refuses a block that has lost sectors. Under a patch it would stay in use, and
// count as a loss, after the guest had written them all again.
Task<std::vector<Remains>> read_with_losses(const Below& below, const Ground& ground) {
  std::vector<pool::Step> steps;
  steps.reserve(ground.reads.size());
  for (const auto& read : ground.reads) steps.push_back({read.address, read.count});
  const auto runs = co_await below.pool.fetch_unpacked(std::move(steps), pool::Purpose::kDestage);
  std::vector<Remains> blocks;
  for (size_t i = 0; i < runs.size(); ++i) {
    for (uint32_t slot = 0; slot < runs[i].count(); ++slot) {
      const pool::Seal seal = runs[i].seal(slot);
      blocks.push_back(
          {runs[i].data.slice(slot * kBlockBytes, kBlockBytes), pool::lost_in(seal.tag())});
      if (pool::block_of(seal.tag()) != ground.reads[i].tag + slot ||
          !is_intact(ground.reads[i].address + slot, seal, blocks.back().data)) {
        throw Error(Code::kDamaged, "a block is not the one that its map names");
      }
    }
  }
  co_return blocks;
}

// Nothing if they are to stay where they are.
Task<std::optional<std::vector<Remains>>> read_data(const Below& below, const Ground& ground) {
  Result<Rope> data = co_await attempt(below.pool.read_scattered(ground.reads));
  if (data || (data.error().code() == Code::kStale && below.missing == Missing::kStale)) {
    std::vector<Remains> blocks;
    for (Bytes& block : unwrap(std::move(data))) blocks.push_back({std::move(block)});
    co_return blocks;
  }
  if (data.error().code() == Code::kDamaged) {
    if (auto blocks = co_await attempt(read_with_losses(below, ground))) {
      co_return std::move(*blocks);
    }
  }
  probe("disk.base_left_unread");
  co_return std::nullopt;
}

Task<> read_window(const Below& below, std::span<const uint64_t> blocks, std::span<Remains> bases) {
  co_await below.env.sleep(0ns);
  Ground ground;
  std::vector<Task<>> lookups;
  for (const map::BlockRange run : runs_of(blocks)) {
    lookups.push_back(survey_run(below.view, below.image, run, ground));
  }
  co_await run_all(below.env, std::move(lookups), kLookupsAtOnce);
  // Each takes its checksum at once, since more waits follow.
  std::map<uint64_t, Remains> patches;
  for (const Patch& patch : co_await fetch_patches(below.pool, std::move(ground.patches))) {
    patches[patch.block] = {.data = patch.data,
                            .is_unread = true,
                            .patched = static_cast<pool::Sectors>(~patch.lacking)};
  }
  std::optional<std::vector<Remains>> data = co_await read_data(below, ground);

  const auto base_of = [&](uint64_t block) -> Remains& {
    return bases[std::ranges::lower_bound(blocks, block) - blocks.begin()];
  };
  std::ranges::fill(bases, Remains{Bytes::zeros(kBlockBytes)});
  for (const uint64_t block : ground.unread) base_of(block).is_unread = true;
  size_t next = 0;
  for (const pool::Client::Short& read : ground.reads) {
    for (Remains& base : std::span(&base_of(read.tag), read.count)) {
      if (data) base = std::move((*data)[next++]);
      base.is_unread = !data;
    }
  }
  for (auto& [block, patch] : patches) {
    Remains& base = base_of(block);
    // The assembler refuses one that has changed.
    if (base.is_unread || checksum(patch.data) != patch.checksum) {
      base = std::move(patch);
      continue;
    }
    probe("disk.patch_completed");
    const auto lacking = static_cast<pool::Sectors>(~patch.patched);
    base = {with_patches({base.data}, block * kBlockBytes, {{block, lacking, patch.data}}),
            static_cast<pool::Sectors>(base.lost & lacking)};
  }
}

// To give a patch up cannot be undone, so the pools themselves must have read every copy and found
// it wrong. The shards, which ordinary reads go to, do not know that a log is missing.
// Nodes that are no longer asked may have a good copy too, until an operator says otherwise.
Task<> require_proof_of_loss(const Below& below, map::Extent patch) {
  const pool::Address address = *patch.address;
  std::set<NodeId> absent = below.pool.absent_keepers(address.group);
  const auto read = co_await attempt(below.pool.read_blocks(address, 1));
  absent.merge(below.pool.absent_keepers(address.group));
  for (const NodeId node : below.given_up) absent.erase(node);
  const bool is_lost = read ? pool::block_of(read->front().tag) != patch.blocks.first
                            : means_lost(read.error(), below.missing);
  if (is_lost && absent.empty()) co_return;
  probe("disk.patch_awaited");
  throw Error(Code::kStale, "the block at byte {} is partly in {}, on {}",
              map::patched_by(patch.blocks).first * kBlockBytes, describe(address.segment),
              is_lost ? "nodes that have been removed or replaced: start one with its old drives, "
                        "or give them up with `millpond disk accept-loss`"
                      : "a log or pool that may come back");
}

// A block is lost only with the patch that it has: nothing else says which sectors
// that replaced.
Task<> salvage_into(const Below& below, uint64_t block, Remains& base) {
  const Result<> read = co_await attempt(read_window(below, {&block, 1}, {&base, 1}));
  if (read) co_return;
  if (!means_lost(read.error(), below.missing)) throw Error(read.error());
  // Throws again if it is a page of the map that cannot be read.
  Ground ground;
  co_await survey_run(below.view, below.image, {block, 1}, ground);
  if (ground.patches.empty()) throw Error(read.error());
  co_await require_proof_of_loss(below, ground.patches.front());
}

Task<> salvage_rest(const Below& below, std::span<const uint64_t> blocks,
                    std::span<Remains> bases) {
  const auto is_gone = [](const Remains& base) { return base.lost == pool::kAllSectors; };
  for (int round = 0; round < kSalvageRounds && std::ranges::any_of(bases, is_gone); ++round) {
    if (round > 0) co_await below.env.sleep(kSalvagePause);
    std::vector<Task<>> reads;
    for (size_t i = 0; i < blocks.size(); ++i) {
      if (is_gone(bases[i])) reads.push_back(salvage_into(below, blocks[i], bases[i]));
    }
    co_await run_all(below.env, std::move(reads), kLookupsAtOnce);
  }
}

}  // namespace

Task<std::vector<Remains>> read_bases(const Below& below, std::span<const uint64_t> blocks) {
  std::vector<Remains> bases(blocks.size(), {Bytes::zeros(kBlockBytes), pool::kAllSectors});
  std::vector<Task<>> windows;
  for (size_t done = 0; done < blocks.size(); done += kBlocksPerWindow) {
    const size_t count = std::min(kBlocksPerWindow, blocks.size() - done);
    windows.push_back(
        read_window(below, blocks.subspan(done, count), std::span(bases).subspan(done, count)));
  }
  const Result<> read = co_await attempt(run_all(below.env, std::move(windows), kWindowsAtOnce));
  if (!read && !means_lost(read.error(), below.missing)) throw Error(read.error());
  if (!read) co_await salvage_rest(below, blocks, bases);
  co_return bases;
}

}  // namespace millpond::disk
