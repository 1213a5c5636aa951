// The managers' part in backups: one of them deals the jobs out to hosts, and records what becomes
// of them. It keeps only what it can read again. Two at once waste effort, and do no harm.
#pragma once

#include "manager/role/service.h"
#include "tools/bucket/options.h"

namespace millpond::offsite {

Task<> dispatch_backups(std::optional<bucket::Options> options, manager::ServiceParts& manager);

}  // namespace millpond::offsite
