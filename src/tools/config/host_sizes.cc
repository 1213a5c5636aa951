#include "tools/config/host_sizes.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "host/cache/chunk.h"

namespace millpond::config {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMostUsualCacheFile = 64 * kGiB;
// The index of a cache takes memory as it fills.
constexpr uint64_t kMostUsualCacheDevice = 256 * kGiB;

bool is_cache_file(const fs::path& path) {
  std::string start(kSectorBytes, '\0');
  std::ifstream(path).read(start.data(), std::ssize(start));
  return cache::is_file_label(bytes_in(start));
}

}  // namespace

uint64_t machine_memory() {
  const auto all = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  uint64_t limit = 0;
  return std::ifstream("/sys/fs/cgroup/memory.max") >> limit ? std::min(all, limit) : all;
}

uint64_t usual_host_memory(size_t hosts) {
  return std::clamp(round_down(machine_memory() / 16 / hosts, 256 * kMiB), kGiB, 32 * kGiB);
}

uint64_t free_bytes(fs::path path) {
  while (!fs::exists(path)) path = path.parent_path();
  return fs::space(path).available;
}

void prepare_cache(host::Options& host) {
  const fs::path path = host.cache_path;
  if (path.empty()) return;
  try {
    if (fs::is_block_file(path)) {
      if (host.cache_bytes == 0) host.cache_bytes = kMostUsualCacheDevice;
      return;
    }
    const uint64_t present = fs::exists(path) ? fs::file_size(path) : 0;
    if (host.cache_bytes == 0) {
      host.cache_bytes =
          present > 0 ? present
                      : std::min(round_down(free_bytes(path) / 10, kMiB), kMostUsualCacheFile);
    }
    if (!fs::exists(path)) {
      if (!host.cache_path.starts_with("/dev/")) fs::create_directories(path.parent_path());
    } else if (present != host.cache_bytes && (present == 0 || is_cache_file(path))) {
      fs::resize_file(path, host.cache_bytes);
    }
  } catch (const fs::filesystem_error&) {
    host.cache_bytes = std::max(host.cache_bytes, kGiB);
  }
}

}  // namespace millpond::config
