// How a cleaner learns the stored size of a packed segment's live blocks. Maps do not hold sizes.
#pragma once

#include <array>

#include "protocol/pool/blocks.h"
#include "protocol/pool/weights.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::pool {

struct SlotSet {
  void insert(uint32_t slot) { bits.at(slot / 8) |= 1U << slot % 8; }
  bool contains(uint32_t slot) const { return (bits.at(slot / 8) & 1U << slot % 8) != 0; }

  std::array<uint8_t, kMaxSegmentBlocks / 8> bits{};
};

// The node reads only the segments' tables, and checks no seal.
inline constexpr rpc::Method<pb::WeighRequest, pb::WeighReply> kWeigh{0x0431};
inline constexpr int kMostWeighedAtOnce = 32;

}  // namespace millpond::pool
