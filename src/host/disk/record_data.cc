#include "host/disk/record_data.h"

#include "protocol/log/record.h"
#include "protocol/pool/blocks.h"

namespace millpond::disk {
namespace {

// Calls `visit(offset, length)` for what `range` has of each block.
template <class Visit>
void for_each_block(Piece range, Visit visit) {
  for (uint64_t at = range.offset, next = 0; at < range.end(); at = next) {
    next = std::min(round_up(at + 1, kBlockBytes), range.end());
    visit(at, next - at);
  }
}

}  // namespace

packing::PieceList split_by_block(Piece range, const Bytes& data, bool is_packed) {
  if (is_packed) return packing::split(data, log::blocks_touched(range.offset, range.length));
  packing::PieceList parts;
  for_each_block(range, [&](uint64_t at, uint64_t length) {
    parts.push_back(data.slice(at - range.offset, length));
  });
  return parts;
}

bool holds_zeros(ByteSpan block) {
  return pool::is_packed(block) ? packing::holds_zeros(block) : packing::is_zeros(block);
}

void RecordData::copy(const packing::Keys& keys, Piece wanted, uint8_t* to) const {
  for_each_block(wanted, [&](uint64_t at, uint64_t length) {
    const uint64_t block = at / kBlockBytes;
    const Bytes& part = parts_[index_of(block)];
    if (!is_packed_) {
      std::copy_n(part.data() + (at - std::max(range_.offset, block * kBlockBytes)), length, to);
    } else if (length == kBlockBytes) {
      packing::unpack(keys, block, part, to);
    } else {
      std::array<uint8_t, kBlockBytes> whole;
      packing::unpack(keys, block, part, whole.data());
      std::copy_n(&whole[at % kBlockBytes], length, to);
    }
    to += length;
  });
}

}  // namespace millpond::disk
