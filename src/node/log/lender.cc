#include "node/log/lender.h"

#include <algorithm>

#include "runtime/base/mix.h"
#include "runtime/base/probe.h"

namespace millpond::logstore {

Lender::Lender(const Layout& layout, Space& space, const Index& index, const Pins& held)
    : layout_(layout), space_(space), index_(index) {
  for (const uint64_t pin : held) ++held_[pin].count;
}

uint64_t Lender::pin_of(const Listing& listing) const {
  const Entry& entry = listing.entry;
  uint64_t pin = layout_.secret;
  for (const uint64_t part : {space_.chunk(layout_.chunk_at(entry.position())).generation,
                              entry.position(), listing.disk, listing.epoch, entry.seq}) {
    pin = mix(pin, part);
  }
  return pin;
}

void Lender::recognise(const Listing& listing) {
  if (held_.empty()) return;
  const auto found = held_.find(pin_of(listing));
  if (found == held_.end() || found->second.chunk != kNoChunk) return;
  found->second.chunk = layout_.chunk_at(listing.entry.position());
  space_.pin(found->second.chunk);
}

void Lender::keep_through(Generation generation) {
  kept_through_ = generation;
  for (const ChunkId chunk : std::exchange(kept_for_former_pool_, {})) space_.unpin(chunk);
}

void Lender::keep_if_needed(ChunkId chunk, bool is_damaged) {
  if (kept_through_ != 0 && space_.chunk(chunk).generation <= kept_through_) {
    kept_for_former_pool_.push_back(chunk);
    space_.pin(chunk);
  }
  kept_.push_back({chunk, is_damaged});
  space_.pin(chunk);
}

void Lender::free_unneeded() {
  if (kept_.empty() || held_.contains(kEveryChunk)) return;
  const bool lacks_pins = !missing().empty();
  std::erase_if(kept_, [&](const Kept& kept) {
    if ((kept.is_damaged || kept.may_have_blocks) && lacks_pins) return false;
    space_.unpin(kept.chunk);
    return true;
  });
}

void Lender::keep_only(const std::vector<uint64_t>& positions) {
  absl::btree_set<ChunkId> needed;
  for (const uint64_t position : positions) needed.insert(layout_.chunk_at(position));
  for (Kept& kept : kept_) kept.may_have_blocks = needed.contains(kept.chunk);
  free_unneeded();
}

Pins Lender::missing() const {
  Pins pins;
  for (const auto& [pin, held] : held_) {
    if (held.chunk == kNoChunk && pin != kEveryChunk) pins.push_back(pin);
  }
  return pins;
}

std::optional<Lender::Loan> Lender::lend(DiskId disk, std::span<const Wanted> wanted) {
  if (!lends_ || !space_.can_lend()) {
    probe("log.loan_refused");
    return std::nullopt;
  }
  Loan loan;
  loan.records.reserve(wanted.size());
  absl::btree_map<ChunkId, Listing> last;
  for (const auto& [epoch, seq] : wanted) {
    const Entry* entry = index_.find(disk, epoch, seq);
    const bool has_data =
        entry != nullptr && entry->data_bytes() > 0 && !entry->pointer && !entry->overflowed;
    loan.records.push_back(has_data ? std::optional(*entry) : std::nullopt);
    if (!has_data) continue;
    Listing& known = last[layout_.chunk_at(entry->position())];
    if (entry->sector > known.entry.sector) known = {disk, epoch, *entry};
  }
  for (const auto& [chunk, listing] : last) {
    Held& held = held_[loan.pins.emplace_back(pin_of(listing))];
    if (std::exchange(held.chunk, chunk) == kNoChunk) space_.pin(chunk);
    ++held.count;
  }
  return loan;
}

Lender::Demand Lender::demand() const {
  return {.stored_bytes = space_.added_bytes(),
          .whole_bytes = space_.whole_bytes(),
          .filled_bytes = space_.filled_bytes(),
          .slack_bytes = space_.slack_bytes(),
          .headroom_bytes = space_.headroom_bytes(),
          .needs_room = space_.needs_room(),
          .is_overlent = space_.is_overlent(),
          .waits = bottleneck_.reading()};
}

void Lender::give_back(const Pins& pins) {
  for (const uint64_t pin : pins) {
    const auto found = held_.find(pin);
    CHECK(found != held_.end());
    if (--found->second.count > 0) continue;
    if (found->second.chunk != kNoChunk) space_.unpin(found->second.chunk);
    held_.erase(found);
  }
  free_unneeded();
}

}  // namespace millpond::logstore
