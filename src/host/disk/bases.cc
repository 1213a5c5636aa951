#include "host/disk/bases.h"

#include <algorithm>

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

Task<> read_window(Env& env, pool::Client& pool, const LayerView& view,
                   std::span<const uint64_t> blocks, std::span<Remains> bases) {
  co_await env.sleep(0ns);
  std::vector<Task<map::Extents>> lookups;
  for (const map::BlockRange run : runs_of(blocks)) lookups.push_back(view.locate(run));
  std::vector<pool::Client::Short> reads;
  for (const map::Extents& found : co_await gather(env, std::move(lookups), kLookupsAtOnce)) {
    for (const auto& [range, address] : found) {
      reads.push_back({*address, static_cast<uint32_t>(range.count), range.first});
    }
  }
  Rope data = co_await pool.read_scattered(reads);
  std::ranges::fill(bases, Remains{Bytes::zeros(kBlockBytes)});
  Bytes* next = data.data();
  for (const pool::Client::Short& read : reads) {
    const auto index = std::ranges::lower_bound(blocks, read.tag) - blocks.begin();
    for (Remains& base : bases.subspan(index, read.count)) base.data = std::move(*next++);
  }
}

Task<> salvage_into(pool::Client& pool, const LayerView& view, uint64_t block, Remains& base) {
  base = co_await salvage_block(pool, view, block);
}

Task<> salvage_rest(Env& env, pool::Client& pool, const LayerView& view,
                    std::span<const uint64_t> blocks, std::span<Remains> bases) {
  const auto is_gone = [](const Remains& base) { return base.lost == pool::kAllSectors; };
  for (int round = 0; round < kSalvageRounds && std::ranges::any_of(bases, is_gone); ++round) {
    if (round > 0) co_await env.sleep(kSalvagePause);
    std::vector<Task<>> reads;
    for (size_t i = 0; i < blocks.size(); ++i) {
      if (is_gone(bases[i])) reads.push_back(salvage_into(pool, view, blocks[i], bases[i]));
    }
    co_await run_all(env, std::move(reads), kLookupsAtOnce);
  }
}

}  // namespace

Task<std::vector<Remains>> read_bases(Env& env, pool::Client& pool, const LayerView& view,
                                      std::span<const uint64_t> blocks) {
  std::vector<Remains> bases(blocks.size(), {.lost = pool::kAllSectors});
  std::vector<Task<>> windows;
  for (size_t done = 0; done < blocks.size(); done += kBlocksPerWindow) {
    const size_t count = std::min(kBlocksPerWindow, blocks.size() - done);
    windows.push_back(read_window(env, pool, view, blocks.subspan(done, count),
                                  std::span(bases).subspan(done, count)));
  }
  const Result<> read = co_await attempt(run_all(env, std::move(windows), kWindowsAtOnce));
  if (!read && read.error().code() != Code::kDamaged) throw Error(read.error());
  if (!read) co_await salvage_rest(env, pool, view, blocks, bases);
  co_return bases;
}

}  // namespace millpond::disk
