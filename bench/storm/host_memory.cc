#include "storm/host_memory.h"

#include "host/disk/budget.h"
#include "runtime/os/cores.h"

#include "storm/workload.h"

namespace millpond::bench {
namespace {

constexpr uint64_t kStepBytes = 256 * kMiB;
// With room for the ring, and for a patch.
constexpr uint64_t kRecordedBootBytes = 768 * kMiB;

}  // namespace

uint64_t host_memory_for(const Options& options) {
  const uint64_t images = image_count(
      options, options.desktops.value_or(default_desktops(os::usable_cores(), options.workload)));
  uint64_t blocks = images * kRecordedBootBytes;
  if (!options.recorded()) {
    const Mix& mix = options.mix();
    const double read = options.desktops_per_host * options.seconds * mix.reads_per_second *
                        mean_bytes(mix.read_sizes);
    blocks = 2 * std::min(images * image_data_bytes(options), static_cast<uint64_t>(read));
  }
  uint64_t memory = kGiB;
  while (disk::Budget(memory).blocks < blocks) memory += kStepBytes;
  return memory;
}

}  // namespace millpond::bench
