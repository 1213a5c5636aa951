// What a segment keeps before its blocks: their seals and, if it is scattered, where each lies.
//
//   aligned:   | a Seal for each slot | zeros |
//   scattered: | a Seal for each slot | a Place for each slot | count, checksum | pins | zeros |
#pragma once

#include <optional>
#include <vector>

#include "node/log/lender.h"
#include "node/pool/format.h"

namespace millpond::poolstore {

// Where one block of a scattered segment is.
struct Place {
  // Of the log. Its first holds no data, and so stands for "among the segment's own blocks".
  uint32_t sector = 0;
  // Unless this is zero, a packed record starts at that sector, and the block is within its data.
  uint16_t packed_sectors = 0;
  uint16_t sectors_into_data = 0;

  bool is_own() const { return sector == 0; }
};

using logstore::Pins;

// A scattered segment has at most a pin for each slot.
constexpr uint64_t table_blocks(Form form, uint32_t blocks) {
  constexpr uint64_t kSlotBytes = sizeof(pool::Seal) + sizeof(Place) + sizeof(Pins::value_type);
  return form == Form::kScattered ? ceil_div(blocks * kSlotBytes + 8, kBlockBytes)
                                  : seal_blocks(blocks);
}

struct NewSegment {
  Name name;
  uint32_t group_version = 0;
  pool::SealedBlocks blocks = {};  // one with no data is stored as damaged, unless the log holds it
  uint64_t fill_limit = UINT64_MAX;
  bool replace = false;    // takes the place of a damaged or scattered copy
  bool is_upkeep = false;  // cleaning, repair or settling, for which no guest is waiting
  // Only if it is scattered.
  std::vector<Place> places = {};
  Pins pins = {};

  uint32_t count() const { return static_cast<uint32_t>(blocks.size()); }
  Form form() const { return places.empty() ? Form::kAligned : Form::kScattered; }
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

// From the table of a scattered segment of `blocks` blocks.
Place place_in(ByteSpan table, uint32_t blocks, uint32_t slot);
// Nothing if the table is damaged.
std::optional<Pins> pins_in(ByteSpan table, uint32_t blocks, pool::SegmentId id);

}  // namespace millpond::poolstore
