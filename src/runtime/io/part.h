// A range of a file or device, named so that Env::open takes it for a file of its own.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

namespace millpond {

// In whole blocks.
struct Part {
  uint64_t offset = 0;
  uint64_t size = 0;
};

// "/dev/sdb [4096 bytes at 1048576]", which also reads well in a message.
std::string path_of_part(const std::string& path, Part part);
// The inverse. Any other path comes back as it is, with no Part.
std::pair<std::string, std::optional<Part>> split_part(const std::string& path);

}  // namespace millpond
