// Work that the program adds to a manager, since the simulator could not run it.
#pragma once

#include "manager/keys/key_service.h"
#include "manager/role/command_router.h"

namespace millpond::manager {

// All of it belongs to the manager's thread, and outlives the service.
struct ServiceParts {
  CommandRouter commands;
  KeyService& keys;
  Peers& peers;
  std::function<bool(uint64_t work)> leads;
};

}  // namespace millpond::manager
