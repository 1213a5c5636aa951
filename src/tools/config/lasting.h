// Where data outlasts a restart of its process, under the packaged units, and of its machine.
//
// The units have a /tmp and /var/tmp of their own, which go when they stop. They see no home
// directory, and cannot write to /usr, /boot or /etc.
#pragma once

#include <cstdlib>
#include <filesystem>
#include <vector>

namespace millpond::config {

// Null unless systemd runs this process as a service.
inline const char* service_folder() { return std::getenv("STATE_DIRECTORY"); }

// These throw kInvalid unless a machine set up in `config_file` can keep data, or serve a socket,
// at `path`, which need not exist. Less is asked if the units could not read that file, since
// something else must then run the roles, and nothing is if the file will not last either.
void require_lasting(const std::filesystem::path& path, const std::filesystem::path& config_file);
void require_reachable(const std::filesystem::path& path, const std::filesystem::path& config_file);

// The part of that which holds however the roles are run, for a file that may have been edited.
void require_outlasting_boot(const std::filesystem::path& path,
                             const std::filesystem::path& config_file);

// Throws kInvalid if `path` is in a /tmp or /var/tmp that systemd has made for this process alone.
void require_no_private_tmp(const std::filesystem::path& path);

// Throws kUnavailable if `path` was last used on a file system that is not mounted now,
// since that would hide what is written there meanwhile. The file `note` remembers them.
void require_mounted(const std::filesystem::path& path, const std::filesystem::path& note);
// Writes that note. Throws likewise, rather than forget a file system that is not mounted.
void note_mounts(const std::vector<std::filesystem::path>& paths,
                 const std::filesystem::path& note);

}  // namespace millpond::config
