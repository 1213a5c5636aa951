// Problems and activity as the JSON that `status`, `top` and the web page share.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "tools/monitor/activity.h"

namespace millpond::monitor {

// "warning", "degraded" or "unavailable".
std::string severity_text(const pb::Problem& problem);

nlohmann::ordered_json images_json(const pb::ClusterStatus& status);
nlohmann::ordered_json capacity_json(const pb::ClusterStatus& status);
nlohmann::ordered_json problems_json(const pb::ClusterStatus& status);
nlohmann::ordered_json activity_json(const pb::ClusterStatus& status, const Activity& activity);

// On one line. Bytes that are not UTF-8 are replaced.
std::string compact(const nlohmann::ordered_json& json);

}  // namespace millpond::monitor
