#include "storage/pool/extent_cache.h"

#include <algorithm>

#include "protocol/pool/unreadable.h"
#include "runtime/base/probe.h"

namespace millpond::pool {

namespace {

constexpr size_t kRingShare = 10;
constexpr uint32_t kGhostBlocks = 32;
constexpr size_t kSlabsTried = 4;
constexpr size_t kSlabsGivenBackAtOnce = 16;
// Searches that find no room look at this many extents for each block that is read.
constexpr size_t kExtentsSearchedForABlock = 16;
// A favoured block must not be turned away while there is much that it could displace.
constexpr size_t kSlabsTriedForFavoured = 256;
// After this many cachefuls, what has never been read again gives way to anything.
constexpr uint64_t kCachefulsOfGrace = 16;

bool is_blank(const Seal& seal) {
  return (seal.tag() == 0 && seal.checksum == 0) || is_unreadable(seal);
}

}  // namespace

ExtentCache::ExtentCache(Env& env, uint64_t capacity_bytes, Check check, Keeps keeps)
    : arena_(env, capacity_bytes, keeps),
      check_(check),
      keeps_(keeps),
      main_slabs_(arena_.most_slabs() - ceil_div(arena_.most_slabs(), kRingShare)) {}

bool ExtentCache::borrow_at_most(uint64_t bytes) {
  std::vector<std::unique_ptr<Slab>> given_back;  // to be unmapped without the lock
  const std::lock_guard lock(mutex_);
  const size_t excess = arena_.borrow_at_most(bytes);
  while (given_back.size() < std::min(excess, kSlabsGivenBackAtOnce)) {
    Slab& slab = *arena_.slabs().back();
    empty(slab);
    if (ring_open_ == &slab) ring_open_ = nullptr;
    given_back.push_back(arena_.give_back());
  }
  return given_back.size() == excess;
}

uint64_t ExtentCache::held_bytes() const {
  const std::lock_guard lock(mutex_);
  return held_bytes_;
}

uint64_t ExtentCache::bytes_to_favour() const {
  const std::lock_guard lock(mutex_);
  return room_to_favour();
}

uint64_t ExtentCache::room_to_favour() const {
  const uint64_t most = main_slabs_ * arena_.slab_blocks();
  return (most - std::min(most, favoured_blocks_)) * kBlockBytes;
}

std::span<const ExtentCache::Entry> ExtentCache::entries_from(Address address) const {
  const auto found = segments_.find(address.segment);
  if (found == segments_.end()) return {};
  const Entries& entries = found->second;
  return {std::ranges::upper_bound(entries, address.slot, {}, &Entry::end), entries.end()};
}

ExtentCache::Entries::iterator ExtentCache::entry_of(Entries& entries, const Slab::Extent& extent) {
  return std::ranges::lower_bound(entries, extent.slot, {}, &Entry::slot);
}

// The check takes longest, and needs no lock.
uint32_t ExtentCache::find(Address address, uint32_t count, SealedRuns& runs) {
  const size_t before = runs.size();
  const uint32_t found = lend(address, count, runs);
  if (check_ == Check::kNo) return found;
  uint32_t intact = 0;
  for (size_t i = before; i < runs.size(); intact += runs[i++].count()) {
    if (is_intact(address + intact, runs[i])) continue;
    probe("pool.cached_block_spoiled");
    forget_if([&](const SegmentId& segment) { return segment == address.segment; });
    runs.resize(i);
    break;
  }
  return intact;
}

uint32_t ExtentCache::lend(Address address, uint32_t count, SealedRuns& runs) {
  const std::lock_guard lock(mutex_);
  const uint32_t end = address.slot + count;
  uint32_t slot = address.slot;
  for (const Entry& entry : entries_from(address)) {
    if (slot == end || entry.slot > slot) break;
    const uint32_t taken = std::min(end, entry.end()) - slot;
    Slab::Extent& extent = entry.extent();
    runs.push_back(entry.slab->lend(extent.at + slot - entry.slot, taken));
    extent.used_at = clock_ += taken;
    extent.proven = true;
    slot += taken;
  }
  return slot - address.slot;
}

ExtentCache::Gap ExtentCache::gap(Address address, uint32_t count) const {
  const std::lock_guard lock(mutex_);
  const uint32_t end = address.slot + count;
  uint32_t first = address.slot;  // that it lacks
  uint32_t held_from = first;
  uint32_t held_to = first;
  for (const Entry& entry : entries_from(address)) {
    if (entry.slot >= end) break;
    if (entry.slot <= first) first = entry.end();
    if (entry.slot > held_to) held_from = entry.slot;
    held_to = entry.end();
  }
  if (first >= end) return {count, 0};
  return {first - address.slot, (held_to >= end ? held_from : end) - first};
}

void ExtentCache::insert(Address address, const SealedRun& run, Favour favour) {
  const uint32_t count = run.count();
  const auto is_kept = [&](uint32_t i) {
    return !is_blank(run.seal(i)) && (keeps_ == Keeps::kAny || !is_packed(run.block(i)));
  };
  for (uint32_t from = 0; from < count;) {
    const std::lock_guard lock(mutex_);
    const std::span<const Entry> next = entries_from(address + from);
    if (!next.empty() && next.front().slot <= address.slot + from) {
      from = next.front().end() - address.slot;
      continue;
    }
    const uint32_t limit = next.empty() ? count : std::min(count, next.front().slot - address.slot);
    uint32_t to = from;
    while (to < limit && is_kept(to)) ++to;
    from += to == from ? 1 : add(address + from, part_of(run, from, to - from), favour);
  }
}

// Says how many of them it has dealt with. It fills one slab at most, so that others get the lock.
uint32_t ExtentCache::add(Address address, const SealedRun& run, Favour favour) {
  const Claim claim{favour, time_away(address)};
  Slab* slab = place_for(claim);
  const bool favoured = slab != nullptr && favour == Favour::kYes;
  if (const bool full = slab == nullptr; full != is_full()) is_full_ = full;
  if (slab == nullptr) slab = place_in_ring();
  if (slab == nullptr) return run.count();
  const auto count = static_cast<uint8_t>(std::min(run.count(), slab->room()));
  append(*slab,
         {.segment = address.segment,
          .used_at = clock_ += count,
          .slot = static_cast<uint16_t>(address.slot),
          .at = static_cast<uint8_t>(slab->filled()),
          .count = count,
          .proven = claim.away.has_value(),
          .favoured = favoured},
         part_of(run, 0, count));
  return count;
}

void ExtentCache::append(Slab& slab, Slab::Extent extent, const SealedRun& run) {
  slab.put(extent.at, run);
  Entries& entries = segments_[extent.segment];
  held_bytes_ += run.data.size();
  if (extent.favoured) favoured_blocks_ += extent.count;
  const auto next = entry_of(entries, extent);
  if (next != entries.begin() && next[-1].end() == extent.slot && next[-1].slab == &slab) {
    Slab::Extent& last = next[-1].extent();
    if (&last == &slab.extents.back() && last.favoured == extent.favoured) {
      next[-1].count = last.count += extent.count;
      last.used_at = extent.used_at;
      return;
    }
  }
  entries.insert(next,
                 {&slab, extent.slot, extent.count, static_cast<uint8_t>(slab.extents.size())});
  slab.extents.push_back(extent);
}

Slab* ExtentCache::place_for(const Claim& claim) {
  const bool growing = arena_.slabs().size() < main_slabs_;
  if (main_open_ != nullptr && main_open_->room() > 0) return main_open_;
  if (growing) return main_open_ = &arena_.take();

  uint64_t& next_search_at = next_search_at_[claim.favour == Favour::kYes ? 1 : 0];
  if (clock_ < next_search_at) return nullptr;
  size_t searched = 0;
  const bool deserving = claim.favour == Favour::kYes && room_to_favour() > capacity_bytes() / 16;
  const auto leaves = [&](const Slab::Extent& extent) { return yields(extent, claim); };
  for (size_t left = std::min(main_slabs_, deserving ? kSlabsTriedForFavoured : kSlabsTried);
       left > 0; --left) {
    Slab& slab = *arena_.slabs()[main_hand_++ % main_slabs_];
    searched += slab.extents.size();
    uint32_t staying = 0;
    size_t staying_bytes = 0;
    for (const Slab::Extent& extent : slab.extents) {
      if (leaves(extent)) continue;
      staying += extent.count;
      staying_bytes += slab.bytes_in(extent);
    }
    const uint32_t gain = slab.room_beside(staying, staying_bytes);
    // What stays is moved up, which is not worth doing for a few blocks.
    if (4 * gain < slab.capacity || slab.is_lent()) continue;
    thin(slab, leaves);
    return main_open_ = &slab;
  }
  probe("pool.cache_had_no_room");
  next_search_at = clock_ + searched / kExtentsSearchedForABlock;
  return nullptr;
}

Slab* ExtentCache::place_in_ring() {
  if (ring_open_ != nullptr && ring_open_->room() > 0) return ring_open_;
  if (arena_.can_take()) return ring_open_ = &arena_.take();
  const size_t ring_slabs = arena_.slabs().size() - main_slabs_;
  for (size_t left = std::min(ring_slabs, kSlabsTried); left > 0; --left) {
    if (ring_hand_ >= ring_slabs) ring_hand_ = 0;
    Slab& slab = *arena_.slabs()[main_slabs_ + ring_hand_++];
    if (slab.is_lent()) continue;
    empty(slab);
    return ring_open_ = &slab;
  }
  return nullptr;
}

void ExtentCache::empty(Slab& slab) {
  thin(slab, [](const Slab::Extent& /*extent*/) { return true; });
}

bool ExtentCache::yields(const Slab::Extent& extent, const Claim& claim) const {
  if (extent.forgotten) return true;
  if (extent.favoured != (claim.favour == Favour::kYes)) return !extent.favoured;
  const uint64_t idle = clock_ - extent.used_at;
  return (claim.away && idle > 2 * *claim.away) ||
         (!extent.proven && idle > kCachefulsOfGrace * capacity_blocks());
}

void ExtentCache::thin(Slab& slab, absl::FunctionRef<bool(const Slab::Extent&)> leaves) {
  uint8_t kept = 0;
  uint8_t at = 0;
  for (Slab::Extent extent : slab.extents) {
    if (leaves(extent)) {
      if (!extent.forgotten) drop(slab, extent);
      continue;
    }
    if (extent.at != at) {
      slab.put(at, slab.lend(std::exchange(extent.at, at), extent.count));
      entry_of(segments_.at(extent.segment), extent)->index = kept;
    }
    slab.extents[kept++] = extent;
    at += extent.count;
  }
  slab.extents.resize(kept);
}

void ExtentCache::drop(const Slab& slab, Slab::Extent& extent) {
  const auto segment = segments_.find(extent.segment);
  segment->second.erase(entry_of(segment->second, extent));
  if (segment->second.empty()) segments_.erase(segment);
  count_out(slab, extent);

  const uint32_t end = extent.slot + extent.count;
  for (uint32_t slot = extent.slot; slot < end;) {
    const uint32_t count = std::min(end - slot, kGhostBlocks - slot % kGhostBlocks);
    uint32_t fingerprint = 0;
    Slab::Ghost* const row = ghost({.segment = extent.segment, .slot = slot}, fingerprint);
    if (row == nullptr) return;
    const auto blocks = static_cast<uint32_t>(((uint64_t{1} << count) - 1) << slot % kGhostBlocks);
    // A row has one time. The oldest stands for all its blocks, until one of them leaves again.
    if (row->fingerprint == fingerprint && (row->blocks & blocks) == 0) {
      row->blocks |= blocks;
    } else {
      *row = {fingerprint, blocks, extent.used_at};
    }
    slot += count;
  }
}

void ExtentCache::count_out(const Slab& slab, Slab::Extent& extent) {
  held_bytes_ -= slab.bytes_in(extent);
  if (extent.favoured) favoured_blocks_ -= extent.count;
  extent.forgotten = true;
}

// Null until the arena is whole.
Slab::Ghost* ExtentCache::ghost(Address address, uint32_t& fingerprint) {
  if (arena_.slabs().empty() || arena_.slabs().size() < arena_.most_slabs()) return nullptr;
  address.slot /= kGhostBlocks;
  const uint64_t hash = hash_of(address);
  fingerprint = static_cast<uint32_t>(hash);
  const uint64_t row = (hash >> 32) % capacity_blocks();
  return &arena_.slabs()[row / arena_.slab_blocks()]->ghosts[row % arena_.slab_blocks()];
}

std::optional<uint64_t> ExtentCache::time_away(Address address) {
  uint32_t fingerprint = 0;
  const Slab::Ghost* const row = ghost(address, fingerprint);
  if (row == nullptr || row->fingerprint != fingerprint ||
      (row->blocks >> address.slot % kGhostBlocks & 1) == 0) {
    return std::nullopt;
  }
  return clock_ - row->used_at;
}

void ExtentCache::favour(Address address, uint32_t count) {
  const std::lock_guard lock(mutex_);
  for (const Entry& entry : entries_from(address)) {
    if (entry.slot >= address.slot + count) break;
    if (!std::exchange(entry.extent().favoured, true)) favoured_blocks_ += entry.count;
  }
}

void ExtentCache::favour_none() {
  const std::lock_guard lock(mutex_);
  for (const std::unique_ptr<Slab>& slab : arena_.slabs()) {
    for (Slab::Extent& extent : slab->extents) extent.favoured = false;
  }
  favoured_blocks_ = 0;
}

void ExtentCache::forget_if(absl::FunctionRef<bool(const SegmentId&)> unwanted) {
  const std::lock_guard lock(mutex_);
  is_full_ = false;
  absl::erase_if(segments_, [&](const auto& segment) {
    if (!unwanted(segment.first)) return false;
    for (const Entry& entry : segment.second) count_out(*entry.slab, entry.extent());
    return true;
  });
}

}  // namespace millpond::pool
