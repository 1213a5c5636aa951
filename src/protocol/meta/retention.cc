#include "protocol/meta/retention.h"

#include <absl/time/time.h>

#include <algorithm>
#include <functional>
#include <map>
#include <ranges>

namespace millpond::meta {
namespace {

constexpr int64_t kHourSeconds = 3600;
constexpr int64_t kDaySeconds = 24 * kHourSeconds;
constexpr int64_t kFirstMonday = 4 * kDaySeconds;
constexpr const char* kTimeInName = "-%E4Y%m%d-%H%M";

}  // namespace

int64_t period_start(int64_t time, int64_t seconds, int64_t offset) {
  return time - ((((time - kFirstMonday - offset) % seconds) + seconds) % seconds);
}

std::string scheduled_name(std::string_view schedule, int64_t time) {
  return std::string(schedule) +
         absl::FormatTime(kTimeInName, absl::FromUnixSeconds(time), absl::UTCTimeZone());
}

std::optional<int64_t> scheduled_time(std::string_view schedule, std::string_view name) {
  absl::Time parsed;
  if (!name.starts_with(schedule) ||
      !absl::ParseTime(kTimeInName, std::string(name.substr(schedule.size())), &parsed, nullptr)) {
    return std::nullopt;
  }
  const int64_t time = absl::ToUnixSeconds(parsed);
  return scheduled_name(schedule, time) == name ? std::optional(time) : std::nullopt;
}

std::vector<bool> retained(std::span<const int64_t> times, const pb::Retention& keep, int64_t now) {
  std::vector<bool> stays(times.size());
  const auto keep_first_of_each = [&](int64_t seconds, uint32_t count) {
    std::map<int64_t, size_t, std::greater<>> firsts;
    for (size_t i = 0; i < times.size(); ++i) {
      if (times[i] > now) {
        stays[i] = true;
        continue;
      }
      size_t& first = firsts.try_emplace(period_start(times[i], seconds), i).first->second;
      if (times[i] < times[first]) first = i;
    }
    for (const auto& [start, first] : firsts | std::views::take(count)) stays[first] = true;
  };
  keep_first_of_each(1, std::max(keep.last(), 1U));
  keep_first_of_each(kHourSeconds, keep.hourly());
  keep_first_of_each(kDaySeconds, keep.daily());
  keep_first_of_each(7 * kDaySeconds, keep.weekly());
  // Two of one second cannot be told apart.
  std::vector<int64_t> staying;
  for (size_t i = 0; i < times.size(); ++i) {
    if (stays[i]) staying.push_back(times[i]);
  }
  std::ranges::sort(staying);
  for (size_t i = 0; i < times.size(); ++i)
    stays[i] = std::ranges::binary_search(staying, times[i]);
  return stays;
}

std::vector<size_t> expired(std::span<const std::string> names, std::string_view schedule,
                            const pb::Retention& keep, std::string_view latest) {
  std::vector<size_t> own;
  std::vector<int64_t> times;
  for (size_t i = 0; i < names.size(); ++i) {
    if (const std::optional<int64_t> time = scheduled_time(schedule, names[i])) {
      own.push_back(i);
      times.push_back(*time);
    }
  }
  const std::vector<bool> stays =
      retained(times, keep, scheduled_time(schedule, latest).value_or(INT64_MIN));
  std::vector<size_t> gone;
  for (size_t i = 0; i < own.size(); ++i) {
    if (!stays[i]) gone.push_back(own[i]);
  }
  return gone;
}

}  // namespace millpond::meta
