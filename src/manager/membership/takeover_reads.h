// The records that a takeover reads, fetched for many disks at once.
#pragma once

#include <vector>

#include "protocol/meta/client.h"

namespace millpond::manager {

// For each of `disks`, which `reader` has read, what lets a host claim it and open it with no read
// of its own. That is only a saving: the host reads what is missing, and its commit checks the
// rest.
Task<std::vector<pb::Excerpt>> read_for_takeovers(meta::Reader& reader,
                                                  std::vector<meta::Versioned<pb::Disk>> disks);

}  // namespace millpond::manager
