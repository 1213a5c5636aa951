// A manager's service that collects disks' histories from the hosts, and answers for them.
#pragma once

#include <filesystem>

#include "manager/role/service.h"

namespace millpond::histories {

Task<> keep_histories(std::filesystem::path folder, manager::ServiceParts& parts);

}  // namespace millpond::histories
