#include "tools/config/lasting.h"

#include <linux/magic.h>
#include <sys/statfs.h>

#include <algorithm>
#include <fstream>
#include <optional>

#include "runtime/base/error.h"

namespace millpond::config {
namespace {

using Path = std::filesystem::path;
using Folders = std::initializer_list<const char*>;

const Folders kTemporary{"/tmp", "/var/tmp"};
const Folders kHomes{"/home", "/root", "/run/user"};
const Folders kReadOnly{"/usr", "/boot", "/efi", "/etc"};

// Follows links as far as they lead, even to what does not exist yet.
Path resolved(const Path& path) {
  constexpr int kMostLinks = 40;
  std::error_code ignored;
  Path real;
  int links = 0;
  for (const Path& part : absolute(path)) {
    real /= part;
    while (is_symlink(real, ignored) && ++links < kMostLinks) {
      real = real.parent_path() / read_symlink(real, ignored);
    }
    if (Path plain = weakly_canonical(real, ignored); !plain.empty()) real = std::move(plain);
  }
  return real;
}

// A link counts both where it is and where it leads.
std::optional<std::string> folder_around(const Path& path, Folders folders) {
  for (const Path& form : {absolute(path).lexically_normal(), resolved(path)}) {
    for (const Path folder : folders) {
      if (std::ranges::mismatch(folder, form).in1 == folder.end()) return folder.string();
    }
  }
  return {};
}

bool is_in_memory(const Path& path) {
  Path real = resolved(path);
  std::error_code ignored;
  if (is_block_file(real, ignored)) {
    return real.native().starts_with("/dev/ram") || real.native().starts_with("/dev/zram");
  }
  struct statfs system{};
  while (statfs(real.c_str(), &system) != 0 && real.has_relative_path()) real = real.parent_path();
  return system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC;
}

bool is_passing(const Path& path) { return folder_around(path, kTemporary) || is_in_memory(path); }

Error unfit(const Path& path, std::string_view why) {
  return {Code::kInvalid, "{} {}. Choose another place", path.string(), why};
}

}  // namespace

void require_reachable(const Path& path, const Path& config_file) {
  if (is_passing(config_file) || folder_around(config_file, kHomes)) return;
  for (const Folders folders : {kTemporary, kHomes}) {
    if (const auto folder = folder_around(path, folders)) {
      throw unfit(path, fmt::format("is in {}, which Millpond's services do not see", *folder));
    }
  }
  if (const auto folder = folder_around(path, kReadOnly)) {
    throw unfit(path, fmt::format("is in {}, where Millpond's services may not write", *folder));
  }
}

void require_lasting(const Path& path, const Path& config_file) {
  if (is_passing(config_file)) return;
  if (const auto folder = folder_around(path, kTemporary)) {
    throw unfit(path, fmt::format("is in {}, so its data would be lost at a restart", *folder));
  }
  if (is_in_memory(path)) throw unfit(path, "is in memory, so its data would be lost at a restart");
  require_reachable(path, config_file);
}

void require_no_private_tmp(const Path& path) {
  const auto folder = folder_around(path, kTemporary);
  if (!folder) return;
  // Each line has the folder that is mounted, and then where.
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string line; std::getline(mounts, line);) {
    if (line.contains("/systemd-private-") && line.contains(fmt::format("/tmp {} ", *folder))) {
      throw unfit(path, fmt::format("is in a {} of this service's own, which systemd removes when "
                                    "the service stops",
                                    *folder));
    }
  }
}

}  // namespace millpond::config
