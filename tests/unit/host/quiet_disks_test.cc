// A disk that has gone quiet leaves the logs within two minutes, and at nobody's expense.
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class QuietDisks : public Site {
 protected:
  QuietDisks() : Site(kGiB, 256 * kMiB) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, QuietDisks, testing::Values(1));

// A sector takes a whole block of a batch, so these fill several before they are many bytes.
TEST_P(QuietDisks, ATailOfSeveralBatchesIsDestagedAtOnce) {
  constexpr uint64_t kWrites = 3000;
  const Bytes sector = Bytes::copy(std::string(kSectorBytes, 'x'));
  for (uint64_t i = 0; i < kWrites; ++i) client->write_bytes(i % 64 * kBlockBytes, sector);
  ASSERT_EQ(record().destaged(), 0);
  ASSERT_TRUE(eventually([&] { return record().destaged() > 0; }, 3min));
  EXPECT_TRUE(eventually([&] { return record().destaged() == kWrites; }));
}

// The disk's destage has all but committed, and the store will not take that before `beat`.
class WaitingCommit : public QuietDisks {
 protected:
  void SetUp() override {
    do {
      client->write(0, ++value);
      const ProbeCount waiting("disk.destage_at_leisure");
      for (const Duration end = world.now() + 3min; waiting() == 0; world.run_for(5ms)) {
        ASSERT_LT(world.now(), end);
      }
      const Duration sent_after = world.now() - 5ms;
      beat = sent_after - sent_after % meta::kLeisure + meta::kLeisure;
      world.run_for(beat - world.now() < 200ms ? 1s : 20ms);
    } while (world.now() > beat);
    ASSERT_LT(record().destaged(), value);
  }

  uint8_t value = 0;
  Duration beat{};
};
INSTANTIATE_TEST_SUITE_P(Seeds, WaitingCommit, kSeeds);

TEST_P(WaitingCommit, DelaysNoSnapshot) {
  snapshot("d@s");
  EXPECT_LT(world.now(), beat);
  EXPECT_EQ(open(1, "d@s")->read(0), value);
}

TEST_P(WaitingCommit, DelaysNoDetach) {
  client->say_goodbye();
  detach();
  EXPECT_LT(world.now(), beat);
  EXPECT_EQ(open(1)->read(0), value);
}

TEST_P(WaitingCommit, DelaysNoTakeoverAndUndoesNone) {
  const auto next = open(1, attach(1, /*force=*/true));
  next->write(1, 1);
  EXPECT_LT(world.now(), beat);
  world.run_for(1s);
  EXPECT_EQ(next->read(0), value);
  EXPECT_EQ(next->read(1), 1);
}

}  // namespace
}  // namespace millpond::host
