// A piece is one block of a disk, or a part of one, compressed and then encrypted. It describes
// itself, so pieces can lie end to end, and be moved by those who have no key. On any thread.
// docs/dev/formats/piece.md has the layout.
#pragma once

#include <optional>

#include "protocol/packing/compression.h"
#include "protocol/packing/key.h"

namespace millpond::packing {

// No piece is exactly as large as a block.
inline constexpr size_t kPieceHeaderBytes = 32;
inline constexpr size_t kMostPieceBytes = kPieceHeaderBytes + kBlockBytes;

struct Packed {
  Bytes pieces;
  uint32_t checksum = 0;  // of them
};

// A piece for each block that `data` touches. It is whole sectors, and lies at `offset` on its
// disk. The pieces are unpacked again after their checksum is taken, and are given only if that
// yields `data_checksum`.
std::optional<Packed> pack(const Key& key, uint64_t offset, ByteSpan data, uint32_t data_checksum,
                           Effort effort = Effort::kQuick);

// The pieces of one block, each compressed as well as it can be and under the key that it has. They
// are given only if they unpack as `pieces` do, and are never larger. Throws as unpack() does.
std::optional<Packed> recompress(const Keys& keys, uint64_t block, ByteSpan pieces);

// That the first piece names. It checks nothing.
KeyName key_of(ByteSpan pieces);

// Whatever is wrong with pieces that have passed their checksum is the same in every copy, and so
// is never called damage: the rest throw kNoKey, or kIo for bytes that are no pieces.

using PieceList = absl::InlinedVector<Bytes, 4>;
// The first `count`.
PieceList split(const Bytes& pieces, size_t count);
// Adds the keys that they need to `names`, unless it has them.
void list_keys(ByteSpan pieces, std::vector<KeyName>& names);
bool holds_zeros(ByteSpan piece);

// Fills the 4 KiB at `to` from the pieces of that block of a disk. What none of them has is zeros.
void unpack(const Keys& keys, uint64_t block, ByteSpan pieces, uint8_t* to);

}  // namespace millpond::packing
