// Trims of over 256 KiB, which a full pool never refuses if they free a block for each of their
// ends.
#include "unit/host/site.h"
#include "unit/known_bug.h"

namespace millpond::host {
namespace {

class LongTrims : public Site {
 protected:
  LongTrims() : Site(32 * kMiB) {}

  uint64_t used_at_rest() {
    world.run_for(3min);
    return command(admin::kStatus, {}).pool().used_bytes();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LongTrims, testing::Values(1));

// Each trim frees two blocks that compress to almost nothing.
TEST_P(LongTrims, StoreNoWholeBlocksForTheirEnds) {
  constexpr uint32_t kStep = 128;
  constexpr uint64_t kTrimmed = 1024;
  create("big", 1 << 20);
  const auto big = open(0, "big");
  uint64_t end = 0;
  for (; end < 4096; end += kStep) ASSERT_TRUE(big->succeeds(big->send_write(end, 1, kStep)));
  snapshot("big@s");
  for (uint64_t at = 0; at < kTrimmed; at += kStep) {
    big->write_bytes((at + 1) * kBlockBytes, Bytes::copy(std::string(2 * kBlockBytes, 'x')));
  }
  for (uint64_t last = 0; std::exchange(last, end) != end; world.run_for(20s)) {
    while (big->succeeds(big->send_write(end, 1, 64))) end += 64;
  }
  for (uint64_t at = kTrimmed; big->succeeds(big->send_trim(at * kBlockBytes + 512, 512));) {
    ASSERT_LT(++at, 4096) << "the reserve should run out";
  }

  const uint64_t before = used_at_rest();
  for (uint64_t at = 0; at < kTrimmed; at += kStep) {
    const auto trim = big->send_trim(at * kBlockBytes + 512, (kStep - 1) * kBlockBytes);
    std::ignore = big->succeeds(trim, 10min);
  }
  const uint64_t used = used_at_rest();
  const uint64_t whole_ends = 2 * (kTrimmed / kStep) * kBlockBytes * plan.copies;
  EXPECT_LT(used, before + whole_ends / 4);
  expect_to_fail("they free as much as they take", used <= before);
}

}  // namespace
}  // namespace millpond::host
