// Managers that the configuration lacks, and a host of this machine has learnt of. It notes them
// beside its socket, so that commands here outlast the loss of those that the file lists.
#pragma once

#include "tools/config/config.h"

namespace millpond::config {

// Throws kIo.
void note_learnt_managers(const std::string& socket, const std::vector<std::string>& addresses);
void add_learnt_managers(Config& config);

}  // namespace millpond::config
