// The maps' half of `millpond check`.
#pragma once

#include "storage/cleaner/cleaner.h"
#include "storage/cleaner/rewrite.h"

namespace millpond::cleaner {

// Runs beside writers and cleaners, and reports nothing that is only their doing.
Task<MapReport> audit_maps(Tools tools, const cluster::Directory& directory,
                           const Suspects& suspects, Scope scope);

}  // namespace millpond::cleaner
