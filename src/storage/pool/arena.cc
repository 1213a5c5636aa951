#include "storage/pool/arena.h"

#include <algorithm>

#include "runtime/base/pages.h"

namespace millpond::pool {

namespace {

// For each block: its seal, an extent and its entry in the index, a ghost, and the alignment.
constexpr uint64_t kBookkeepingBytes = 160;
constexpr uint64_t kMostSlabBlocks = 64;
constexpr uint64_t kFewestSlabBlocks = 4;
constexpr uint64_t kSlabsOfASmallArena = 32;
constexpr size_t kSlabsForEachJob = 4;
constexpr size_t kMostSpares = 64;

constexpr uint64_t most_bytes(Keeps keeps) {
  return keeps == Keeps::kAny ? kMostStoredBytes : kBlockBytes;
}
constexpr uint32_t slots_for(uint32_t blocks, Keeps keeps) {
  return keeps == Keeps::kAny ? 2 * blocks : blocks;
}

constexpr uint64_t cost_of_block(Keeps keeps) {
  return most_bytes(keeps) + slots_for(1, keeps) * kBookkeepingBytes;
}

// Within a slab's memory.
size_t seal_at(const Slab& slab, uint32_t at) {
  return slab.capacity * most_bytes(slab.keeps) + at * sizeof(Seal);
}
size_t bound_at(const Slab& slab, uint32_t at) {
  return seal_at(slab, slots_for(slab.capacity, slab.keeps)) +
         (slab.keeps == Keeps::kAny ? at * sizeof(uint32_t) : 0);
}

}  // namespace

Slab::Slab(uint32_t blocks, Keeps kind)
    : capacity(blocks), keeps(kind), extents(slots_for(blocks, kind)), ghosts(blocks) {
  extents.clear();
  memory = allocate_pages(bound_at(*this, slots_for(blocks, kind) + 1));
  for (size_t at = 0; at < memory.size(); at += kBlockBytes) memory.mutable_data()[at] = 0;
  std::fill(memory.mutable_data() + bound_at(*this, 0), memory.mutable_data() + memory.size(), 0);
}

uint32_t Slab::room_beside(uint32_t blocks, size_t bytes) const {
  if (keeps == Keeps::kPlain) return capacity - blocks;
  return std::min<uint32_t>(slots_for(capacity, keeps) - blocks,
                            capacity - ceil_div(bytes, kMostStoredBytes));
}

size_t Slab::start(uint32_t at) const {
  return keeps == Keeps::kPlain ? at * kBlockBytes : load<uint32_t>(memory, bound_at(*this, at));
}

SealedRun Slab::lend(uint32_t at, uint32_t count) const {
  SealedRun run{memory.slice(seal_at(*this, at), count * sizeof(Seal)),
                memory.slice(start(at), start(at + count) - start(at))};
  if (keeps == Keeps::kPlain) return run;
  run.bounds = memory.slice(bound_at(*this, at), (count + 1) * sizeof(uint32_t));
  return part_of(run, 0, count);  // which has no bounds if they are all plain
}

void Slab::put(uint32_t at, const SealedRun& run) {
  const size_t from = start(at);
  CHECK(from + run.data.size() <= seal_at(*this, 0) &&
        at + run.count() <= slots_for(capacity, keeps));
  uint8_t* const base = memory.mutable_data();
  std::memmove(base + from, run.data.data(), run.data.size());
  std::memmove(base + seal_at(*this, at), run.seals.data(), run.seals.size());
  if (keeps == Keeps::kPlain) return;
  std::array<uint32_t, slots_for(kMostSlabBlocks, Keeps::kAny)> ends{};
  for (uint32_t i = 0; i < run.count(); ++i) ends[i] = from + run.start(i + 1);
  std::memcpy(base + bound_at(*this, at + 1), ends.data(), run.count() * sizeof(uint32_t));
}

Arena::Arena(Env& env, uint64_t capacity_bytes, Keeps keeps)
    : env_(env),
      keeps_(keeps),
      slab_blocks_(std::clamp(capacity_bytes / cost_of_block(keeps) / kSlabsOfASmallArena,
                              kFewestSlabBlocks, kMostSlabBlocks)),
      most_slabs_(capacity_bytes / cost_of_block(keeps) / slab_blocks_),
      home_(maker_, env, *this) {}

size_t Arena::spare_slabs() const {
  const std::lock_guard lock(mutex_);
  return spares_.size();
}

Slab& Arena::take() {
  const std::lock_guard lock(mutex_);
  CHECK(can_take());
  if (spares_.empty()) spares_.push_back(std::make_unique<Slab>(slab_blocks_, keeps_));
  slabs_.push_back(std::move(spares_.back()));
  spares_.pop_back();
  start_maker();
  return *slabs_.back();
}

uint64_t Arena::borrowed_bytes() const {
  const std::lock_guard lock(mutex_);
  return (std::max(slabs_.size() + spares_.size(), most_slabs_) - most_slabs_) * slab_blocks_ *
         cost_of_block(keeps_);
}

size_t Arena::borrow_at_most(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  limit_ = most_slabs_ + bytes / cost_of_block(keeps_) / slab_blocks_;
  while (!spares_.empty() && slabs_.size() + spares_.size() > limit_) spares_.pop_back();
  start_maker();
  return std::max(slabs_.size(), limit_) - limit_;
}

std::unique_ptr<Slab> Arena::give_back() {
  const std::lock_guard lock(mutex_);
  CHECK(slabs_.size() > limit_);
  std::unique_ptr<Slab> slab = std::move(slabs_.back());
  slabs_.pop_back();
  return slab;
}

void Arena::commit() {
  const std::lock_guard lock(mutex_);
  committed_ = true;
  start_maker();
}

void Arena::start_maker() {
  if (!wants_spares() || std::exchange(is_making_, true)) return;
  maker_.tell([](Arena& arena) { return arena.make_spares(); });
}

bool Arena::wants_spares() const {
  if (committed_ && slabs_.size() + spares_.size() < most_slabs_) return true;
  return spares_.size() + kSlabsForEachJob <=
         std::min({kMostSpares, slabs_.size(), limit_ - std::min(limit_, slabs_.size())});
}

// Returns whether it wants more.
bool Arena::keep_spares(std::span<std::unique_ptr<Slab>> made) {
  const std::lock_guard lock(mutex_);
  for (auto& slab : made) {
    if (slabs_.size() + spares_.size() < limit_) spares_.push_back(std::move(slab));
  }
  return is_making_ = wants_spares();
}

Task<> Arena::make_spares() {
  for (bool wants_more = true; wants_more;) {
    auto made = co_await compute(env_, [blocks = slab_blocks_, keeps = keeps_] {
      std::array<std::unique_ptr<Slab>, kSlabsForEachJob> slabs;
      for (auto& slab : slabs) slab = std::make_unique<Slab>(blocks, keeps);
      return slabs;
    });
    wants_more = keep_spares(made);
  }
}

}  // namespace millpond::pool
