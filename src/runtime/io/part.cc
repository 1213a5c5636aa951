#include "runtime/io/part.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <vector>

namespace millpond {

std::string path_of_part(const std::string& path, Part part) {
  return fmt::format("{} [{} bytes at {}]", path, part.size, part.offset);
}

std::pair<std::string, std::optional<Part>> split_part(const std::string& path) {
  const size_t bracket = path.rfind(" [");
  if (bracket == std::string::npos || !path.ends_with(']')) return {path, std::nullopt};
  const std::vector<std::string> numbers =
      absl::StrSplit(path.substr(bracket + 2, path.size() - bracket - 3), " bytes at ");
  Part part;
  if (numbers.size() != 2 || !absl::SimpleAtoi(numbers[0], &part.size) ||
      !absl::SimpleAtoi(numbers[1], &part.offset)) {
    return {path, std::nullopt};
  }
  return {path.substr(0, bracket), part};
}

}  // namespace millpond
