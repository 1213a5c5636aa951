// Operators' commands for schedules: see protocol/admin/schedules.h.
#pragma once

#include "manager/commands/context.h"
#include "protocol/admin/schedules.h"

namespace millpond::manager {

Task<pb::Schedule> create_schedule(Context& context, pb::CreateScheduleRequest request);
Task<pb::AdminDone> remove_schedule(Context& context, pb::RemoveScheduleRequest request);
Task<pb::ScheduleList> list_schedules(Context& context, pb::ListSchedulesRequest request);

}  // namespace millpond::manager
