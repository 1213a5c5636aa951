// Copies of a lost rack's data in room that guests may yet need.
//
// Such a group gains a member and keeps the absent one. So it takes no new data, and giving the new
// member up only brings back the state before it.
#pragma once

#include "manager/repair/plan.h"

namespace millpond::repair {

// Adds those members while guests have room, and drops them all once that runs short. Drops the
// absent ones that are no longer waited for. Rebuilds must have been planned already.
void plan_provisional_copies(Picture& picture, Plan& plan);

}  // namespace millpond::repair
