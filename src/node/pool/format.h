// What a pool keeps on its device: two superblocks, an index, and data. docs/dev/formats/pool.md
// gives the reasons.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>

#include "protocol/pool/seal.h"

namespace millpond::poolstore {

inline constexpr uint16_t kFormatVersion = 5;
// A pool has at most this one until it is given a key table.
inline constexpr uint16_t kPackedVersion = 4;
// A pool has this one until its first packed segment, so that an upgrade can be taken back.
inline constexpr uint16_t kPlainVersion = 3;
inline constexpr uint64_t kMinPoolBytes = 8 * kMiB;

struct Superblock {
  std::array<char, 16> magic{"millpond pool"};
  uint16_t version = kPlainVersion;
  uint16_t is_wiped = 0;  // 1, from version 4, if no guest's bytes are anywhere in it unencrypted
  uint32_t checksum = 0;  // of the whole, with this field zero, but for a salt of zero
  NodeId node = 0;
  uint64_t cluster = 0;  // zero until the node first joins one
  uint64_t blocks = 0;   // the size of the pool
  uint64_t index_pages = 0;
  // Not zero if an earlier pool had the same node's id. Its entries may still be on the device.
  uint64_t salt = 0;
};
static_assert(sizeof(Superblock) == 64);

// In the order of writing. A format that is cut short can spoil only the first, which is therefore
// where no other kind of device has its signature.
inline constexpr std::array<uint64_t, 2> kSuperblockHomes{3, 0};

// Each page of the index has two neighbouring homes, its sides.
inline constexpr uint64_t kFirstIndexBlock = 4;
constexpr uint64_t index_block(uint64_t page, uint64_t side) {
  return kFirstIndexBlock + 2 * page + side;
}

// The last pages of the index, which the key table takes from version 5 on.
constexpr uint64_t key_table_pages(const Superblock& superblock) {
  return std::clamp<uint64_t>(superblock.index_pages / 8, 1, 1024);
}

// Consecutive blocks of the device.
struct Run {
  uint64_t first = 0;
  uint64_t count = 0;

  uint64_t end() const { return first + count; }
  bool operator==(const Run&) const = default;
};
using Runs = absl::InlinedVector<Run, 2>;

inline uint64_t blocks_of(const Runs& runs) {
  uint64_t blocks = 0;
  for (const Run& run : runs) blocks += run.count;
  return blocks;
}

struct Name {
  GroupId group = 0;
  pool::SegmentId segment{};

  pool::Address address(uint32_t slot = 0) const { return {segment, group, slot}; }
  auto operator<=>(const Name&) const = default;
};

// How a segment lies in its runs.
enum class Form : uint8_t {
  kInterleaved,      // each seal, then its block. Written by version 1
  kAligned,          // the seals, padded to whole blocks, then the blocks
  kScattered,        // a table, then those blocks that the log does not hold for it: see table.h
  kPaired,           // scattered, with two places for each block
  kMark,             // no segment, and no runs: the segment of this name has a bad block
  kPacked,           // a table, then blocks of any size, end to end
  kPackedScattered,  // the same without the blocks whose pieces the log holds
  kExtent,           // no segment: one run, lent to the copy of the metadata's history
  kOverflow,         // no segment: a batch of records for which the log had no room
};

constexpr bool is_packed(Form form) {
  return form == Form::kPacked || form == Form::kPackedScattered;
}
// Its size does not follow from `blocks`.
constexpr bool marks_last_part(Form form) { return is_packed(form) || form == Form::kOverflow; }
constexpr bool is_scattered(Form form) {
  return form == Form::kScattered || form == Form::kPaired || form == Form::kPackedScattered;
}

inline constexpr size_t kRunsPerEntry = 4;

// One slot of the index: free, or a part of the list of runs that hold one segment.
struct Entry {
  uint32_t checksum = 0;  // of the rest, the node's id and the slot's number
  GroupId group = 0;
  pool::SegmentId segment;
  uint64_t serial = 0;  // orders all changes to the index; the same in all parts of a segment
  uint32_t group_version = 0;
  uint16_t blocks : 15 = 0;   // of the segment; zero in a free slot
  uint16_t is_mixed : 1 = 0;  // its form is packed, and some of its blocks are plain
  uint16_t part : 11 = 0;
  uint16_t is_last : 1 = 0;  // see marks_last_part
  uint16_t form : 4 = 0;
  // The low 32 bits of each run's start. A segment of one plain block keeps its seal in the last
  // three.
  std::array<uint32_t, kRunsPerEntry> starts{};
  // Each run's length in 11 bits, under five more bits of its start.
  std::array<uint16_t, kRunsPerEntry> lengths{};

  Name name() const { return {group, segment}; }
  Run run(size_t i) const {
    return {uint64_t{lengths[i]} >> 11 << 32 | starts[i], lengths[i] & 2047U};
  }
  void set_run(size_t i, Run run) {
    starts[i] = static_cast<uint32_t>(run.first);
    lengths[i] = static_cast<uint16_t>(run.first >> 32 << 11 | run.count);
  }
  pool::Seal only_seal() const { return {{starts[1], starts[2]}, starts[3]}; }
  void set_only_seal(pool::Seal seal) {
    starts = {starts[0], seal.tag_halves[0], seal.tag_halves[1], seal.checksum};
  }
};
static_assert(sizeof(Entry) == 64);

inline constexpr uint64_t kEntriesPerPage = kBlockBytes / sizeof(Entry);
inline constexpr uint64_t kMaxPoolBlocks = uint64_t{1} << 34;

// Seals would double a segment of one block, which is stored as its data alone.
constexpr uint64_t seal_blocks(uint32_t blocks) {
  return blocks == 1 ? 0 : ceil_div(blocks * sizeof(pool::Seal), kBlockBytes);
}
// The size of a segment of plain blocks that is not scattered.
constexpr uint64_t stored_blocks(uint32_t blocks) { return seal_blocks(blocks) + blocks; }
static_assert(stored_blocks(pool::kMaxSegmentBlocks) < 2048);

}  // namespace millpond::poolstore
