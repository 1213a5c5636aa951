// The room that a store lends to the copy of the metadata's history.
#include "node/pool/store.h"

namespace millpond::poolstore {

Runs Store::extents() const {
  Runs runs;
  for (const auto& [first, slot] : extents_) runs.push_back(index_[slot].run(0));
  return runs;
}

Task<Runs> Store::take_extents(uint64_t count, uint64_t blocks) {
  check_writable();
  if (count * blocks >= space_.free_blocks() ||
      used_bytes() + count * blocks * kBlockBytes >
          capacity_bytes() + blocks_set_aside() * kBlockBytes) {
    throw Error(Code::kNoSpace, "the pool in {} is full", path_);
  }
  Runs runs;
  for (uint64_t i = 0; i < count; ++i) {
    std::ranges::copy(space_.allocate(blocks, is_confined()), std::back_inserter(runs));
  }
  least_warm_blocks_ = std::min(least_warm_blocks_, space_.warm.blocks());
  extent_blocks_ += blocks_of(runs);
  Slots slots;
  try {
    for (const Run& run : runs) {
      co_await file_->write(run.first * kBlockBytes, Bytes::zeros(run.count * kBlockBytes),
                            File::Durability::kAtNextSync);
    }
    co_await barrier();
    slots = co_await index_.take(runs.size());
  } catch (const Error& error) {
    extent_blocks_ -= blocks_of(runs);
    for (const Run& run : runs) space_.cold.add(run);
    note_failed_write(error);
    throw;
  }
  for (size_t i = 0; i < runs.size(); ++i) {
    Entry entry{
        .serial = index_.next_serial(), .blocks = 1, .form = static_cast<uint16_t>(Form::kExtent)};
    entry.set_run(0, runs[i]);
    index_.set(slots[i], entry);
    extents_[runs[i].first] = slots[i];
  }
  co_await barrier();
  // Both sides of its page then have each entry, so that one bad block of the index loses none.
  for (const Slot slot : slots) index_.set(slot, Entry(index_[slot]));
  co_await barrier();
  co_return runs;
}

void Store::give_back_extent(Run run) {
  if (!failure_.empty()) return;
  extent_blocks_ -= run.count;
  remove({Taken{{extents_.extract(run.first).mapped()}}});
}

// At a start. False if something newer has its space.
bool Store::adopt_extent(Slot slot) {
  const Run run = index_[slot].run(0);
  if (location_of({slot}).runs.size() != 1 || !space_.warm.contains(run)) return false;
  space_.warm.remove(run);
  extents_[run.first] = slot;
  extent_blocks_ += run.count;
  return true;
}

}  // namespace millpond::poolstore
