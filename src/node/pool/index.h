// The table of entries, in memory and on the device, for one thread.
//
// A changed page is written to the side that is not its newest, so a torn write spoils nothing that
// was durable. Loading takes each entry from whichever side has it intact and newer, so a flipped
// bit costs at most the last change to one entry.
#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "node/pool/device.h"

namespace millpond::poolstore {

using Slot = uint32_t;
using Slots = absl::InlinedVector<Slot, 2>;

class Index {
 public:
  Index(Env& env, Device& device, const Superblock& superblock)
      : env_(env),
        device_(device),
        key_(superblock.node ^ superblock.salt),
        max_pages_(superblock.index_pages -
                   (superblock.version > kPackedVersion ? key_table_pages(superblock) : 0)) {}

  // Reads the pages that have ever been used. Every slot counts as taken until it is released.
  Task<> load();
  // Set if a block could not be read. What was loaded may then lack entries, or have old ones.
  const std::string& unreadable() const { return unreadable_; }
  // Whether those blocks are few enough to be bad sectors, and have not been written over.
  bool has_bad_sectors() const;
  // Writes zeros over those that still fail, which makes a drive replace them.
  Task<> erase_bad_sectors();

  size_t size() const { return pages_.size() * kEntriesPerPage; }
  const Entry& operator[](Slot slot) const {
    return pages_[slot / kEntriesPerPage].entries[slot % kEntriesPerPage];
  }
  uint64_t capacity() const { return max_pages_ * kEntriesPerPage; }
  uint64_t taken() const { return size() - free_.size(); }

  // Keeps it from growing past that many pages. Throws kNoSpace if it has.
  Task<> confine(uint64_t pages);

  // Throws kNoSpace, or kIo if the table cannot grow.
  Task<Slots> take(size_t count);
  // Once the slot is durably free.
  void release(Slot slot) { free_.insert(slot); }

  uint64_t next_serial() { return ++serial_; }
  void set(Slot slot, const Entry& entry);
  void clear(Slot slot) { set(slot, {.serial = next_serial()}); }

  // The device must be synced between one call and the next.
  Task<> write_changes();

  // Reads a stretch of pages from `first`, which it moves on, and has the next write_changes mend
  // the worse side of each that is bad. Returns how many are. No write_changes may be under way, or
  // unsynced.
  Task<uint64_t> audit(uint64_t& first);

  // Zeroes a stretch of the pages that the table has not grown into, from `first`, which it moves
  // on. False if none is left.
  Task<bool> wipe_unused(uint64_t& first);

 private:
  struct Page {
    std::array<Entry, kEntriesPerPage> entries;
    uint8_t next_side = 0;
  };

  uint32_t checksum_of(const Entry& entry, uint64_t slot) const;
  Task<Bytes> read_pages(uint64_t first, uint64_t count);
  bool load_page(ByteSpan sides);
  Bytes image_of(uint64_t first, uint64_t count, uint64_t sides) const;
  bool audit_page(uint64_t number, ByteSpan sides);
  Task<> grow();

  Env& env_;
  Device& device_;
  uint64_t key_;  // of the checksums
  uint64_t max_pages_;
  std::deque<Page> pages_;
  absl::btree_set<Slot> free_;
  absl::btree_set<uint64_t> changed_;
  uint64_t serial_ = 0;
  std::string unreadable_;
  std::vector<uint64_t> unreadable_blocks_;

  Semaphore growing_;
};

}  // namespace millpond::poolstore
