// The pool's half of `millpond check`.
#pragma once

#include <string>
#include <vector>

#include "cluster/directory.h"
#include "rpc/network.h"

namespace millpond::repair {

struct CheckReport {
  uint64_t checked_bytes = 0;         // counting every copy
  uint64_t mended_segments = 0;       // copies that were missing or damaged, and are now whole
  std::vector<std::string> problems;  // what is still wrong
};

// Has every node read all its copies and mend them from its partners. `report` grows as the check
// goes on, so it also serves as progress.
Task<> check_copies(rpc::Network& network, cluster::Directory& directory, CheckReport& report);

}  // namespace millpond::repair
