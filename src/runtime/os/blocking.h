// For work that may wait for a file system, which can hang.
#pragma once

#include "runtime/io/env.h"

namespace millpond::os {

// As Env::offload, but it waits for no other work, and the program's exit does not wait long for
// it.
Task<> run_blocking(Env& env, std::function<void()> work);

}  // namespace millpond::os
