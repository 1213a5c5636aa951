// The records of the restores that tenants ask for, and the manager that sees them through.
#pragma once

#include "manager/role/service.h"
#include "protocol/admin/restores.h"

namespace millpond::restore {

using RestoreAttempt = std::function<Task<>(pb::RestoreJob)>;

// Serves kCreateRestore and kListRestores, and has `restore` make each attempt. Nothing depends on
// there being only one leader: a later attempt cuts off an earlier one.
Task<> lead_restores(manager::ServiceParts& parts, RestoreAttempt restore);

}  // namespace millpond::restore
