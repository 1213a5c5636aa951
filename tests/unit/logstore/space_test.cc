#include "node/log/space.h"

#include <gtest/gtest.h>

namespace millpond::logstore {
namespace {

TEST(Space, EachClaimLeavesAChunkForTheNext) {
  for (const uint32_t chunks : {8U, 12U, 1000U}) {
    const Layout layout{.chunk_bytes = kMiB, .chunks = chunks};
    Space space(layout);
    while (space.prepared() < chunks) space.add_prepared();
    ChunkId next = 0;
    for (const Claim claim : {Claim::kOrdinary, Claim::kFront, Claim::kRecovery, Claim::kCopy}) {
      EXPECT_TRUE(space.allows(claim, 1)) << chunks;
      const Claim taker = claim == Claim::kFront ? Claim::kTrim : claim;
      for (; space.allows(taker, 1); ++next) space.open(next, next + 1);
    }
    EXPECT_EQ(next, chunks);
  }
}

}  // namespace
}  // namespace millpond::logstore
