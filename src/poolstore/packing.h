// A segment whose blocks are compressed one by one, so that each can be read alone. It is stored as
// a table of where each record ends, then the records: a seal, and the block, compressed if that
// makes it shorter. The seals are of the plain data, and so check the table too.
#pragma once

#include <optional>

#include "poolstore/format.h"

namespace millpond::poolstore {

constexpr uint64_t table_bytes(uint32_t blocks) { return (blocks + 1) * sizeof(uint32_t); }

// Whole blocks of the device. Empty unless that saves an eighth.
Bytes pack(const pool::SealedBlocks& blocks);

// Its data is empty if the record is malformed.
pool::SealedBlock unpack(const Bytes& record);

}  // namespace millpond::poolstore
