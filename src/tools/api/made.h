// What a call has made, though another may have renamed or removed it since, or taken its name.
#pragma once

#include "tools/api/call.h"

namespace millpond::api {

// Gives the call an Intent's id unless it has one. Its change then has a receipt under that.
void choose_intent(Call& call);

// These are as of the commit that made them, and are for once the change has succeeded.
Task<pb::DiskInfo> made_disk(Call& call, std::string name);
Task<pb::SnapshotInfo> made_snapshot(Call& call, std::string name);

}  // namespace millpond::api
