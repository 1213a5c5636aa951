// A host that keeps crashing soon after it has taken its disks back.
#include <gmock/gmock.h>

#include "unit/host/own_options.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class CrashingHost : public Site {
 protected:
  CrashingHost() {
    client->write(0, 1);
    for (const size_t other : {1, 2}) host(other).kill();
  }

  Task<> serve_after_a_crash() {
    return serve_with(stage, host(0), {.crashed_at = host(0).env().unix_seconds()});
  }
  bool takes_it_back_after_a_crash() {
    const SessionId before = record().owner_session();
    host(0).kill();
    host(0).spawn(serve_after_a_crash());
    world.run_for(3s);
    return record().owner_session() != before;
  }
  void crash_until_it_is_held_back() {
    ASSERT_TRUE(takes_it_back_after_a_crash());
    ASSERT_TRUE(takes_it_back_after_a_crash());
    ASSERT_FALSE(takes_it_back_after_a_crash());
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, CrashingHost, kSeeds);

TEST_P(CrashingHost, HoldsADiskBackForAWhile) {
  crash_until_it_is_held_back();
  EXPECT_EQ(try_open(0), nullptr);
  EXPECT_THAT(refusal, testing::HasSubstr("has crashed 2 times on taking disk d"));
  world.run_for(18s);
  EXPECT_EQ(open(0)->read(0), 1);

  ASSERT_FALSE(takes_it_back_after_a_crash());
  const auto is_back = [this, before = record().owner_session()] {
    return record().owner_session() != before;
  };
  EXPECT_FALSE(eventually(is_back, 15s)) << "the wait has doubled";
  EXPECT_TRUE(eventually(is_back, 1min));
}

TEST_P(CrashingHost, ObeysAnOperatorMeanwhile) {
  crash_until_it_is_held_back();
  attach(0, /*force=*/true);
  EXPECT_EQ(open(0)->read(0), 1);
}

TEST_P(CrashingHost, ForgivesADiskThatItHasServedForAWhile) {
  for (int i = 0; i < 6; ++i) {
    EXPECT_TRUE(takes_it_back_after_a_crash());
    if (i % 2 == 1) world.run_for(10s);
  }
}

}  // namespace
}  // namespace millpond::host
