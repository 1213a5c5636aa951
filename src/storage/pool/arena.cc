#include "storage/pool/arena.h"

#include <algorithm>

namespace millpond::pool {

namespace {

// For each block: its seal, an extent and its entry in the index, a ghost, and the alignment.
constexpr uint64_t kBookkeepingBytes = 160;
constexpr uint64_t kMostSlabBlocks = 64;
constexpr uint64_t kFewestSlabBlocks = 4;
constexpr uint64_t kSlabsOfASmallArena = 32;
constexpr size_t kSlabsForEachJob = 4;
constexpr size_t kMostSpares = 64;

uint64_t blocks_within(uint64_t bytes) { return bytes / (kBlockBytes + kBookkeepingBytes); }

}  // namespace

Slab::Slab(uint32_t blocks)
    : capacity(blocks),
      memory(Bytes::allocate_aligned(blocks * (kBlockBytes + sizeof(Seal)))),
      extents(blocks),
      ghosts(blocks) {
  extents.clear();
  for (size_t at = 0; at < memory.size(); at += kBlockBytes) memory.mutable_data()[at] = 0;
}

SealedRun Slab::lend(uint32_t at, uint32_t count) const {
  return {memory.slice(capacity * kBlockBytes + at * sizeof(Seal), count * sizeof(Seal)),
          memory.slice(at * kBlockBytes, count * kBlockBytes)};
}

void Slab::put(uint32_t at, ByteSpan seals, ByteSpan data) {
  CHECK(at * kBlockBytes + data.size() <= capacity * kBlockBytes);
  uint8_t* const start = memory.mutable_data();
  std::memmove(start + at * kBlockBytes, data.data(), data.size());
  std::memmove(start + capacity * kBlockBytes + at * sizeof(Seal), seals.data(), seals.size());
}

Arena::Arena(Env& env, uint64_t capacity_bytes)
    : env_(env),
      slab_blocks_(std::clamp(blocks_within(capacity_bytes) / kSlabsOfASmallArena,
                              kFewestSlabBlocks, kMostSlabBlocks)),
      most_slabs_(blocks_within(capacity_bytes) / slab_blocks_),
      maker_(env) {}

Slab& Arena::take() {
  CHECK(slabs_.size() < most_slabs_);
  if (spares_.empty()) spares_.push_back(std::make_unique<Slab>(slab_blocks_));
  slabs_.push_back(std::move(spares_.back()));
  spares_.pop_back();
  if (maker_.empty() && wants_spares()) maker_.spawn(make_spares());
  return *slabs_.back();
}

void Arena::commit() {
  committed_ = true;
  if (maker_.empty()) maker_.spawn(make_spares());
}

bool Arena::wants_spares() const {
  if (committed_) return slabs_.size() + spares_.size() < most_slabs_;
  return spares_.size() + kSlabsForEachJob <=
         std::min({kMostSpares, slabs_.size(), most_slabs_ - slabs_.size()});
}

Task<> Arena::make_spares() {
  while (wants_spares()) {
    auto made = co_await compute(env_, [blocks = slab_blocks_] {
      std::array<std::unique_ptr<Slab>, kSlabsForEachJob> slabs;
      for (auto& slab : slabs) slab = std::make_unique<Slab>(blocks);
      return slabs;
    });
    for (auto& slab : made) {
      if (slabs_.size() + spares_.size() < most_slabs_) spares_.push_back(std::move(slab));
    }
  }
}

}  // namespace millpond::pool
