// How `status` words what is wrong.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "protocol/admin/admin.pb.h"

namespace millpond::manager {

void add(pb::ClusterStatus& status, pb::Problem::Severity severity, std::string what,
         std::string why, std::string action);

// "host a", "hosts a, b", or the first few "and 7 more".
std::string names_text(std::string_view noun, std::vector<std::string> names);
// "disk a", or "3 disks, such as a".
std::string disks_text(size_t count, const std::string& example);

}  // namespace millpond::manager
