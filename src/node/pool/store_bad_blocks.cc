// Damage in a store: what it remembers of segments that it does not hold whole, the search for it
// in what only a start reads, and mending where there is no room.
#include <absl/container/flat_hash_set.h>

#include "node/drive/twins.h"
#include "node/pool/store.h"
#include "runtime/base/probe.h"

namespace millpond::poolstore {
namespace {

// A start looks this far past the last page that is in use.
Task<> audit_unused_pages(Index& index) {
  uint64_t next = 0;
  for (int stretch = 0; stretch < 2; ++stretch) co_await index.wipe_unused(next);
}

}  // namespace

// It needs no mark: the next start misses the same pins, or has the right log again.
size_t Store::note_incomplete(const Pins& missing) {
  const absl::flat_hash_set<uint64_t> gone(missing.begin(), missing.end());
  size_t count = 0;
  for (const auto& [name, segment] : unsettled_) {
    if (std::ranges::none_of(segment.pins, [&](uint64_t pin) { return gone.contains(pin); })) {
      continue;
    }
    bad_blocks_[name].is_incomplete = true;
    ++count;
  }
  return count;
}

bool Store::is_incomplete(const Name& name) const {
  const auto found = bad_blocks_.find(name);
  return found != bad_blocks_.end() && found->second.is_incomplete;
}

Task<bool> Store::has_bad_table(Name name) {
  if (!unsettled_.contains(name)) co_return false;
  const std::shared_ptr<const Location> location = locate(name);
  const Result<Bytes> table = co_await attempt(read_table(*file_, *location));
  co_return unsettled_.contains(name) &&
      !(table && pins_in(*table, location->form, location->blocks, name.segment));
}

// False unless the whole segment has the shape of the copy that is stored.
Task<bool> Store::mend_in_place(NewSegment segment) {
  const Promise<bool> done;
  tasks_.spawn(relay(write_over_bad_blocks(std::move(segment)), done));
  co_return co_await done.get();
}

// It writes only the blocks of the device that differ, since a power cut may tear them.
Task<bool> Store::write_over_bad_blocks(NewSegment segment) {
  const Semaphore::Permit alone = co_await stored_at_rest_.acquire();
  const std::shared_ptr<const Location> location = locate(segment.name);
  if (!location || segment.has_holes() || location->form != segment.form() ||
      blocks_of(location->runs) != segment.stored() ||
      describe(segment.name).has_plain_blocks() != segment.has_plain_blocks()) {
    co_return false;
  }
  const std::vector<Bytes> image = segment.image();
  Bytes rest = flatten(Rope(image.begin(), image.end()));
  for (const Run& run : location->runs) {
    const Bytes found = co_await device_.salvage_blocks(run);
    for (uint64_t i = 0; i < run.count; ++i, rest = rest.slice(kBlockBytes)) {
      const Bytes wanted = rest.slice(0, kBlockBytes);
      if (found.slice(i * kBlockBytes, kBlockBytes) == wanted) continue;
      co_await device_.write_blocks(run.first + i, drive::block_of(wanted));
    }
  }
  co_await barrier();
  probe("poolstore.mended_in_place");
  const std::shared_ptr<const Location> now = locate(segment.name);
  if (now && now->serial == location->serial && !has_lost_sectors(segment.blocks)) {
    forget_bad_block(segment.name);
  }
  co_return true;
}

Task<> Store::note_bad_block(Name name) {
  if (!catalog_.contains(name) || bad_blocks_.contains(name)) co_return;
  // A pool that cannot write the mark still tells the managers, which rebuild it elsewhere.
  if (co_await attempt(mark_bad_block(name))) co_await attempt(barrier());
}

// The mark is durable after the next barrier.
Task<> Store::mark_bad_block(Name name) {
  if (bad_blocks_[name].mark) co_return;
  check_writable();
  const Slot slot = (co_await index_.take(1)).front();
  const auto bad_block = bad_blocks_.find(name);
  if (bad_block == bad_blocks_.end() || bad_block->second.mark) co_return index_.release(slot);
  bad_block->second.mark = slot;
  index_.set(slot, {.group = name.group,
                    .segment = name.segment,
                    .serial = index_.next_serial(),
                    .blocks = 1,
                    .form = static_cast<uint16_t>(Form::kMark)});
}

void Store::set_unrecoverable(const Name& name, bool is_unrecoverable) {
  if (const auto bad_block = bad_blocks_.find(name); bad_block != bad_blocks_.end()) {
    bad_block->second.is_unrecoverable = is_unrecoverable;
  }
}

void Store::forget_bad_block(const Name& name) {
  const auto bad_block = bad_blocks_.extract(name);
  if (bad_block && bad_block.mapped().mark && failure_.empty())
    remove({Taken{{*bad_block.mapped().mark}}});
}

// At a start, once the catalog is known. False if the mark is not needed.
bool Store::adopt_mark(Slot slot) {
  const Name name = index_[slot].name();
  return catalog_.contains(name) && bad_blocks_.try_emplace(name, BadBlock{.mark = slot}).second;
}

Task<uint64_t> Store::audit_pages(uint64_t& first) {
  Semaphore::Permit alone = co_await index_at_rest_.acquire();
  check_writable();
  const uint64_t bad = co_await index_.audit(first);
  alone = {};
  if (bad > 0) co_await barrier();
  co_return bad;
}

Task<uint64_t> Store::audit() {
  check_writable();
  Semaphore::Permit alone = co_await superblock_at_rest_.acquire();
  uint64_t mended = co_await audit_superblock(*file_, superblock_, keystore_);
  alone = {};
  mended += co_await audit_key_table();
  for (uint64_t next = 0; next * kEntriesPerPage < index_.size();) {
    // Once for each side, and once to see that it has worked.
    const uint64_t first = next;
    for (int round = 0; const uint64_t bad = co_await audit_pages(next = first); ++round) {
      if (round == 2) throw Error(Code::kIo, "a part of the index in {} stays bad", path_);
      if (round == 0) mended += bad;
    }
  }
  // A write of zeros that was cancelled could land after the index had grown there.
  const Promise<> done;
  tasks_.spawn(relay(audit_unused_pages(index_), done));
  co_await done.get();
  co_return mended;
}

}  // namespace millpond::poolstore
