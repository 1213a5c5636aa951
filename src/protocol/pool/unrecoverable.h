// Segments with a block that is bad in every copy.
#pragma once

#include <cstddef>

namespace millpond::pool {

inline constexpr size_t kMostUnrecoverableReported = 1024;  // in one pool's heartbeat

}  // namespace millpond::pool
