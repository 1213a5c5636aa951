// What the kernel says of the block device under a file.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <optional>

namespace millpond::os {

// A number from the folder `queue` in sysfs. `file` may be the device itself, or a partition.
std::optional<uint64_t> queue_setting(const struct stat& file, std::string_view name);
inline dev_t device_of(const struct stat& file) {
  return S_ISBLK(file.st_mode) ? file.st_rdev : file.st_dev;
}

// Whether the two are, or would lie, on one drive, even in part. It looks through partitions and
// volumes.
bool share_a_drive(const std::filesystem::path& one, const std::filesystem::path& other);

// Throws kInvalid if `path` is, or would lie on, a device that cannot write one block by itself.
void require_small_sectors(const std::filesystem::path& path);

}  // namespace millpond::os
