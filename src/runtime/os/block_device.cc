#include "runtime/os/block_device.h"

#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "runtime/base/error.h"
#include "runtime/base/units.h"

namespace millpond::os {
namespace {

struct stat status_of_nearest(const std::filesystem::path& path) {
  struct stat file{};
  for (auto at = absolute(path); stat(at.c_str(), &file) != 0 && at.has_relative_path();) {
    at = at.parent_path();
  }
  return file;
}

// All are folders in sysfs. A device that has none stands for itself.
std::set<std::filesystem::path> drives_under(const std::filesystem::path& device) {
  std::error_code error;
  const std::filesystem::path folder = canonical(device, error);
  if (error) return {device};
  if (exists(folder / "partition", error)) return drives_under(folder.parent_path());
  std::set<std::filesystem::path> drives;
  for (const auto& part : std::filesystem::directory_iterator(folder / "slaves", error)) {
    drives.merge(drives_under(part));
  }
  return drives.empty() ? std::set{folder} : drives;
}

std::string sysfs_folder_of(const struct stat& file) {
  return fmt::format("/sys/dev/block/{}:{}", major(device_of(file)), minor(device_of(file)));
}

}  // namespace

bool share_a_drive(const std::filesystem::path& one, const std::filesystem::path& other) {
  const auto drives = drives_under(sysfs_folder_of(status_of_nearest(one)));
  return std::ranges::any_of(drives_under(sysfs_folder_of(status_of_nearest(other))),
                             [&](const auto& drive) { return drives.contains(drive); });
}

std::optional<uint64_t> queue_setting(const struct stat& file, std::string_view name) {
  for (const char* queue : {"queue", "../queue"}) {
    std::ifstream setting(fmt::format("{}/{}/{}", sysfs_folder_of(file), queue, name));
    if (uint64_t value = 0; setting >> value) return value;
  }
  return std::nullopt;
}

void require_small_sectors(const std::filesystem::path& path) {
  const uint64_t sector = queue_setting(status_of_nearest(path), "logical_block_size").value_or(0);
  if (sector <= kBlockBytes) return;
  throw Error(
      Code::kInvalid,
      "the device of {} has sectors of {} bytes, and Millpond needs 512 or 4096: choose another",
      path.string(), sector);
}

}  // namespace millpond::os
