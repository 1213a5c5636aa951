// A leap ends every owner's term. Only a takeover can then tell whether the logs still have a
// disk's writes, and no client will cause one, since their attachments have ended too.
#pragma once

#include "manager/membership/hosts.h"
#include "manager/membership/peers.h"

namespace millpond::manager {

// After each leap, has the owners take their disks over. Runs until cancelled.
Task<> reopen_after_leaps(meta::Client meta, const Roster& roster, Hosts& hosts,
                          const Peers& peers);

}  // namespace millpond::manager
