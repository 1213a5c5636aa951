// The pool as maps and disks see it: immutable segments of tagged, checksummed blocks.
#pragma once

#include <algorithm>
#include <compare>
#include <optional>
#include <tuple>
#include <vector>

#include "runtime/base/bytes.h"
#include "runtime/base/ids.h"
#include "runtime/base/units.h"
#include "runtime/io/task.h"

namespace millpond::pool {

inline constexpr uint32_t kMaxSegmentBlocks = 1024;

// A block of exactly kBlockBytes is plain. One of any other size is packed, and only who has its
// key can look inside.
inline constexpr uint64_t kMostStoredBytes = 4224;
constexpr bool is_stored_size(uint64_t bytes) { return bytes > 0 && bytes <= kMostStoredBytes; }
inline constexpr uint64_t kPackedSlotBytes = 16;  // in the table of a segment that has one
inline bool is_packed(ByteSpan block) { return block.size() != kBlockBytes; }

// Marks the term of a segment that only a pointer in the log may name: see host/disk/straight.h.
// A program that does not know of those takes it for a term to come, and deletes nothing.
inline constexpr uint32_t kStraight = uint32_t{1} << 31;

struct SegmentId {
  LayerId layer = 0;
  uint32_t term = 0;
  uint32_t counter = 0;

  bool is_straight() const { return (term & kStraight) != 0; }
  uint32_t writer_term() const { return term & ~kStraight; }
  auto operator<=>(const SegmentId&) const = default;
};

struct Address {
  SegmentId segment;
  GroupId group = 0;
  uint32_t slot = 0;  // which block of the segment

  Address operator+(uint64_t slots) const {
    return {segment, group, slot + static_cast<uint32_t>(slots)};
  }
  auto operator<=>(const Address&) const = default;
  // Whether a segment can have a run of `count` blocks from here.
  bool can_start(uint32_t count) const {
    return count > 0 && uint64_t{slot} + count <= kMaxSegmentBlocks;
  }
};

struct StoredSegment {
  SegmentId id;
  GroupId group = 0;
  uint32_t blocks : 16 = 0;
  // These two are zero unless it has a packed block. Copies with holes may differ in them, so they
  // do not tell one segment from another.
  uint32_t packed_size : 15 = 0;  // in blocks of a node's device
  uint32_t is_mixed : 1 = 0;      // it has plain blocks too

  // About what a copy takes.
  uint64_t bytes() const { return (packed_size == 0 ? blocks : packed_size) * kBlockBytes; }
  bool has_plain_blocks() const { return packed_size == 0 || is_mixed; }
  std::strong_ordering operator<=>(const StoredSegment& other) const {
    return std::tuple(id, group, +blocks) <=> std::tuple(other.id, other.group, +other.blocks);
  }
  bool operator==(const StoredSegment& other) const { return std::is_eq(*this <=> other); }
};

// A block's tag says what it is: for guest data, its block number on the disk; for a page of a map,
// kPageTag plus its slot.
inline constexpr uint64_t kPageTag = uint64_t{1} << 63;

// Which of a batch's log records hold a block's pieces: see protocol/pool/reference.h.
struct Source {
  uint32_t record = 0;
  std::optional<uint32_t> second = std::nullopt;
};

struct Block {
  uint64_t tag = 0;
  Bytes data;  // as it is stored: plain or packed
  // If it is known from before the data lay in memory. The seal is then made from it.
  std::optional<uint32_t> checksum = std::nullopt;
  std::optional<Source> source = std::nullopt;
};

inline uint64_t stored_bytes(const std::vector<Block>& blocks) {
  uint64_t bytes = 0;
  for (const Block& block : blocks) bytes += block.data.size();
  return bytes;
}

// As the nodes will list it.
inline StoredSegment segment_of(Address first, const std::vector<Block>& blocks) {
  StoredSegment segment{first.segment, first.group, static_cast<uint32_t>(blocks.size())};
  if (std::ranges::none_of(blocks, is_packed, &Block::data)) return segment;
  segment.packed_size =
      ceil_div(blocks.size() * kPackedSlotBytes + stored_bytes(blocks), kBlockBytes);
  segment.is_mixed = !std::ranges::all_of(blocks, is_packed, &Block::data);
  return segment;
}

// Who is waiting for a transfer.
enum class Purpose : uint8_t {
  kGuest,    // a client: cached, and hedged
  kPage,     // a client too, but the caller has a cache of its own
  kDestage,  // the log
  kUpkeep,   // nobody: cleaning and checking, which may use the pool's reserve
};

class BlockSource {
 public:
  virtual ~BlockSource() = default;

  // `count` blocks of one segment, in any pieces, checked against their checksums and against the
  // tags from `tag` upward. Waits while a copy that may be good is out of reach. Throws kStale if
  // no copy has the segment, as after cleaning, and kDamaged if every copy is bad.
  virtual Task<Rope> read(Address address, uint32_t count, uint64_t tag, Purpose purpose) = 0;
};

class SegmentSink {
 public:
  virtual ~SegmentSink() = default;

  // Writes a new segment of 1 to kMaxSegmentBlocks blocks, and returns the address of the first
  // once every copy is durable. Calls may overlap. Tries other groups while nodes fail or are too
  // few, and throws kNoSpace if none has room.
  virtual Task<Address> write(std::vector<Block> blocks) = 0;
};

}  // namespace millpond::pool
