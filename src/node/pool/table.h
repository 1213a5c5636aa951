// What a segment keeps before its blocks: their seals and, if it is scattered, where each lies.
//
//   aligned:   | a Seal for each slot | zeros |
//   scattered: | a Seal for each slot | a Place for each slot | count, checksum | pins | zeros |
//   paired:    the same, with a second Place for each slot after the first ones
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "node/log/lender.h"
#include "node/pool/format.h"

namespace millpond::poolstore {

// Where one block of a scattered segment is, or one piece of it. What no piece covers is zeros.
struct Place {
  // Of the log. Its first holds no data, and so stands for "among the segment's own blocks", or for
  // a second piece that there is not.
  uint32_t sector = 0;
  // Unless this is zero, a packed record starts at that sector, and the piece is within its data.
  uint16_t packed_sectors : 10 = 0;
  // Of the block, which the piece does not cover.
  uint16_t sectors_before : 3 = 0;
  uint16_t sectors_after : 3 = 0;
  uint16_t sectors_into_data = 0;

  bool is_own() const { return sector == 0; }
  // The piece's bytes within its block. In a damaged table they may be none.
  uint64_t start() const { return sectors_before * kSectorBytes; }
  uint64_t end() const { return std::max(start(), kBlockBytes - sectors_after * kSectorBytes); }
  uint64_t length() const { return end() - start(); }
};
static_assert(sizeof(Place) == 8);

using logstore::Pins;

constexpr uint32_t places_per_slot(Form form) { return form == Form::kPaired ? 2 : 1; }

// A scattered segment has at most a pin for each slot.
constexpr uint64_t table_blocks(Form form, uint32_t blocks) {
  const uint64_t slot_bytes =
      sizeof(pool::Seal) + places_per_slot(form) * sizeof(Place) + sizeof(Pins::value_type);
  return is_scattered(form) ? ceil_div(blocks * slot_bytes + 8, kBlockBytes) : seal_blocks(blocks);
}

struct NewSegment {
  Name name;
  uint32_t group_version = 0;
  pool::SealedBlocks blocks = {};  // one with no data is stored as damaged, unless the log holds it
  uint64_t fill_limit = UINT64_MAX;
  bool replace = false;     // takes the place of a damaged or scattered copy
  bool is_upkeep = false;   // cleaning, repair or settling, for which no guest is waiting
  bool is_awaited = false;  // it is a guest's write, which has not been answered
  // Only if it is scattered.
  std::vector<Place> places = {};
  std::vector<Place> second_places = {};  // one for each slot, or none
  Pins pins = {};

  uint32_t count() const { return static_cast<uint32_t>(blocks.size()); }
  Form form() const {
    if (places.empty()) return Form::kAligned;
    return second_places.empty() ? Form::kScattered : Form::kPaired;
  }
  bool has_holes() const { return places.empty() && !is_complete(blocks); }
  // The size of its image.
  uint64_t stored() const;
  // What goes to the device, a block in each piece.
  std::vector<Bytes> image() const;
};

// Throws kDamaged unless a block that has been sent matches its seal.
inline void check_arrival(pool::Address address, const pool::SealedBlock& block) {
  if (!is_intact(address, block)) {
    throw Error(Code::kDamaged, "a segment was damaged on its way to the node");
  }
}

// From the table of a scattered segment of `blocks` blocks. Second places count on from the first.
Place place_in(ByteSpan table, uint32_t blocks, uint32_t index);
// Nothing if the table is damaged.
std::optional<Pins> pins_in(ByteSpan table, Form form, uint32_t blocks, pool::SegmentId id);

}  // namespace millpond::poolstore
