// Processes that try to open disks by names which are not theirs to use.
#pragma once

#include "sim/cluster/stage.h"

namespace millpond::sim {

// Until the stage is calm. The checker objects to each one that gets in.
Task<> send_strangers(Stage& stage);

}  // namespace millpond::sim
