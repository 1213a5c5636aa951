// A pool in memory, and a trivial model of a map to compare against.
#pragma once

#include <map>
#include <random>

#include "sim/world/world.h"
#include "storage/map/layer_map.h"

namespace millpond::map {

class FakePool : public pool::BlockSource, public pool::SegmentSink {
 public:
  explicit FakePool(Env& env) : env_(env) {}

  Task<Rope> read(pool::Address address, uint32_t count, uint64_t tag, pool::Purpose) override {
    ++reads;
    co_await env_.sleep(1ms);
    const auto segment = segments.find(address.segment);
    if (segment == segments.end()) throw Error(Code::kStale, "no such segment");
    const pool::Block& block = segment->second.at(address.slot);
    CHECK(count == 1 && block.tag == tag && address.group == group_of(address.segment));
    co_return Rope{block.data};
  }

  Task<pool::Address> write(std::vector<pool::Block> blocks) override {
    CHECK(!blocks.empty() && blocks.size() <= pool::kMaxSegmentBlocks);
    const pool::Address address = new_segment();
    blocks_written += blocks.size();
    segments[address.segment] = std::move(blocks);
    co_await env_.sleep(1ms);
    co_return address;
  }

  // The name of a segment of data, which is never stored.
  pool::Address new_segment() {
    ++next.counter;
    return {next, group_of(next), 0};
  }

  pool::SegmentId next{.layer = 0x9e3779b97f4a7c15, .term = 1};
  std::map<pool::SegmentId, std::vector<pool::Block>> segments;
  uint64_t reads = 0;
  uint64_t blocks_written = 0;

 private:
  static GroupId group_of(pool::SegmentId id) { return 1 + id.counter * 7 % 200; }

  Env& env_;
};

// One entry for each block.
class Model {
 public:
  void apply(const Extents& changes) {
    for (const Extent& change : changes) {
      for (uint64_t block = change.blocks.first; block < change.blocks.end(); ++block) {
        blocks_[block] = change.clip({block, 1}).address;
      }
    }
  }

  Extents lookup(BlockRange range, bool with_zeros) const {
    Extents extents;
    for (auto at = blocks_.lower_bound(range.first); at != blocks_.lower_bound(range.end()); ++at) {
      if (with_zeros || at->second) append(extents, {{at->first, 1}, at->second});
    }
    return extents;
  }

 private:
  std::map<uint64_t, std::optional<pool::Address>> blocks_;
};

struct Rig {
  explicit Rig(uint64_t cache_bytes = 64 * kMiB, uint64_t seed = 1)
      : random(seed), cache(process.env(), pool, cache_bytes) {}

  template <class T>
  T run(Task<T> task) {
    return world.run(process, std::move(task), 1000h);
  }

  uint64_t below(uint64_t limit) { return random() % limit; }

  // Up to `count` extents of up to `longest` blocks, laid out as a destage would.
  Extents scatter(size_t count, uint64_t disk_blocks, uint64_t longest = 1, int zero_percent = 0) {
    std::vector<uint64_t> firsts(count);
    for (uint64_t& first : firsts) first = below(disk_blocks);
    std::ranges::sort(firsts);
    Extents changes;
    pool::Address at = pool.new_segment();
    for (const uint64_t first : firsts) {
      if (!changes.empty() && first < changes.back().blocks.end()) continue;
      const BlockRange blocks{first, 1 + below(longest)};
      if (std::cmp_less(below(100), zero_percent) || blocks.count > pool::kMaxSegmentBlocks) {
        append(changes, {blocks, std::nullopt});
        continue;
      }
      if (at.slot + blocks.count > pool::kMaxSegmentBlocks) at = pool.new_segment();
      append(changes, {blocks, at});
      at = at + blocks.count;
    }
    return changes;
  }

  sim::World world;
  sim::Process& process = world.process("host");
  std::mt19937_64 random;
  FakePool pool{process.env()};
  PageCache cache;
};

inline pb::Layer record_of(const LayerMap& map, LayerId parent = 0) {
  pb::Layer layer;
  layer.set_parent(parent);
  map.store_in(layer);
  return layer;
}

template <class Call>
std::optional<Code> code_of(Call call) {
  try {
    call();
  } catch (const Error& error) {
    return error.code();
  }
  return std::nullopt;
}

}  // namespace millpond::map
