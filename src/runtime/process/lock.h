// Mutual exclusion between commands.
#pragma once

#include <fcntl.h>
#include <sys/file.h>

#include <filesystem>

#include "runtime/os/descriptor.h"

namespace millpond::process {

// Waits until no other process has locked `directory`, and holds it until the result is destroyed.
[[nodiscard]] inline os::Descriptor lock_directory(const std::filesystem::path& directory) {
  os::Descriptor fd(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  os::must(fd ? flock(fd.get(), LOCK_EX) : -1, "lock", directory.native());
  return fd;
}

}  // namespace millpond::process
