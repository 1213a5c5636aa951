// The key that opens the keystore. Only managers' machines have it.
#pragma once

#include <functional>

#include "protocol/packing/key.h"

namespace millpond::manager {

struct MasterKey {
  packing::Secret secret{};
  // It comes from another secret of a cluster that was set up without one, so no operator has been
  // told to keep it.
  bool is_derived = false;
};

// Throws if it cannot be read. It may block, and is called on any thread.
using MasterKeySource = std::function<MasterKey()>;

}  // namespace millpond::manager
