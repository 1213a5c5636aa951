// Where guests' I/O is recorded. Each host adds to a record of its own, and one manager merges the
// hosts' busiest disks into a day's history.
#pragma once

#include "protocol/cluster/usage.pb.h"
#include "protocol/meta/keys.h"

namespace millpond::cluster {

inline constexpr int64_t kBusyPeriodSeconds = 300;

inline meta::Prefix<pb::HostUsage> host_usages() { return {"usage/"}; }      // by name
inline meta::Prefix<pb::BusyPeriod> busy_periods() { return {"busiest/"}; }  // by start

inline int64_t busy_period_of(int64_t unix_seconds) {
  return unix_seconds - unix_seconds % kBusyPeriodSeconds;
}

void add_io(pb::IoTotals& sum, const pb::IoTotals& more);

// One measure for requests and bytes.
uint64_t load_of(const pb::IoTotals& io);

struct BusyLimits {
  size_t of_all;
  size_t of_each_tenant;  // even if they are not among those
  size_t most;
};
// Sorts the disks, and drops all but the busiest.
void keep_busiest(google::protobuf::RepeatedPtrField<pb::DiskIo>& disks, BusyLimits limits);

}  // namespace millpond::cluster
