// The maps' half of `millpond check`.
#pragma once

#include "storage/cleaner/cleaner.h"
#include "storage/cleaner/segment_inventory.h"

namespace millpond::cleaner {

// Runs beside writers and cleaners, and reports nothing that is only their doing. It takes a few
// layers at a time, and asks the segment inventory only how large they are.
Task<> audit_maps(Tools tools, SegmentInventory& segment_inventory, const Suspects& suspects,
                  Scope scope, MapReport& report);

}  // namespace millpond::cleaner
