// What simulated guests write. Every sector says which write it came from and where it belongs, so
// a read can be told apart from every other value that the disk has held.
#pragma once

#include <vector>

#include "runtime/base/bytes.h"

namespace millpond::sim {

// Names one write of a run, however often it is resent.
using Stamp = uint32_t;
inline constexpr Stamp kZeros = 0;
// Bytes that nobody wrote, or wrote to another place.
inline constexpr Stamp kGarbage = UINT32_MAX;

Bytes stamped_sectors(Stamp stamp, uint64_t first, uint32_t count);
// One stamp for each sector of `data`, which was read from sector `first` on.
std::vector<Stamp> read_stamps(ByteSpan data, uint64_t first);
// The stamps of the sectors that start anywhere in `stored`, whatever format surrounds them.
std::vector<Stamp> find_stamps(ByteSpan stored);

}  // namespace millpond::sim
