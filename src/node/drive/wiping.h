// Leaving nothing readable of what a drive held earlier.
#pragma once

#include "runtime/io/env.h"

namespace millpond::drive {

// Whether it is a sparse file with nothing but the first blocks of a log or a pool. Any other may
// hold anything: formatting looks only at its two ends.
Task<bool> is_untouched(File& file);

// Writes zeros over those of the blocks that have anything else, and returns how many bytes it
// wrote. They are durable at the next sync.
Task<uint64_t> zero_out(File& file, uint64_t offset, uint64_t size);

}  // namespace millpond::drive
