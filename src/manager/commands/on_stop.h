// Clones that are reset, or take a new image, when their VMs stop. Only a VM's platform can tell a
// stop from a save or a migration, so nothing here is concluded from a connection or a process.
#pragma once

#include "manager/commands/lookup.h"
#include "protocol/admin/lifecycle.pb.h"

namespace millpond::manager {

Task<pb::Outcomes> set_on_stop(Context& context, pb::OnStopRequest request);
Task<pb::Outcomes> reset_stopped(Context& context, pb::VmStoppedRequest request);

// Throws kBusy unless the stop that was reported of `seen` is still the last thing that happened.
void require_still_stopped(const pb::Disk& disk, const pb::Disk& seen);

// The token is part of a VM's definition, so it outlasts the reset at that VM's own stop, as one
// that was never opened. Nothing unless it is the id of an idle one.
std::optional<pb::Attachment> renewal_of(const pb::Disk& disk, const std::string& token);

}  // namespace millpond::manager
