// After an outage nodes come back one by one. Hosts use whichever are there, but neither they nor
// the managers make that choice a lasting one.
#pragma once

#include "runtime/io/scheduler.h"

namespace millpond::cluster {

inline constexpr Duration kOutageLasts = 30s;

}  // namespace millpond::cluster
