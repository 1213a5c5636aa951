// Which function carries out each command that keeps no state in the manager.
#pragma once

#include "manager/role/command_router.h"

namespace millpond::manager {

void route_commands(const CommandRouter& router);

}  // namespace millpond::manager
