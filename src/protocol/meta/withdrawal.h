// Keeps a host's request for a disk from being obeyed after that host has given up.
//
// A request that went unanswered may still reach the owner. Ending an era would not do here, since
// an NBD client's open has none. So each request says how many the disk's record counted as
// withdrawn, and the owner lets go only while that is still so.
#pragma once

#include "protocol/meta/client.h"

namespace millpond::meta {

// `Disk.withdrawals` as the requester read it. Empty for an order that cannot be withdrawn.
using Withdrawals = std::optional<uint32_t>;

// Voids all requests for the disk so far. Returns false if it has been let go already.
Task<bool> withdraw_requests(Client client, DiskId disk);
// Throws kStale if there has been a withdrawal since `seen`.
void check_not_withdrawn(const pb::Disk& disk, Withdrawals seen);

}  // namespace millpond::meta
