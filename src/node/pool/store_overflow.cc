// The batches that a store keeps for the log beside it: see node/log/overflow.h.
#include <ranges>

#include "node/pool/store.h"
#include "protocol/pool/space.h"
#include "runtime/base/probe.h"

namespace millpond::poolstore {

std::vector<uint64_t> Store::overflow_batches() const {
  const auto serials = overflow_ | std::views::keys;
  return {serials.begin(), serials.end()};
}

Task<uint64_t> Store::put_overflow(Bytes batch, uint64_t owed_bytes) {
  check_writable();
  const uint64_t blocks = batch.size() / kBlockBytes;
  if (blocks > space_.free_blocks() ||
      used_bytes() + batch.size() > pool::repair_limit(capacity_bytes(), owed_bytes)) {
    throw Error(Code::kNoSpace, "the pool in {} is full", path_);
  }
  const Runs runs = space_.allocate(blocks, is_confined());
  least_warm_blocks_ = std::min(least_warm_blocks_, space_.warm.blocks());
  const std::vector<Bytes> image{std::move(batch)};
  Slots slots;
  try {
    co_await device_.write(runs, image, /*is_upkeep=*/false);
    co_await barrier();
    slots = co_await index_.take(ceil_div(runs.size(), kRunsPerEntry));
  } catch (const Error& error) {
    for (const Run& run : runs) space_.cold.add(run);
    note_failed_write(error);
    throw;
  }
  const uint64_t serial = index_.next_serial();
  set_entries(slots, runs,
              {.serial = serial, .blocks = 1, .form = static_cast<uint16_t>(Form::kOverflow)});
  co_await barrier();
  overflow_[serial] = std::move(slots);
  co_return serial;
}

Task<Bytes> Store::read_overflow(uint64_t batch, uint64_t offset, uint64_t size) {
  if (!overflow_.contains(batch)) throw Error(Code::kNotFound, "the batch has been erased");
  const Location location = location_of(overflow_.at(batch));
  Rope parts;
  for (const Run& run : location.runs) {
    const uint64_t skipped = std::min(offset, run.count * kBlockBytes);
    const uint64_t taken = std::min(size, run.count * kBlockBytes - skipped);
    const auto read = [&] { return file_->read(run.first * kBlockBytes + skipped, taken); };
    if (taken > 0) parts.push_back(unwrap(co_await patiently(env_, read)));
    offset -= skipped;
    size -= taken;
  }
  co_return flatten(parts);
}

void Store::erase_overflow(uint64_t batch) {
  if (!failure_.empty()) return;
  probe("poolstore.overflow_erased");
  remove({Taken{overflow_.extract(batch).mapped()}});
}

}  // namespace millpond::poolstore
