#include "tools/config/host_sizes.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "host/cache/chunk.h"
#include "runtime/io/blank.h"
#include "runtime/os/descriptor.h"

namespace millpond::config {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMostUsualCacheFile = 64 * kGiB;
// The index of a cache takes memory as it fills.
constexpr uint64_t kMostUsualCacheDevice = 256 * kGiB;

bool is_cache_file(const fs::path& path) {
  std::string start(kBlankBytes, '\0');
  std::ifstream(path).read(start.data(), std::ssize(start));
  return cache::is_cache(bytes_in(start));
}

bool is_blank_file(const fs::path& path, uint64_t size) {
  std::ifstream file(path);
  std::string end(std::min(size, kBlankBytes), '\0');
  return std::ranges::all_of(std::array{uint64_t{0}, size - end.size()}, [&](uint64_t at) {
    file.seekg(static_cast<std::streamoff>(at)).read(end.data(), std::ssize(end));
    return file && end.find_first_not_of('\0') == std::string::npos;
  });
}

// Changes no file that another process uses, or that holds something else.
void fit_cache_file(const fs::path& path, uint64_t size) {
  const os::Descriptor fd(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!fd || !os::lock_if_free(fd, path.native())) return;
  const uint64_t present = fs::file_size(path);
  const bool is_ours = present == 0 || is_cache_file(path);
  if (!is_ours && !is_blank_file(path, present)) return;
  if (fchmod(fd.get(), S_IRUSR | S_IWUSR) != 0) {
    spdlog::warn("{}", os::failure(errno, "keep other users out of", path.native()).what());
  }
  // A cache that was cut under its host is short and blank once the host has erased chunks in it.
  if (present < size || (is_ours && present > size)) fs::resize_file(path, size);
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

// pathconf gives only a number of bits, but a file refuses a seek past what it could hold.
uint64_t largest_file(fs::path path) {
  while (!fs::is_directory(path)) path = path.parent_path();
  const os::Descriptor fd(::open(path.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  if (!fd) return UINT64_MAX;
  uint64_t most = 0;
  for (uint64_t step = uint64_t{1} << 62; step >= kGiB; step /= 2) {
    if (lseek(fd.get(), static_cast<off_t>(most + step), SEEK_SET) >= 0) most += step;
  }
  return most;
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
    } else {
      fit_cache_file(path, host.cache_bytes);
    }
  } catch (const std::exception&) {
    host.cache_bytes = std::max(host.cache_bytes, kGiB);
  }
}

}  // namespace millpond::config
