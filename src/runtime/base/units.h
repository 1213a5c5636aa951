// Sizes and times.
#pragma once

#include <chrono>
#include <cstdint>

namespace millpond {

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
inline constexpr uint64_t kTiB = 1024 * kGiB;

inline constexpr uint64_t kSectorBytes = 512;      // the unit of guest requests and of the log
inline constexpr uint64_t kBlockBytes = 4 * kKiB;  // the unit of maps, the pool and direct I/O

constexpr uint64_t ceil_div(uint64_t value, uint64_t unit) { return (value + unit - 1) / unit; }
constexpr uint64_t round_up(uint64_t value, uint64_t unit) { return ceil_div(value, unit) * unit; }
constexpr uint64_t round_down(uint64_t value, uint64_t unit) { return value / unit * unit; }

using namespace std::chrono_literals;
using Duration = std::chrono::nanoseconds;

// A reading of one machine's CLOCK_BOOTTIME. It means nothing on another machine.
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;
inline constexpr Time kNever = Time::max();

inline double in_ms(Duration time) {
  return std::chrono::duration<double, std::milli>(time).count();
}
inline double in_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }
inline Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace millpond
