#include "runtime/base/wording.h"

#include <fmt/core.h>

#include <cmath>

#include "runtime/base/units.h"

namespace millpond {

std::string human_size(uint64_t bytes) {
  if (bytes < kKiB) return fmt::format("{} B", bytes);
  size_t power = 0;
  double value = static_cast<double>(bytes) / kKiB;
  for (; value >= 1023.5; value /= kKiB) ++power;
  const int decimals = value < 99.95 && value != std::floor(value) ? 1 : 0;
  return fmt::format("{:.{}f} {}iB", value, decimals, kSizePrefixes[power]);
}

std::string count_text(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string seconds_text(uint64_t seconds) {
  for (const auto& [length, unit] : {std::pair(86400UL, "d"), {3600UL, "h"}, {60UL, "min"}}) {
    if (seconds >= 2 * length || seconds == length)
      return fmt::format("{} {}", seconds / length, unit);
  }
  return fmt::format("{} s", seconds);
}

}  // namespace millpond
