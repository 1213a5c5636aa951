// What maps and views cost in memory, pool writes and CPU time, over a pool in memory.
#include <ctime>

#include "storage/map/chain.h"
#include "unit/map/fixture.h"

namespace millpond::map {
namespace {

constexpr uint64_t kDiskBlocks = 40 * kGiB / kBlockBytes;
constexpr int kLookups = 500'000;

double cpu_ns() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e9 + static_cast<double>(time.tv_nsec);
}

double ratio(auto a, auto b) { return static_cast<double>(a) / static_cast<double>(b); }

template <class Map>
Task<double> time_lookups(Rig& rig, const Map& map, uint64_t blocks) {
  const double start = cpu_ns();
  for (int i = 0; i < kLookups; ++i) co_await map.lookup({rig.below(blocks), 1});
  co_return (cpu_ns() - start) / kLookups;
}

void age_a_map(size_t batch, uint64_t writes) {
  Rig rig(kGiB);
  pb::Layer layer;
  layer.set_parent(1);
  LayerMap map(rig.cache, layer);
  double cpu = 0;
  uint64_t most_pages = 0;
  size_t most_root = 0;
  for (uint64_t done = 0; done < writes; done += batch) {
    Extents changes = rig.scatter(batch, kDiskBlocks);
    const uint64_t pages = rig.pool.blocks_written;
    const double start = cpu_ns();
    map = rig.run(map.apply(std::move(changes), rig.pool));
    cpu += cpu_ns() - start;
    map.store_in(layer);
    most_pages = std::max(most_pages, rig.pool.blocks_written - pages);
    most_root = std::max(most_root, layer.map().size());
    rig.pool.segments.clear();
  }
  fmt::print("{:8} {:9} {:11.1f} {:8.1f}% {:10} {:9} {:11.0f} {:10.0f}\n", batch,
             layer.data_blocks(), ratio(rig.cache.used_bytes(), layer.data_blocks()),
             100 * ratio(rig.pool.blocks_written, writes), most_pages, most_root,
             ratio(cpu, writes), rig.run(time_lookups(rig, map, kDiskBlocks)));
}

// The layers above the oldest share 200,000 scattered writes, so depth alone differs.
void read_a_chain(LayerId depth) {
  constexpr uint64_t kBlocks = 4 * kGiB / kBlockBytes;
  Rig rig(kGiB);
  Chains chains(rig.cache);
  Chain chain;
  std::vector<LayerMap> maps;
  for (LayerId id = 1; id <= depth; ++id) {
    pb::Layer layer;
    layer.set_id(id);
    layer.set_parent(id - 1);
    const Extents changes = rig.scatter(id == 1 ? 200'000 : 200'000 / (depth - 1), kBlocks);
    maps.push_back(rig.run(LayerMap(rig.cache, layer).apply(changes, rig.pool)));
    maps.back().store_in(layer);
    chain = chains.extend(chain, {layer, 1});
  }

  const uint64_t pages = rig.cache.used_bytes();
  double start = cpu_ns();
  for (uint64_t block = 0; block < kBlocks; block += 1024) rig.run(chain.lookup({block, 1}));
  const double views_ms = (cpu_ns() - start) / 1e6;
  const double viewed = rig.run(time_lookups(rig, chain, kBlocks));

  start = cpu_ns();
  for (int i = 0; i < kLookups / 100; ++i) {
    const BlockRange range{rig.below(kBlocks), 1};
    for (size_t at = maps.size(); at > 0 && maps[at - 1].try_lookup(range)->empty();) --at;
  }
  const double walked = (cpu_ns() - start) / kLookups * 100;

  start = cpu_ns();
  rig.run(chain.lookup({0, kBlocks}));
  fmt::print("{:6} {:10.0f} {:12.0f} {:10} {:9.1f} {:14.1f}\n", depth, viewed, walked,
             (rig.cache.used_bytes() - pages) / kKiB, views_ms, (cpu_ns() - start) / 1e6);
}

}  // namespace
}  // namespace millpond::map

// NOLINTNEXTLINE(bugprone-exception-escape): an escaping error is reported well enough.
int main() {
  using namespace millpond::map;
  fmt::print("A 40 GiB disk under uniform 4 KiB writes\n");
  fmt::print("{:>8} {:>9} {:>11} {:>9} {:>10} {:>9} {:>11} {:>10}\n", "destage", "blocks",
             "bytes/block", "pages", "most pages", "most root", "ns/write", "ns/lookup");
  age_a_map(50, 100'000);
  age_a_map(50, 2'000'000);
  age_a_map(500, 100'000);
  age_a_map(500, 5'000'000);
  age_a_map(5000, 5'000'000);

  fmt::print("\nA chain over 4 GiB\n");
  fmt::print("{:>6} {:>10} {:>12} {:>10} {:>9} {:>14}\n", "depth", "ns/lookup", "ns, no view",
             "views KiB", "views ms", "whole range ms");
  for (const millpond::LayerId depth : {1, 2, 10, 100, 1000}) read_a_chain(depth);
}
