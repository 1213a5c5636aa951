#include "protocol/meta/retention.h"

#include <gmock/gmock.h>

namespace millpond::meta {
namespace {

using testing::ElementsAre;

constexpr int64_t kAMonday = 1'799'020'800;  // 2027-01-04
constexpr int64_t kAnHour = 3600;
constexpr int64_t kADay = 24 * kAnHour;

struct Series {
  Series(uint32_t last, uint32_t hourly, uint32_t daily, uint32_t weekly) {
    keep.set_last(last);
    keep.set_hourly(hourly);
    keep.set_daily(daily);
    keep.set_weekly(weekly);
  }
  void take(int64_t time) {
    const std::string name = scheduled_name("s", time);
    names.push_back(name);
    for (const size_t i : expired(names, "s", keep, name)) names[i].clear();
    std::erase(names, "");
  }

  pb::Retention keep;
  std::vector<std::string> names;
};

TEST(Retention, KeepsTheFirstOfEachHourDayAndWeek) {
  Series series(2, 3, 2, 3);
  for (int64_t time = kAMonday; time < kAMonday + 31 * kADay; time += 900) series.take(time);
  EXPECT_THAT(series.names, ElementsAre("s-20270118-0000", "s-20270125-0000", "s-20270201-0000",
                                        "s-20270202-0000", "s-20270203-0000", "s-20270203-2100",
                                        "s-20270203-2200", "s-20270203-2300", "s-20270203-2330",
                                        "s-20270203-2345"));
}

TEST(Retention, AClockThatWasAYearAheadCostsOneAndTakesNoPlace) {
  Series series(0, 0, 3, 0);
  for (const int day : {0, 1, 2, 365}) series.take(kAMonday + day * kADay);
  EXPECT_THAT(series.names, ElementsAre("s-20270105-0000", "s-20270106-0000", "s-20280104-0000"));
  series.take(kAMonday + 3 * kADay);
  EXPECT_EQ(series.names.size(), 4);
}

TEST(Retention, LeavesOtherNames) {
  Series series(1, 0, 0, 0);
  series.names = {"s", "s2-20200101-0000", "s-x-20200101-0000", "s-20200230-0000",
                  "s-20200101-000"};
  series.take(kAMonday);
  series.take(kAMonday + 60);
  EXPECT_EQ(series.names.size(), 6);
}

}  // namespace
}  // namespace millpond::meta
