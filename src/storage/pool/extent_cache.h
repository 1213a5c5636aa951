// A bounded cache of runs of blocks, for any thread. A request takes one look-up, and is lent the
// cache's own memory.
//
// Once it is full, a newcomer waits in a small ring, and the rest of the cache is left alone. It
// gets in when it comes back in under half the time for which something there has been idle. So a
// scan displaces nothing, and a loop that is larger than the cache hits in proportion. Memory
// that it borrows lengthens the ring.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "storage/pool/arena.h"

namespace millpond::pool {

// Favoured blocks displace any others, and only favoured ones displace them. Those of a flood of
// reads, which seldom come back, enter a full cache only when they do: see CachedReader.
enum class Favour : uint8_t { kNo, kYes, kIfRepeated };

// Whether blocks are checked against their seals each time that they are found.
enum class Check : bool { kNo, kYes };

class ExtentCache {
 public:
  // `capacity_bytes` includes the cache's own bookkeeping.
  ExtentCache(Env& env, uint64_t capacity_bytes, Check check = Check::kNo,
              Keeps keeps = Keeps::kPlain);

  // Takes all its memory now, in the background.
  void commit_memory() { arena_.commit(); }
  // It takes that much beyond its capacity, as it needs it. False if it must be called again, since
  // it gives back only a little at a time.
  bool borrow_at_most(uint64_t bytes);
  uint64_t borrowed_bytes() const { return arena_.borrowed_bytes(); }

  // Appends the blocks from `address` up to the first that it lacks, and says how many. For as long
  // as they are held, the slabs that they lie in take no other blocks' place. A block that fails
  // its check is forgotten, with the rest of its segment.
  uint32_t find(Address address, uint32_t count, SealedRuns& runs);

  // The shortest range that holds all that it lacks of these blocks. This is not a use.
  struct Gap {
    uint32_t skip = 0;
    uint32_t count = 0;
  };
  Gap gap(Address address, uint32_t count) const;

  // Copies the blocks that it lacks, apart from those with a seal of zeros and those of a kind that
  // it does not keep.
  void insert(Address address, const SealedRun& run, Favour favour = Favour::kNo);
  // One block.
  void insert(Address address, ByteSpan seal, const Bytes& data) {
    insert(address, {Bytes::copy(seal), data, bounds_of(1, [&](uint32_t) { return data.size(); })});
  }
  // Favours those of these blocks that it holds.
  void favour(Address address, uint32_t count);
  // These two look at all that it holds.
  void favour_none();
  void forget_if(absl::FunctionRef<bool(const SegmentId&)> unwanted);

  uint64_t held_bytes() const;
  // Whether newcomers must now displace other blocks.
  bool is_full() const { return is_full_.load(std::memory_order_relaxed); }
  uint64_t capacity_bytes() const { return capacity_blocks() * kBlockBytes; }
  // What it can still take of favoured blocks without displacing any such.
  uint64_t bytes_to_favour() const;

 private:
  struct Entry {
    Slab* slab;
    uint16_t slot;
    uint8_t count;
    uint8_t index;  // among the slab's extents

    uint32_t end() const { return slot + count; }
    Slab::Extent& extent() const { return slab->extents[index]; }
  };
  using Entries = absl::InlinedVector<Entry, 1>;  // by slot; they never overlap
  struct Hash {
    size_t operator()(const SegmentId& id) const { return hash_of({.segment = id}); }
  };
  // What blocks have to show for a place outside the ring.
  struct Claim {
    Favour favour;
    std::optional<uint64_t> away;  // how long since they were last used, if that is known
  };

  uint64_t capacity_blocks() const { return arena_.most_slabs() * arena_.slab_blocks(); }
  std::span<const Entry> entries_from(Address address) const;
  static Entries::iterator entry_of(Entries& entries, const Slab::Extent& extent);
  uint32_t lend(Address address, uint32_t count, SealedRuns& runs);
  uint64_t room_to_favour() const;
  uint32_t add(Address address, const SealedRun& run, Favour favour);
  void append(Slab& slab, Slab::Extent extent, const SealedRun& run);
  Slab* place_for(const Claim& claim);
  Slab* place_in_ring();
  bool yields(const Slab::Extent& extent, const Claim& claim) const;
  void thin(Slab& slab, absl::FunctionRef<bool(const Slab::Extent&)> leaves);
  void empty(Slab& slab);
  void drop(const Slab& slab, Slab::Extent& extent);
  void count_out(const Slab& slab, Slab::Extent& extent);
  Slab::Ghost* ghost(Address address, uint32_t& fingerprint);
  std::optional<uint64_t> time_away(Address address);

  Arena arena_;
  const Check check_;
  const Keeps keeps_;
  std::atomic<bool> is_full_ = false;
  mutable Mutex mutex_;  // guards the rest, and the slabs that have been taken
  absl::flat_hash_map<SegmentId, Entries, Hash> segments_;
  size_t main_slabs_;  // the arena's first; the others are the ring
  size_t main_hand_ = 0;
  size_t ring_hand_ = 0;
  std::array<uint64_t, 2> next_search_at_{};  // by the clock: for other blocks, and favoured ones
  Slab* main_open_ = nullptr;
  Slab* ring_open_ = nullptr;
  uint64_t clock_ = 0;  // counts the blocks that were found or inserted
  uint64_t held_bytes_ = 0;
  uint64_t favoured_blocks_ = 0;
};

}  // namespace millpond::pool
