// The cluster's status, for people and as JSON.
#pragma once

#include <cstdio>

#include "protocol/admin/admin.pb.h"
#include "tools/cli/output.h"

namespace millpond::cli {

// Whether it is draining, and nothing needs it any more.
bool is_drained(const pb::ClusterStatus& status, const pb::NodeStatus& node);

void print_status(const pb::ClusterStatus& status);
void print_problems(std::FILE* to, const pb::ClusterStatus& status);
void print_nodes(const pb::ClusterStatus& status);
void print_hosts(const pb::ClusterStatus& status);

Json status_json(const pb::ClusterStatus& status);

}  // namespace millpond::cli
