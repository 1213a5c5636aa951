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
                   std::span<const uint64_t> blocks, std::span<Bytes> bases) {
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
  std::ranges::fill(bases, Bytes::zeros(kBlockBytes));
  Bytes* next = data.data();
  for (const pool::Client::Short& read : reads) {
    const auto index = std::ranges::lower_bound(blocks, read.tag) - blocks.begin();
    std::move(next, next + read.count, bases.begin() + index);
    next += read.count;
  }
}

}  // namespace

Task<std::vector<Bytes>> read_bases(Env& env, pool::Client& pool, const LayerView& view,
                                    std::span<const uint64_t> blocks) {
  std::vector<Bytes> bases(blocks.size());
  std::vector<Task<>> windows;
  for (size_t done = 0; done < blocks.size(); done += kBlocksPerWindow) {
    const size_t count = std::min(kBlocksPerWindow, blocks.size() - done);
    windows.push_back(read_window(env, pool, view, blocks.subspan(done, count),
                                  std::span(bases).subspan(done, count)));
  }
  co_await run_all(env, std::move(windows), kWindowsAtOnce);
  co_return bases;
}

}  // namespace millpond::disk
