// One run of a schedule: a snapshot of each disk, their backups' jobs, and then retention.
//
// Each step does only what the records show to be missing, and the schedule's own record is written
// last. So any manager can go on with a run that another left, and two at once do no harm.
#pragma once

#include "manager/commands/context.h"
#include "manager/commands/requesters.h"
#include "protocol/admin/schedules.h"

namespace millpond::manager {

// If its last run was for `due` too, it tries the disks that failed there. Throws kFenced if it was
// cut short, or the record is no longer `schedule`.
Task<> run_schedule(const Context& shared, Requesters& requesters,
                    meta::Versioned<pb::Schedule> schedule, int64_t due);

}  // namespace millpond::manager
