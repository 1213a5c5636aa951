// What can be chosen about a storm, and what suits a machine when nothing is.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "runtime/base/units.h"
#include "storm/mix.h"
#include "storm/site.h"
#include "storm/workload.h"

namespace millpond::bench {

enum class Workload : uint8_t { kSynthetic, kUnordered, kRecorded };
inline constexpr std::array<std::string_view, 3> kWorkloadNames{"synthetic", "unordered",
                                                                "recorded"};

inline constexpr uint32_t kOldFillPercent = 70;

struct Options {
  bool recorded() const { return workload == Workload::kRecorded; }
  const Mix& mix() const {
    return workload == Workload::kUnordered ? kUnorderedMix : kSyntheticMix;
  }

  Workload workload = Workload::kSynthetic;
  std::optional<uint32_t> desktops;  // of all shards together
  double seconds = 30;
  bool closed_loop = false;
  bool booted_before = false;
  bool compressible = false;  // as the recorded workload always is
  bool full_copies = false;   // desktops are disks of their own, and not clones
  bool settle = false;        // wait for the servers to be at rest, before the storm and after it
  std::optional<uint64_t> seed;

  double speed = 4;       // of the average desktop, as a multiple of its recording's
  bool held_out = false;  // which recordings

  uint32_t morning = 1;  // a later one boots other desktops from the images that the first kept
  bool patched = false;
  bool keep_images = false;

  bool old = false;                      // the desktops and the pool have had a month's use
  std::optional<uint32_t> fill_percent;  // of the pool, for that
  uint32_t overwrites = 3;               // of all that it then holds

  std::optional<uint32_t> images;
  uint64_t image_size = 40 * kGiB;
  uint64_t aged_bytes = 0;  // of scattered writes to each desktop, before the storm
  uint32_t aged_snapshots = 4;

  // Made during an open-loop storm, by all shards together.
  std::optional<uint32_t> clones;
  std::optional<uint32_t> snapshots;

  std::string tenant_prefix;  // of the full names of its disks

  uint32_t shard = 0;
  uint32_t shards = 1;
  std::optional<int64_t> start_at;  // in seconds since 1970

  uint32_t desktops_per_host = kDesktopsPerHost;  // more only if the hosts are too few
  std::optional<uint32_t> threads;
  std::vector<Watched> watched;  // besides those that the site knows of
  bool keep = false;             // the disks
};

// A storm that a machine of that size carries, cluster and all.
uint32_t default_desktops(uint32_t cores, Workload workload = Workload::kSynthetic);

// The cluster on one machine for a storm: hosts for the desktops, a spare one to write the images
// so that the others stay cold, and logs that hold the storm, or else wrap that many times.
struct ClusterSize {
  uint32_t nodes = 3;
  uint32_t hosts = 0;
  uint64_t log_bytes = 0;
  uint64_t pool_bytes = 0;
};
ClusterSize cluster_for(const Options& options, std::optional<uint32_t> log_wraps = {});

// The defaults that follow from the number of desktops and from the storm's length.
uint32_t image_count(const Options& options, uint32_t desktops);
uint64_t image_data_bytes(const Options& options);
// What is scattered over each desktop before the storm.
uint64_t scattered_bytes(const Options& options);

// Recorded desktops are this much faster or slower than the average, at most.
inline constexpr double kSpeedSpread = 0.25;
// As much of a recording as the fastest desktop can replay.
Duration longest_replay(const Options& options);

}  // namespace millpond::bench
