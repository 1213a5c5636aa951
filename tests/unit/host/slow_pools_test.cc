// Pools that are slow, but do write, beside logs that are quick. An opening waits for the nodes'
// copy of the metadata, which is in the pools.
#include "unit/host/site.h"
#include "unit/known_bug.h"

namespace millpond::host {
namespace {

class SlowPools : public Site {
 protected:
  SlowPools() { create("other"); }

  bool opens_within_four_writes(Duration each_write) {
    delay_destage(each_write);
    const Duration end = world.now() + 4 * each_write;
    while (world.now() < end && try_open(1, "other") == nullptr) world.run_for(1s);
    return world.now() < end;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, SlowPools, kSeeds);

TEST_P(SlowPools, DelayAnOpeningByAFewOfTheirWrites) {
  EXPECT_TRUE(opens_within_four_writes(700ms));
}

TEST_P(SlowPools, ShouldDelayItNoMoreWhenAWriteOutlastsTheManagersPatience) {
  const bool has_opened = opens_within_four_writes(10s);
  delay_destage(1ms);
  world.run_for(1min);
  open(1, "other")->write(0, 1);
  expect_to_fail("an opening waits for a few writes of the pools", has_opened);
}

}  // namespace
}  // namespace millpond::host
