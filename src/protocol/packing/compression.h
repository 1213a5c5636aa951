// Compresses a block, or a part of one, by itself. On any thread.
#pragma once

#include "runtime/base/bytes.h"

namespace millpond::packing {

enum class Effort : uint8_t {
  kQuick,     // a guest is waiting
  kThorough,  // the data will be read far more often than it is written
  kUtmost,    // it is cold, and nobody is waiting
};

// The numbers are stored: never change one.
enum class Codec : uint8_t { kNone = 0, kZeros = 1, kLz4 = 2, kZstd = 3 };

struct Compressed {
  Codec codec = Codec::kNone;
  ByteSpan bytes;
};

// The result is `data` itself, unless a sixteenth can be saved. It then lies in `scratch`, which is
// as large as `data`. A block that looks random is not tried.
Compressed compress(ByteSpan data, Effort effort, uint8_t* scratch);
// False unless it gives exactly as many bytes as `to` has.
bool decompress(Compressed from, std::span<uint8_t> to);

bool is_zeros(ByteSpan data);

}  // namespace millpond::packing
