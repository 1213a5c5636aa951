// Heartbeats tell of calls and writes that were made a while ago. People stop a node on the word
// "ok", so before that is said, all that it rests on is tried afresh.
#pragma once

#include "manager/commands/context.h"

namespace millpond::manager {

// Has every usable log and pool write to its drive, and every host in turn call every node.
// Says what has failed, which takes a few seconds to be sure of.
Task<std::vector<pb::Problem>> hold_trial(const Context& context);

}  // namespace millpond::manager
