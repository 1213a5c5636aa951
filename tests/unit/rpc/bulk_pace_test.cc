#include "runtime/rpc/bulk_pace.h"

#include <gtest/gtest.h>

namespace millpond::rpc {
namespace {

TEST(BulkPace, SpreadsTheBatchesOfAStorm) {
  Time now{};
  BulkPace pace(now);
  for (int i = 0; i < 100; ++i) EXPECT_LT(pace.admit(now += 500ms, kMiB, 0), 24 * kMiB);
}

TEST(BulkPace, GivesAStreamAQuickLinkWithinSeconds) {
  Time now{};
  BulkPace pace(now);
  uint64_t speed = 0;
  // One segment at a time, which is the slowest way to ask.
  while (speed < kGiB && now < Time(5s)) {
    speed = pace.admit(now, 4 * kMiB, 0);
    now += from_seconds(4.0 * kMiB / static_cast<double>(speed));
  }
  EXPECT_GE(speed, kGiB);
  EXPECT_LT(pace.admit(now + 10s, kMiB, 0), 24 * kMiB);
}

}  // namespace
}  // namespace millpond::rpc
