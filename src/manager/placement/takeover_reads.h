// The records that a takeover reads, fetched for many disks at once.
#pragma once

#include <string>
#include <vector>

#include "protocol/meta/client.h"

namespace millpond::manager {

struct Takeover {
  meta::Versioned<pb::Disk> disk;
  bool needs_claim = true;  // else its host has the disk, and gets only that record and these:
  std::vector<std::string> other_keys{};
};

// For each disk, which `reader` has read, what lets a host claim it and open it with no read
// of its own. That is only a saving: the host reads what is missing, and its commit checks the
// rest.
Task<std::vector<pb::Excerpt>> read_for_takeovers(meta::Reader& reader,
                                                  std::vector<Takeover> takeovers);

}  // namespace millpond::manager
