// A log record, as a host sends it and a node stores it.
#pragma once

#include "runtime/base/bytes.h"
#include "runtime/base/ids.h"
#include "runtime/base/units.h"

namespace millpond::log {

// Longer writes are split. A zeroing is one record at any length.
inline constexpr uint64_t kMaxRecordBytes = 256 * kKiB;
// A piece is what a write has of one block, packed.
inline constexpr uint64_t kMostPieceBytes = 4140;
constexpr uint64_t blocks_touched(uint64_t offset, uint64_t length) {
  return ceil_div(offset % kBlockBytes + length, kBlockBytes);
}
constexpr uint64_t most_packed_bytes(uint64_t pieces) {
  return round_up(pieces * kMostPieceBytes, kSectorBytes);
}
// The most data that a record of any kind can have.
inline constexpr uint64_t kMaxDataBytes = most_packed_bytes(kMaxRecordBytes / kBlockBytes + 1);
// A pointer stands for a write of whole blocks that are in the pool. Only hosts know what it holds.
inline constexpr uint64_t kPointerBytes = kSectorBytes;
inline constexpr uint64_t kMaxPointedBytes = 4 * kMiB;

using EpochId = uint64_t;
constexpr EpochId epoch_id(uint32_t term, uint32_t counter) {
  return uint64_t{term} << 32 | counter;
}
constexpr uint32_t term_of(EpochId epoch) { return static_cast<uint32_t>(epoch >> 32); }

enum class Kind : uint8_t { kWrite = 1, kZero = 2, kPointer = 3, kPieces = 4 };

// Followed by `length` bytes of data for a write, and by kPointerBytes for a pointer. kPieces is a
// write too, with a piece for each block that it touches, end to end. A log pads those with zeros
// to whole sectors, and gives them back so.
struct RecordHeader {
  static constexpr uint8_t kVersion = 1;

  DiskId disk = 0;
  EpochId epoch = 0;
  Seq seq = 0;
  Seq mark = 0;  // every record of this disk up to here had been acknowledged
  uint64_t offset = 0;
  uint64_t length = 0;
  uint8_t version = kVersion;
  Kind kind = Kind::kWrite;
  uint16_t recovery = 0;         // 1 if a takeover appends it, so that it may use the log's reserve
  uint32_t packed_bytes = 0;     // the size of the data, for kPieces
  uint32_t data_checksum = 0;    // see data_checksum_of
  uint32_t header_checksum = 0;  // of the fields above

  uint64_t data_bytes() const { return kind == Kind::kPieces ? packed_bytes : unpacked_bytes(); }
  // What limits and credits count.
  uint64_t unpacked_bytes() const {
    return kind == Kind::kZero ? 0 : kind == Kind::kPointer ? kPointerBytes : length;
  }
};
static_assert(sizeof(RecordHeader) == 64);

struct Record {
  RecordHeader header;
  Bytes data;
};

// Of a record's data, padded with zeros to whole sectors.
uint32_t data_checksum_of(ByteSpan data);
// The same, from the checksum of the data alone.
uint32_t data_checksum_of(uint32_t unpadded, size_t bytes);

// Sets the header's own checksum.
void seal(RecordHeader& header);

// Both check the version, the limits and the checksums, and throw kDamaged.
RecordHeader parse_header(ByteSpan bytes);
// Takes one record off the front of `bytes`.
Record take_record(Bytes& bytes);
// As take_record, for a whole message. The data stays packed.
Record packed_record(const Bytes& bytes);

}  // namespace millpond::log
