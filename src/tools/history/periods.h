// From rows to what a person is shown.
#pragma once

#include <map>

#include "protocol/control/load.h"

namespace millpond::histories {

// `rows` are one disk's, in any order and with any repeats. `names` are by machine_tag().
pb::DiskHistory history_of(std::string_view rows, const std::map<uint32_t, std::string>& names,
                           int64_t now);

}  // namespace millpond::histories
