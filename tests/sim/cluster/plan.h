// What one seed will do. Each seed enables a random few of the faults and commands, since a run
// with all of them at once rarely lets any one go deep (swarm testing).
#pragma once

#include <string>

#include "sim/world/random.h"

namespace millpond::sim {

// For about a minute of a drill's writes, as the design sizes logs.
constexpr uint64_t kRoomyLog = 32 * kMiB;

struct Plan {
  static Plan draw(Random& random);
  std::string describe() const;

  int copies;
  int nodes;
  int more_drives;  // that each node has beside its first
  uint32_t more_shards;
  uint32_t more_thread_pairs;
  int hosts;
  int managers;
  int racks = 0;  // over which each role is spread. With none, each node is a failure domain
  uint64_t log_bytes;
  uint64_t pool_bytes;
  uint64_t cache_bytes;
  uint64_t host_bytes;
  uint64_t host_cache_bytes;  // zero for no cache file
  size_t more_loops;          // that each host has beside its first
  size_t more_disks_a_loop;
  double restlessness;  // the chance that a disk is moved to another loop, each time that it can be
  uint64_t destage_limit;
  uint64_t open_segments = 0;  // that a manager holds in memory; zero for the usual
  Duration repair_delay;
  Duration cold_after = 48h;
  bool pool_may_fill;
  bool keeps_rebuild_room = true;
  bool allocates_for_log = true;
  bool confirm_reads = true;
  Duration unused_stay = 1min;
  bool has_credentials = true;  // each host, in place of the cluster's key
  bool allows_all = true;       // or else a host takes only the disks that it is given

  bool upgrades = false;      // the level rises only during the chaos
  bool replaces_key = false;  // the master key, during the chaos
  bool has_customer = false;  // see customers.h
  bool loses_etcd = false;    // it is emptied, damaged or put back
  bool drill;                 // one timed fault, instead of all that follows
  Duration chaos;             // how long faults and clients run
  int fault_streams;
  Duration fault_gap;
  Duration longest_fault;
  double fault_share;  // of the kinds of fault, that are enabled

  size_t max_disks;
  size_t max_snapshots;
  uint64_t transfers;     // imports and exports
  uint64_t window_bytes;  // guests use a few ranges of this size on each disk
  Duration command_gap;
  Duration burst_gap;
  Duration longest_life;  // of a virtual machine
  uint64_t write_budget;  // bytes, after which guests write only small requests
  double large_share;     // of requests
  double libvirt_share;   // of virtual machines
  Duration stranger_gap;
};

}  // namespace millpond::sim
