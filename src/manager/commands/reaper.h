// Removes the temporary disks and snapshots of commands that have gone.
//
// A temporary is created together with a mark, which its command keeps rewriting. Time only chooses
// when to try a removal. Its commit expects the mark and the disk or snapshot as they were read,
// and the commit that finishes an import changes both, so one of the two fails.
#pragma once

#include <functional>

#include "manager/commands/context.h"

namespace millpond::manager {

Task<pb::AdminDone> renew(Context& context, pb::RenewalRequest request);

// Runs for ever. Every manager watches all marks, so that any can take over another's share.
Task<> reap_temporaries(Context& context, std::function<bool(uint64_t)> is_mine);

}  // namespace millpond::manager
