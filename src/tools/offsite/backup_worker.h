// A host's part in backups: it writes the restore points that a manager orders. It has a loop of
// its own for that, from the first order on, and shares no cache and no connection with guests.
#pragma once

#include "host/role/service.h"

namespace millpond::offsite {

// A host::Service. Managers run it too.
Task<> make_backups(cluster::Workplace host, rpc::Router& router);

}  // namespace millpond::offsite
