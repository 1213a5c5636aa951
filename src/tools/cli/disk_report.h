// Disks and snapshots, for people or as JSON.
#pragma once

#include "protocol/admin/admin.pb.h"
#include "runtime/base/error.h"
#include "tools/cli/output.h"

namespace millpond::cli {

void print_disks(const pb::DiskList& list, bool json);
void print_disk(const pb::DiskInfo& disk, bool json);
struct NamedLimits {
  std::string name;
  Result<pb::Limits> limits = {};
};

// Leaves out the failures. A disk that was asked about alone is not named.
void print_limits(const std::vector<NamedLimits>& disks, bool json);
// What became of each name. People have been told of the failures already, and get nothing.
void print_outcomes(const pb::Outcomes& outcomes, bool json);
void print_snapshots(const std::string& disk, const pb::SnapshotList& list, bool json);

}  // namespace millpond::cli
