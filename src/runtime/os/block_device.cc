#include "runtime/os/block_device.h"

#include <sys/sysmacros.h>

#include <fstream>

#include "runtime/base/error.h"
#include "runtime/base/units.h"

namespace millpond::os {

std::optional<uint64_t> queue_setting(const struct stat& file, std::string_view name) {
  const dev_t device = device_of(file);
  for (const char* queue : {"queue", "../queue"}) {
    std::ifstream setting(
        fmt::format("/sys/dev/block/{}:{}/{}/{}", major(device), minor(device), queue, name));
    if (uint64_t value = 0; setting >> value) return value;
  }
  return std::nullopt;
}

void require_small_sectors(const std::filesystem::path& path) {
  struct stat file{};
  for (auto at = absolute(path); stat(at.c_str(), &file) != 0 && at.has_relative_path();) {
    at = at.parent_path();
  }
  const uint64_t sector = queue_setting(file, "logical_block_size").value_or(0);
  if (sector <= kBlockBytes) return;
  throw Error(
      Code::kInvalid,
      "the device of {} has sectors of {} bytes, and Millpond needs 512 or 4096: choose another",
      path.string(), sector);
}

}  // namespace millpond::os
