// A write's data compressed with LZ4, once, on its host. It travels and is logged in that form. The
// record's checksum stays that of the guest's bytes, so it vouches for the compression too.
#pragma once

#include <span>

#include "runtime/base/bytes.h"

namespace millpond::log {

// Whole sectors. Empty unless that saves a sector and an eighth.
Bytes pack(ByteSpan data);

// Fills `to` with the start of the data. False if `packed` does not give that much.
bool unpack(ByteSpan packed, std::span<uint8_t> to);
// All of it. Empty unless it has this length and checksum.
Bytes unpack_checked(ByteSpan packed, uint64_t length, uint32_t data_checksum);

}  // namespace millpond::log
