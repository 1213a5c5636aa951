// A disk's history, as the command line, the API and the page give it.
#pragma once

#include <nlohmann/json.hpp>

#include "protocol/control/load.pb.h"

namespace millpond::monitor {

nlohmann::ordered_json history_json(const pb::DiskHistory& history, bool with_machines);

}  // namespace millpond::monitor
