#include "storm/options.h"

#include <algorithm>

#include "runtime/os/cores.h"
#include "storm/workload.h"

namespace millpond::bench {
namespace {

constexpr uint32_t kMaxDefaultDesktops = 600;
constexpr uint32_t kSiteImages = 30;
constexpr uint32_t kRecordedImages = 6;
// A real boot reads as many bytes as this many synthetic ones, and more.
constexpr uint32_t kRecordedWeight = 5;
constexpr uint64_t kCopies = 2;
// Records and partial blocks add a fifth, and a log lends blocks only while a third of it is free.
constexpr uint64_t kLogRoomPercent = 210;
constexpr double kRecordedBytesPerSecond = 256 * kKiB;  // written, in a recording's own time
constexpr Duration kMeanRecording = 200s;
constexpr uint64_t kOldDesktopBytes = 48 * kMiB;
constexpr uint64_t kStoredImageBytes = 512 * kMiB;

uint64_t bytes_written_by_each(const Options& options) {
  if (!options.recorded()) {
    return static_cast<uint64_t>(options.seconds * kWritesPerSecond * mean_bytes(kWriteSizes));
  }
  const Duration time = std::clamp(longest_replay(options), kMeanRecording / 2, kMeanRecording);
  return static_cast<uint64_t>(in_seconds(time) * kRecordedBytesPerSecond);
}

}  // namespace

uint32_t default_desktops(uint32_t cores, Workload workload) {
  // Two cores go to etcd, the manager and the nodes before the first desktop boots.
  const uint64_t desktops = round_down(uint64_t{20} * (std::max(cores, 2U) - 2), kDesktopsPerHost);
  const uint32_t synthetic = std::clamp<uint64_t>(desktops, kDesktopsPerHost, kMaxDefaultDesktops);
  return workload == Workload::kRecorded ? synthetic / kRecordedWeight : synthetic;
}

ClusterSize cluster_for(const Options& options, std::optional<uint32_t> log_wraps) {
  const uint32_t desktops =
      options.desktops.value_or(default_desktops(os::usable_cores(), options.workload));
  const uint64_t written = desktops * bytes_written_by_each(options);
  const uint64_t stored = written + desktops * options.aged_bytes +
                          image_count(options, desktops) * image_data_bytes(options);
  ClusterSize size;
  size.hosts = ceil_div(desktops, options.desktops_per_host) + 1;
  const uint64_t logged = written * kCopies / size.nodes;
  const auto room = log_wraps ? logged / *log_wraps : logged * kLogRoomPercent / 100;
  size.log_bytes = std::max(round_up(room, 64 * kMiB), 128 * kMiB);
  // Pools are sparse files, so room to spare costs nothing.
  size.pool_bytes = std::max(round_up(3 * stored * kCopies / size.nodes, kGiB), 16 * kGiB);
  if (options.old) {
    // About what they and their images store, in a pool of which that is half.
    const uint64_t held = desktops * (kOldDesktopBytes + scattered_bytes(options) / 3) +
                          image_count(options, desktops) * kStoredImageBytes;
    size.pool_bytes = std::max(round_up(2 * held * kCopies / size.nodes, 256 * kMiB), kGiB);
  }
  return size;
}

uint32_t image_count(const Options& options, uint32_t desktops) {
  const uint32_t most = options.recorded() ? kRecordedImages : kSiteImages;
  return options.images.value_or(std::clamp(desktops / 20, std::min(desktops, 2U), most));
}

uint64_t image_data_bytes(const Options& options) {
  if (options.recorded()) return kGiB;  // about
  // Enough that the busiest desktop does not come round to the start of its boot.
  const Mix& mix = options.mix();
  const double read =
      options.seconds * mix.reads_per_second * activity_at(1) * mean_bytes(mix.read_sizes);
  return std::clamp(static_cast<uint64_t>(read), 4 * kMiB, kGiB);
}

uint64_t scattered_bytes(const Options& options) {
  return options.old && options.aged_bytes == 0 ? 32 * kMiB : options.aged_bytes;
}

Duration longest_replay(const Options& options) {
  return from_seconds(options.seconds * options.speed * (1 + kSpeedSpread));
}

}  // namespace millpond::bench
