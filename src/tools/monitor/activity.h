// What the cluster is doing: the difference between two sets of its members' figures.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/admin/admin.pb.h"
#include "protocol/cluster/figures.pb.h"

namespace millpond::monitor {

// The figures of each host, log and pool that answered, by address.
using Sample = std::map<std::string, pb::Figures>;

// Every rate is for one second.
struct Flow {
  double requests = 0;
  double bytes = 0;
  double p50_ms = 0;
  double p99_ms = 0;
  double p999_ms = 0;
};

struct Fill {
  uint64_t used_bytes = 0;
  uint64_t capacity_bytes = 0;
  double device_bytes = 0;  // written
};

struct NodeActivity {
  std::string name;
  std::string state;  // up, draining, down, or its impairment
  Fill log;
  Fill pool;
  double repaired_bytes = 0;
  double round_trip_ms = 0;
  double drive_ms = 0;
};

// What guests read of the pool, and where it came from.
struct Caching {
  double bytes = 0;
  double file_bytes = 0;
  double node_bytes = 0;
  double fetched_ahead_bytes = 0;

  // The share that did not wait for a node, if anything was read.
  std::optional<double> hits() const {
    return bytes > 0 ? std::optional(std::max(0.0, 1 - node_bytes / bytes)) : std::nullopt;
  }
};

struct HostActivity {
  std::string name;
  bool up = false;
  uint32_t disks = 0;
  Flow reads;
  Flow writes;
  Caching caching;
  int warm_images = 0;
};

struct DiskActivity {
  std::string name;
  std::string host;
  double reads = 0;
  double writes = 0;
  double bytes = 0;
  double written_bytes = 0;
  double mean_ms = 0;
  double held = 0;  // requests
};

struct Activity {
  static constexpr size_t kDisksListed = 10;

  Flow reads;
  Flow writes;
  Caching caching;
  double destaged_bytes = 0;
  double repaired_bytes = 0;
  Fill log;
  Fill pool;
  uint64_t attached_disks = 0;
  uint64_t throttled_disks = 0;
  std::vector<NodeActivity> nodes;
  std::vector<HostActivity> hosts;
  std::vector<DiskActivity> chosen;  // idle or not; with no host if none has it
  std::vector<DiskActivity> busiest;
  std::vector<DiskActivity> throttled;  // those with the most requests held
};

// Puts the busiest first, as disks are ranked.
void sort_by_load(std::vector<HostActivity>& hosts);

// A member that is missing from either sample, or restarted between them, counts as idle.
Activity compare(const pb::ClusterStatus& status, const Sample& before, const Sample& after,
                 const std::vector<std::string>& chosen_disks = {});

}  // namespace millpond::monitor
