// Naming a block by the log record that holds it, in place of sending it again.
//
// A record has one checksum. The host sends one for each of its pieces, with their sizes. The node
// joins them, and makes seals from them only if that gives the checksum in its own log. So a seal
// vouches for the bytes that the host packed, though nobody has read them since.
#pragma once

#include <absl/container/inlined_vector.h>

#include "protocol/pool/protocol.h"

namespace millpond::pool {

// One for each piece of a record.
using PartChecksums = absl::InlinedVector<uint32_t, 4>;
using PieceSizes = absl::InlinedVector<uint16_t, 8>;

// The data_checksum of a log record of pieces with these checksums and sizes. Nothing if their
// numbers differ, or no piece can have such a size.
std::optional<uint32_t> join_pieces(const PartChecksums& parts, const PieceSizes& sizes);

struct LoggedRecord {
  uint64_t epoch = 0;
  Seq seq = 0;
  PartChecksums parts;
  PieceSizes sizes = {};
};

// What follows the Transfer of a kWriteByReference.
struct ByReference {
  struct Slot {
    std::optional<Source> source;
    SealedBlock block;  // with a source it has no data and no checksum
  };

  DiskId disk = 0;
  std::vector<LoggedRecord> records;
  std::vector<Slot> slots;
  uint32_t seals_checksum = 0;  // as it was when it was encoded
};

// Fewer are not worth a scattered segment's larger table, and a second write.
inline constexpr size_t kLeastReferences = 8;
inline constexpr uint64_t kLeastReferencedBytes = 2 * kBlockBytes;

// Of the seals that the slots have now.
uint32_t checksum_of_seals(const ByReference& segment);

Rope encode_references(const ByReference& segment);
// Throws kDamaged. It does not check the seals.
ByReference decode_references(const Bytes& bytes, uint32_t count);

}  // namespace millpond::pool
