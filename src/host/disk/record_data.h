// The data of a write's record, block by block, be it packed or plain. On any thread.
#pragma once

#include "host/disk/overlay.h"
#include "protocol/packing/piece.h"

namespace millpond::disk {

// What the record of a write to `range` has of each block that it touches.
packing::PieceList split_by_block(Piece range, const Bytes& data, bool is_packed);

// Of such a part, if it is a whole block.
bool holds_zeros(ByteSpan block);

class RecordData {
 public:
  RecordData(Piece range, const Bytes& data, bool is_packed)
      : range_(range), is_packed_(is_packed), parts_(split_by_block(range, data, is_packed)) {}

  const packing::PieceList& parts() const { return parts_; }
  size_t index_of(uint64_t block) const { return block - range_.offset / kBlockBytes; }
  // The guest's bytes in `wanted`, which is within the write.
  void copy(const packing::Keys& keys, Piece wanted, uint8_t* to) const;

 private:
  Piece range_;
  bool is_packed_;
  packing::PieceList parts_;
};

}  // namespace millpond::disk
