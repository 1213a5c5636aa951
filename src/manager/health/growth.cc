#include "manager/health/growth.h"

#include <algorithm>
#include <map>
#include <vector>

namespace millpond::manager {
namespace {

constexpr int64_t kWeek = 7;
constexpr int64_t kDaysOfTrend = 4 * kWeek;
// Days go by their number and not by their age, so one manager's wrong clock erases no history.
constexpr size_t kDaysKept = 64;
// So that the median outvotes one jump, which is in one daily difference and in seven weekly ones.
constexpr size_t kLeastDailyRises = 3;
constexpr size_t kLeastWeeklyRises = 2 * kWeek + 1;

using Peaks = std::map<int64_t, uint64_t>;

Peaks by_day(const pb::DailyPeaks& record) {
  Peaks peaks;
  for (const pb::DailyPeaks::Day& each : record.days()) peaks[each.day()] = each.bytes();
  return peaks;
}

// In bytes a day, over each `span` of days that has a peak at both ends. Oldest first.
std::vector<double> rises_over(const Peaks& peaks, int64_t span) {
  std::vector<double> rises;
  for (const auto& [day, bytes] : peaks) {
    const auto earlier = peaks.find(day - span);
    if (earlier == peaks.end()) continue;
    rises.push_back((static_cast<double>(bytes) - static_cast<double>(earlier->second)) /
                    static_cast<double>(span));
  }
  return rises;
}

double median_of(std::vector<double> values) {
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

}  // namespace

bool note_peak(pb::DailyPeaks& peaks, int64_t today, uint64_t bytes) {
  Peaks days = by_day(peaks);
  if (bytes <= days[today]) return false;
  days[today] = bytes;
  if (days.size() > kDaysKept) days.erase(days.begin());
  peaks.clear_days();
  for (const auto& [day, peak] : days) {
    pb::DailyPeaks::Day& each = *peaks.add_days();
    each.set_day(day);
    each.set_bytes(peak);
  }
  return true;
}

std::optional<double> growth_of(const pb::DailyPeaks& peaks, int64_t today) {
  const Peaks all = by_day(peaks);
  const Peaks days(all.lower_bound(today - kDaysOfTrend), all.lower_bound(today));
  const std::vector<double> daily = rises_over(days, 1);
  if (daily.size() < kLeastDailyRises) return std::nullopt;
  const std::vector<double> weekly = rises_over(days, kWeek);
  if (weekly.empty()) return median_of(daily);
  const double usual = weekly.size() >= kLeastWeeklyRises
                           ? median_of(weekly)
                           : std::min(median_of(weekly), median_of(daily));
  // A median takes a fortnight to follow a new trend. A rise on each day of a week is one.
  const auto lately = daily.end() - std::min<int64_t>(kWeek, std::ssize(daily));
  return std::max(usual, *std::min_element(lately, daily.end()));
}

uint64_t recent_peak(const pb::DailyPeaks& peaks, int64_t today) {
  Peaks days = by_day(peaks);
  return std::max(days[today], days[today - 1]);
}

}  // namespace millpond::manager
