// The rule that every change has its entry in the audit log, in the same commit.
#pragma once

#include <string>

#include "sim/world/memory_store.h"

namespace millpond::sim {

// A disk or snapshot that the store's last commit has changed as only a command can, and that no
// entry in that commit names. Empty if there is none.
std::string find_unlogged_change(const MemoryStore& store, const pb::CommitRequest& commit);

}  // namespace millpond::sim
