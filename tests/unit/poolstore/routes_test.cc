#include "node/pool/routes.h"

#include <gmock/gmock.h>

namespace millpond::poolstore {
namespace {

using pool::Step;
using testing::IsEmpty;

// Reads `from` to `to` of a boot, each in a segment of its own.
std::vector<Step> steps(uint32_t from, uint32_t to, uint32_t stride = 1, LayerId layer = 1) {
  std::vector<Step> taken;
  for (uint32_t i = from; i < to; i += stride) {
    taken.push_back({.address = {.segment = {.layer = layer, .counter = i * 7919}}, .count = 1});
  }
  return taken;
}

void boot(Routes& routes, uint32_t from, uint32_t to, LayerId layer = 1) {
  for (uint32_t i = from; i < to; i += 32) routes.follow(steps(i, i + 32, 1, layer));
}

TEST(Routes, LeadADiskOnFromTheMiddleOfItsReport) {
  Routes routes(10000);
  EXPECT_THAT(routes.follow(steps(0, 32)), IsEmpty());
  boot(routes, 32, 640);
  EXPECT_EQ(routes.follow(steps(100, 132)), steps(117, 117 + pool::kMostStepsAtOnce));
}

TEST(Routes, TakeNoNoticeOfAFollowersStrayReads) {
  Routes routes(10000);
  boot(routes, 0, 640);
  std::vector<Step> taken = steps(100, 130);
  taken.push_back(steps(9000, 9001).front());
  taken.push_back(steps(600, 601).front());
  EXPECT_EQ(routes.follow(taken), steps(116, 116 + pool::kMostStepsAtOnce));
  boot(routes, 640, 960);
  EXPECT_EQ(routes.follow(steps(600, 632)), steps(617, 617 + pool::kMostStepsAtOnce));
}

TEST(Routes, GiveNothingToARandomReader) {
  Routes routes(10000);
  boot(routes, 0, 6400);
  EXPECT_THAT(routes.follow(steps(0, 6400, 200)), IsEmpty());
}

TEST(Routes, ForgetTheLayerThatHasGoneUnusedLongest) {
  Routes routes(700);
  for (const LayerId layer : {1, 2, 1, 3}) boot(routes, 0, 320, layer);
  EXPECT_THAT(routes.follow(steps(0, 32, 1, 1)), testing::SizeIs(pool::kMostStepsAtOnce));
  EXPECT_THAT(routes.follow(steps(0, 32, 1, 2)), IsEmpty());
}

TEST(Routes, StartAfreshOnceFullOfOtherReads) {
  Routes routes(SIZE_MAX);
  boot(routes, 0, 2 * pool::kMostBootSteps + 320);
  EXPECT_THAT(routes.follow(steps(2 * pool::kMostBootSteps, 2 * pool::kMostBootSteps + 32)),
              testing::SizeIs(pool::kMostStepsAtOnce));
  EXPECT_THAT(routes.follow(steps(0, 32)), IsEmpty());
}

}  // namespace
}  // namespace millpond::poolstore
