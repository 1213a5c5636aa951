#include "node/log/space.h"

#include <algorithm>

#include "protocol/log/protocol.h"

namespace millpond::logstore {

Space::Space(const Layout& layout)
    : layout_(layout), chunks_(layout.chunks), obtainable_(layout.chunks) {}

// The chunks that are kept for stronger claims.
uint32_t Space::reserve(Claim claim) const {
  uint32_t chunks = 0;
  if (claim < Claim::kCopy) chunks += 1;
  const uint32_t for_takeovers = std::max(obtainable_ < 12 ? 1U : 2U, obtainable_ / 16);
  const uint32_t shared_with_trims = for_takeovers > 1 ? 1 : 0;
  if (claim < Claim::kRecovery) chunks += for_takeovers - shared_with_trims;
  if (claim < Claim::kTrim) chunks += shared_with_trims;
  if (claim < Claim::kFront) chunks += std::max(1U, obtainable_ / 64);
  return chunks;
}

uint32_t Space::ordinary_chunks() const {
  const uint32_t others = reserve(Claim::kOrdinary) + 1;
  return std::max(obtainable_, others + 1) - others;
}

uint64_t Space::ordinary_bytes() const {
  return uint64_t{layout_.chunk_bytes} * (std::max(ordinary_chunks(), pinned_ + 1) - pinned_);
}

double Space::fill() const {
  const uint64_t chunks = std::max<size_t>(in_use_.size(), pinned_ + 1) - (pinned_ + 1);
  return static_cast<double>(chunks * layout_.chunk_bytes) / static_cast<double>(ordinary_bytes());
}

Generation Space::live_floor() const {
  for (const auto& [generation, id] : in_use_) {
    if (chunks_[id].held || chunks_[id].live_bytes > 0) return generation;
  }
  return 0;
}

bool Space::can_lend() const {
  return settling_keeps_up_ ? headroom_bytes() > 0 : used_bytes() <= lendable_bytes();
}

bool Space::needs_room() const { return used_bytes() >= whole_bytes() / 8 * 5; }

uint64_t Space::headroom_bytes() const {
  const uint64_t most = whole_bytes() / 8 * 7;
  return most - std::min(most, used_bytes());
}

bool Space::is_overlent() const { return pinned_bytes() > lendable_bytes(); }

uint64_t Space::room_for_records() const {
  return settling_keeps_up_ && can_lend() ? whole_bytes() : ordinary_bytes();
}

void Space::pin(ChunkId id) {
  CHECK(chunks_[id].held || chunks_[id].live_bytes > 0);
  if (chunks_[id].pins++ == 0) ++pinned_;
}

void Space::unpin(ChunkId id) {
  if (--chunks_[id].pins > 0) return;
  --pinned_;
  free_if_unused(id);
}

uint64_t Space::distance(uint64_t position) const {
  if (position >= kOverflowAt) return 1;
  const ChunkId id = layout_.chunk_at(position);
  return chunks_[id].generation * layout_.chunk_bytes + (position - layout_.start_of(id));
}

std::optional<ChunkId> Space::emptiest(const absl::btree_set<Generation>& except) const {
  std::optional<ChunkId> best;
  for (const auto& [generation, id] : in_use_) {
    if (chunks_[id].held || chunks_[id].pins > 0 || except.contains(generation)) continue;
    if (!best || chunks_[id].live_bytes < chunks_[*best].live_bytes) best = id;
  }
  return best;
}

bool Space::allows(Claim claim, uint32_t more_chunks) const {
  return free_chunks() >= reserve(claim) + more_chunks;
}

Space::Room Space::room(uint64_t head_bytes) const {
  // A long record may end a chunk early.
  constexpr uint64_t kLongest = log::room_for(log::kMaxDataBytes);
  const uint64_t per_chunk = std::max(layout_.chunk_bytes - kLongest, kLongest);
  const auto left_for = [&](Claim claim) {
    return allows(claim, 0) ? head_bytes + (free_chunks() - reserve(claim)) * per_chunk : 0;
  };
  const uint64_t kept = (reserve(Claim::kOrdinary) - reserve(Claim::kFront)) * per_chunk / 2;
  return {.ordinary = left_for(Claim::kOrdinary),
          .front = std::max(left_for(Claim::kFront), kept) - kept};
}

std::optional<ChunkId> Space::first_free() const {
  return free_.empty() ? std::nullopt : std::optional(*free_.begin());
}

void Space::open(ChunkId id, Generation generation) {
  CHECK(free_.erase(id) == 1 && in_use_.emplace(generation, id).second);
  chunks_[id] = {.generation = generation, .held = true};
  filled_bytes_ += layout_.chunk_bytes;
  changed_.notify_all();
}

void Space::close(ChunkId id) {
  chunks_[id].held = false;
  free_if_unused(id);
}

void Space::add(const Listing& listing) {
  live_pool_bytes_ += listing.pool_bytes();
  if (listing.entry.overflowed) {
    ++overflowed_[round_down(listing.entry.position(), kOverflowStride)];
    return;
  }
  Chunk& chunk = chunks_[layout_.chunk_at(listing.entry.position())];
  CHECK(chunk.held || chunk.live_bytes > 0);
  chunk.live_bytes += listing.stored_bytes();
  added_bytes_ += listing.stored_bytes();
  live_bytes_ += listing.stored_bytes();
  live_credits_ += listing.credits();
}

void Space::remove(const Listing& listing) {
  live_pool_bytes_ -= listing.pool_bytes();
  if (listing.entry.overflowed) {
    const auto batch = overflowed_.find(round_down(listing.entry.position(), kOverflowStride));
    if (--batch->second > 0) return;
    overflowed_.erase(batch);
    changed_.notify_all();
    return;
  }
  const ChunkId id = layout_.chunk_at(listing.entry.position());
  CHECK(chunks_[id].live_bytes >= listing.stored_bytes());
  chunks_[id].live_bytes -= listing.stored_bytes();
  live_bytes_ -= listing.stored_bytes();
  live_credits_ -= listing.credits();
  free_if_unused(id);
}

void Space::free_if_unused(ChunkId id) {
  if (chunks_[id].held || chunks_[id].live_bytes > 0 || chunks_[id].pins > 0) return;
  in_use_.erase(chunks_[id].generation);
  free_.insert(id);
  changed_.notify_all();
}

void Space::add_prepared() {
  free_.insert(prepared_++);
  set_can_grow(true);
}

void Space::set_aside(ChunkId id) {
  CHECK(is_forgotten(id));
  free_.erase(id);
  chunks_[id] = {.held = true};
}

void Space::set_can_grow(bool can_grow) {
  obtainable_ = can_grow ? layout_.chunks : prepared_;
  changed_.notify_all();
}

}  // namespace millpond::logstore
