// Makes images of snapshots and has hosts warm them, so that guests' reads are served from cache
// files, and does to those files all that can happen to one. None of it may change an answer.
#pragma once

#include "sim/cluster/stage.h"

namespace millpond::sim {

// Until the stage is calm.
Task<> meddle_with_caches(Stage& stage);

}  // namespace millpond::sim
