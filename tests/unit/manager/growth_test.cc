// The trend of the pool's data, on made-up histories.
#include "manager/health/growth.h"

#include <gtest/gtest.h>

#include <functional>

namespace millpond::manager {
namespace {

constexpr int64_t kFirstDay = 20'000;

std::optional<double> growth_after(int64_t days, const std::function<int64_t(int64_t)>& peak_of) {
  pb::DailyPeaks peaks;
  for (int64_t day = 0; day < days; ++day) note_peak(peaks, kFirstDay + day, 10'000 + peak_of(day));
  return growth_of(peaks, kFirstDay + days);
}

TEST(Growth, NeedsFourWholeDays) {
  const auto steady = [](int64_t day) { return 10 * day; };
  EXPECT_EQ(growth_after(3, steady), std::nullopt);
  for (int64_t days = 4; days < 100; ++days) EXPECT_EQ(growth_after(days, steady), 10);
}

TEST(Growth, IsNotMovedByOneImportOnAnyDay) {
  for (int64_t days = 4; days < 40; ++days) {
    for (int64_t import = 1; import < days; ++import) {
      const auto peak = [&](int64_t day) { return 10 * day + (day >= import ? 50'000 : 0); };
      ASSERT_EQ(growth_after(days, peak), 10) << days << " days, and an import on " << import;
    }
  }
}

TEST(Growth, IsNotMovedByAWeeklyReset) {
  for (int64_t days = 8; days < 40; ++days) {
    EXPECT_EQ(growth_after(days, [](int64_t day) { return 500 * (day % 7); }), 0) << days;
  }
}

TEST(Growth, AveragesWhatComesOnceAWeek) {
  EXPECT_EQ(growth_after(22, [](int64_t day) { return 700 * (day / 7); }), 100);
}

TEST(Growth, FollowsANewTrendWithinAWeek) {
  const auto peak = [](int64_t day) { return 100 * std::max<int64_t>(day - 29, 0); };
  EXPECT_EQ(growth_after(37, peak), 100);
}

TEST(Growth, KeepsEachDaysPeakAndOutlastsAWrongClock) {
  pb::DailyPeaks peaks;
  for (int64_t day = 0; day < 100; ++day) {
    EXPECT_TRUE(note_peak(peaks, kFirstDay + day, 1000 + 10 * day));
    EXPECT_FALSE(note_peak(peaks, kFirstDay + day, 1));
  }
  note_peak(peaks, 2 * kFirstDay, 1);
  note_peak(peaks, 0, 1);
  EXPECT_EQ(peaks.days_size(), 64);
  EXPECT_EQ(growth_of(peaks, kFirstDay + 100), 10);
  EXPECT_EQ(recent_peak(peaks, kFirstDay + 100), 1990);
}

}  // namespace
}  // namespace millpond::manager
