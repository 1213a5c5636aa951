#include "tools/config/lasting.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <algorithm>
#include <fstream>
#include <memory>
#include <optional>
#include <set>

#include "runtime/base/error.h"
#include "runtime/os/files.h"

namespace millpond::config {
namespace {

using Path = std::filesystem::path;
using Folders = std::initializer_list<const char*>;

const Folders kTemporary{"/tmp", "/var/tmp"};
const Folders kHomes{"/home", "/root", "/run/user"};
const Folders kReadOnly{"/usr", "/boot", "/efi", "/etc"};
// Begins a note's line that names a bind mount. 0.9.0, which sees none, passes over such a line.
constexpr std::string_view kBindMark = "bind ";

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

bool is_within(const Path& path, const Path& folder) {
  return std::ranges::mismatch(folder, path).in1 == folder.end();
}

// Of the file system that holds `path`, or would.
Path mount_point_of(const Path& path) {
  Path point = resolved(path).parent_path();
  struct stat own{};
  while (stat(point.c_str(), &own) != 0 && point.has_relative_path()) point = point.parent_path();
  struct stat above{};
  while (point.has_relative_path() && stat(point.parent_path().c_str(), &above) == 0 &&
         above.st_dev == own.st_dev) {
    point = point.parent_path();
  }
  return point;
}

bool is_mounted_on(const Path& folder) {
  struct statx found{};
  return statx(AT_FDCWD, folder.c_str(), 0, 0, &found) == 0 &&
         (found.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

// A listing gives what lies under a mount. A service's sandbox mounts folders on themselves.
bool hides_another_folder(const Path& folder) {
  struct stat shown{};
  if (!is_mounted_on(folder) || stat(folder.c_str(), &shown) != 0) return false;
  const std::unique_ptr<DIR, int (*)(DIR*)> above(opendir(folder.parent_path().c_str()), closedir);
  if (!above) return false;
  while (const dirent* entry = readdir(above.get())) {  // NOLINT(concurrency-mt-unsafe): our own
    if (folder.filename() == entry->d_name) return entry->d_ino != shown.st_ino;
  }
  return false;
}

// A link counts both where it is and where it leads.
std::optional<std::string> folder_around(const Path& path, Folders folders) {
  for (const Path& form : {absolute(path).lexically_normal(), resolved(path)}) {
    for (const Path folder : folders) {
      if (is_within(form, folder)) return folder.string();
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

void require_outside(const Path& path, Folders emptied) {
  if (const auto folder = folder_around(path, emptied)) {
    throw unfit(path, fmt::format("is in {}, so its data would be lost at a restart", *folder));
  }
}

std::set<std::string> mounts_noted_in(const Path& note) {
  std::set<std::string> points;
  std::ifstream lines(note);
  for (std::string line; std::getline(lines, line);) points.insert(line);
  return points;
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

void require_outlasting_boot(const Path& path, const Path& config_file) {
  if (is_passing(config_file)) return;
  require_outside(path, {"/tmp"});
  if (is_in_memory(path)) throw unfit(path, "is in memory, so its data would be lost at a restart");
}

void require_lasting(const Path& path, const Path& config_file) {
  if (is_passing(config_file)) return;
  require_outside(path, kTemporary);
  require_outlasting_boot(path, config_file);
  require_reachable(path, config_file);
}

void require_mounted(const Path& path, const Path& note) {
  std::error_code ignored;
  if (is_block_file(path, ignored)) return;
  for (const std::string& line : mounts_noted_in(note)) {
    const bool is_bind = line.starts_with(kBindMark);
    const std::string former = line.substr(is_bind ? kBindMark.size() : 0);
    if (!is_within(resolved(path), former) || is_within(mount_point_of(path), former)) continue;
    if (is_bind && hides_another_folder(former)) continue;
    throw Error(Code::kUnavailable,
                "{} was on a file system at {}, which is not mounted: mount it, or a new one in "
                "its place. If it is "
                "gone for good, delete {}",
                path.string(), former, note.string())
        .because(Error::Reason::kUnmounted);
  }
}

void note_mounts(const std::vector<Path>& paths, const Path& note) {
  std::set<std::string> now;
  std::error_code ignored;
  for (const Path& path : paths) {
    if (is_block_file(path, ignored)) continue;
    const Path point = mount_point_of(path);
    if (!is_within(resolved(note), point)) now.insert(point.string());
    for (Path folder = resolved(path).parent_path();
         !is_within(point, folder) && !is_within(resolved(note), folder);
         folder = folder.parent_path()) {
      if (hides_another_folder(folder)) now.insert(std::string(kBindMark) + folder.string());
    }
  }
  if (now == mounts_noted_in(note)) return;
  for (const Path& path : paths) require_mounted(path, note);
  remove(note, ignored);
  if (!now.empty()) os::write_private_file(note, fmt::format("{}\n", fmt::join(now, "\n")));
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
