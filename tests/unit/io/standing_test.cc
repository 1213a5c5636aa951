#include "runtime/io/standing.h"

#include <gtest/gtest.h>

namespace millpond {
namespace {

// Three answers of four come from the peer's cache.
bool is_avoided_behind_a_cache(double rival_slow_share) {
  Standing standing(250ms, 8s);
  for (int i = 0; i < 200; ++i) {
    const Duration took = i % 4 == 0 ? 2ms : 300us;
    if (standing.answered(Time() + i * 10ms, took, 300us, rival_slow_share)) return true;
  }
  return false;
}

TEST(PeersStanding, FallsForASlowDriveBehindACache) { EXPECT_TRUE(is_avoided_behind_a_cache(0)); }

TEST(PeersStanding, HoldsIfTheRivalIsSlowAboutAsOften) {
  EXPECT_FALSE(is_avoided_behind_a_cache(0.1));
}

}  // namespace
}  // namespace millpond
