// Tells a bar that an operator's command was meant for from one that came after it.
#pragma once

#include <algorithm>
#include <string>

#include "meta/records.pb.h"

namespace millpond::meta {

// Whether `host` has lost the disk in `term` or a later one. A command that began in `term`, and
// may have been long on its way, must not lift the bar that followed.
inline bool evicted_since(const pb::Disk& disk, const std::string& host, uint32_t term) {
  const auto found = std::ranges::find(disk.evictions(), host, &pb::Eviction::host);
  return found != disk.evictions().end() && found->term() >= term;
}

}  // namespace millpond::meta
