// The key that opens the keystore. Only managers' machines have it.
#pragma once

#include <functional>
#include <optional>

#include "protocol/packing/key.h"

namespace millpond::manager {

struct MasterKey {
  packing::Secret secret{};
  // The cluster was set up without one, so it may come from another secret, and no operator has
  // been told to keep it.
  bool is_derived = false;
  bool is_on_every_machine = false;                      // the cluster's key gives it
  std::optional<packing::Secret> former = std::nullopt;  // that it replaces
};

// Throws if it cannot be read. It may block, and is called on any thread.
using MasterKeySource = std::function<MasterKey()>;

}  // namespace millpond::manager
