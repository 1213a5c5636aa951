// How `status` words what is wrong.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/admin/problems.h"

namespace millpond::manager {

using admin::add;

// Whether it has nodes, and all of them are out for maintenance. Its other roles then are too.
bool is_machine_away(std::span<const pb::Node> nodes, const std::string& address);
void add_away(pb::ClusterStatus& status, pb::Problem::Severity severity, std::string what);

// "host a", "hosts a, b", or the first few "and 7 more".
std::string names_text(std::string_view noun, std::vector<std::string> names);
// "disk a", or "3 disks, such as a".
std::string disks_text(size_t count, const std::string& example);

}  // namespace millpond::manager
