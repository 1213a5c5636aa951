// The nodes' part of `status`: a row for each, and what is wrong with any.
#pragma once

#include <optional>

#include "manager/health/census.h"
#include "manager/membership/diagnosis.h"

namespace millpond::manager {

// Adds the rows in the order of `view`. There is no `count` while etcd is down.
void add_nodes(pb::ClusterStatus& status, const Context& context, const pb::ClusterView& view,
               const Diagnoses& diagnoses, const std::optional<Census::Count>& count);

}  // namespace millpond::manager
