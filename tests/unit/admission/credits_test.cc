#include "storage/admission/credits.h"

#include <gtest/gtest.h>

#include "sim/world/world.h"

namespace millpond::admission {
namespace {

class LightRate : public testing::Test {
 protected:
  static constexpr Grant kAmple{.share = 100 * kKiB, .burst = 64 * kKiB, .light_rate = 80 * kKiB};
  static constexpr Grant kBraking{.share = 64, .burst = 64 * kKiB, .light_rate = 80 * kKiB};

  ~LightRate() override { world.shut_down(); }

  Task<> keep_spending(Duration pause) {
    for (;; co_await host.env().sleep(pause)) {
      co_await account.spend(kBlockBytes);
      ++writes;
    }
  }
  int writes_while_braking(Duration pause) {
    credits.set_grant(1, kAmple);
    host.spawn(keep_spending(pause));
    world.run_for(2s);
    credits.set_grant(1, kBraking);
    writes = 0;
    world.run_for(20s);
    return writes;
  }

  sim::World world;
  sim::Process& host = world.process("host");
  Credits credits{host.env()};
  Account account{credits};
  int writes = 0;
};

TEST_F(LightRate, ALightDiskGoesOnWhenTheShareFallsToNothing) {
  EXPECT_NEAR(writes_while_braking(100ms), 200, 1);
}

TEST_F(LightRate, AHeavyDiskGetsNoneOfIt) { EXPECT_LE(writes_while_braking(1ms), 2); }

TEST_F(LightRate, NorDoesOneThatWasHeavyJustBeforeTheShortage) {
  for (int i = 0; i < 1000; ++i, world.run_for(1ms)) account.note_write(kBlockBytes);
  credits.set_grant(1, kBraking);
  host.spawn(keep_spending(1ms));
  world.run_for(20s);
  EXPECT_LE(writes, 6);
}

TEST_F(LightRate, CarriesAQuietDisksClumpOfWritesAsAShortageBegins) {
  credits.set_grant(1, kBraking);
  for (int i = 0; i < 24; ++i) host.spawn(keep_spending(2s));
  world.run_for(19s);
  EXPECT_EQ(writes, 240);
}

}  // namespace
}  // namespace millpond::admission
