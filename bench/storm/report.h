// What a storm measured. The reports of shards add up to that of the whole storm.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "storm/histogram.h"

namespace millpond::bench {

// A count, with the first few described.
struct Incidents {
  uint64_t count = 0;
  std::vector<std::string> first;

  void add(std::string what) { *this += {1, {std::move(what)}}; }
  Incidents& operator+=(const Incidents& other);
};

// The score of one desktop, or of many.
struct Tally {
  Latencies latencies;
  uint64_t written_bytes = 0;
  uint64_t read_bytes = 0;
  uint64_t image_read_bytes = 0;  // the part of those that was the image's data
  uint64_t never_issued = 0;
  Histogram lag;  // how late the storm itself issued a request for which the disk had room
  Histogram time_to_desktop;
  Histogram wait_to_desktop;  // the part of that with a request in flight
  Histogram wait;             // the same, over a whole replay
  Histogram snapshots;
  uint64_t reconnections = 0;
  uint64_t read_back_bytes = 0;
  Incidents wrong_reads;
  Incidents failures;  // of snapshots and clones

  Tally& operator+=(const Tally& other);
};

struct WorstDisk {
  std::string name;
  double p99_ms = 0;  // of its reads and writes together
  double max_ms = 0;
};

// What one process used while the desktops booted.
struct Usage {
  std::string role;
  double cpu_seconds = 0;
  uint64_t peak_memory_bytes = 0;
  uint64_t sent_bytes = 0;  // these two over TCP, and from before the desktops were attached
  uint64_t received_bytes = 0;
  uint64_t device_read_bytes = 0;
  uint64_t device_written_bytes = 0;
};

// What all the nodes wrote, from the start until everything was destaged.
struct DeviceWrites {
  uint64_t log_bytes = 0;
  uint64_t pool_bytes = 0;
  uint64_t log_capacity_bytes = 0;
  int64_t kept_bytes = 0;  // by which the pools grew
};

// From the start of the storm to the end of one of its minutes.
struct Totals {
  uint64_t sent_bytes = 0;  // by hosts
  DeviceWrites devices;
};

struct Report {
  uint64_t seed = 0;
  std::string workload;
  bool closed_loop = false;
  bool booted_before = false;
  bool held_out = false;
  uint32_t morning = 1;
  bool patched = false;
  bool old = false;
  uint64_t pool_percent = 0;  // how full it was, on an old morning
  uint64_t aged_bytes = 0;
  uint64_t images = 0;
  uint64_t desktops = 0;
  uint64_t hosts = 0;
  uint64_t warm_hosts = 0;  // that had handled the data which their desktops then read
  double seconds = 0;       // from the start to the last answer

  Tally tally;
  uint64_t needed_image_bytes = 0;  // each block of an image, once for each host that read it
  uint64_t node_reads = 0;          // that recorded desktops waited for, if their hosts count them
  Latencies undisturbed;            // of the desktops that kept their connection
  WorstDisk worst_disk;
  std::vector<Latencies> timeline;
  std::vector<Totals> minutes;
  double settle_seconds = 0;  // from the last answer until the servers were at rest, if measured
  uint64_t clones = 0;
  double clone_seconds = 0;
  std::map<std::string, Usage> processes;  // by MACHINE/PID, since shards may share a machine
  DeviceWrites devices;

  bool right() const { return tally.wrong_reads.count == 0; }
  // Throws kInvalid if `shard` is from another storm.
  Report& operator+=(const Report& shard);
};

// The sums over the processes of one role.
struct RoleUsage {
  uint64_t processes = 0;
  double cores = 0;
  double cpu_us_per_request = 0;
  uint64_t peak_memory_bytes = 0;
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  uint64_t device_read_bytes = 0;
  uint64_t device_written_bytes = 0;
};
std::map<std::string, RoleUsage> usage_by_role(const Report& report);

// Figures that follow from a report.
struct Summary {
  explicit Summary(const Report& report);

  double writes_per_second = 0;
  double reads_per_second = 0;
  double longest_stall_ms = 0;
  double write_amplification = 0;  // bytes to all devices, for each byte that a desktop wrote
  double log_wraps = 0;
  double kept_per_written = 0;  // by which the pools grew, in raw bytes

  // The rest is by the kernel's counts while the desktops booted. "Hosts" are the client itself,
  // for storage that has none.
  uint64_t fetched_bytes = 0;            // all that hosts received
  double fetched_share = 0;              // of what desktops read of images
  double fetched_per_needed = 0;         // see Report::needed_image_bytes
  double sent_per_written = 0;           // by hosts, for each byte that a desktop wrote
  double network_per_guest_byte = 0;     // read or written
  double device_writes_per_written = 0;  // these two by the processes that store the data
  double device_reads_per_read = 0;
};

std::string to_text(const Report& report);
std::string to_json_text(const Report& report);
// Throws kInvalid.
Report parse_report(const std::string& json_text);

}  // namespace millpond::bench
