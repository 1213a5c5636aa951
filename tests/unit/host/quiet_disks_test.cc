// A disk that has gone quiet leaves the logs within two minutes, and at nobody's expense.
#include "protocol/meta/marks.h"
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

// They make one batch and not two, so nothing asks for the lock.
TEST_P(WaitingCommit, DelaysNoRushOfWrites) {
  for (uint64_t i = 0; i < 3 * kMiB / kBlockBytes / 8; ++i)
    client->send_write(i * 37 * 8 % kDiskBlocks, 1, 8);
  ASSERT_TRUE(eventually([&] { return record().destaged() >= value; }));
  EXPECT_LT(world.now(), beat);
}

TEST_P(WaitingCommit, DelaysNoTakeoverAndUndoesNone) {
  const auto next = open(1, attach(1, /*force=*/true));
  next->write(1, 1);
  EXPECT_LT(world.now(), beat);
  world.run_for(1s);
  EXPECT_EQ(next->read(0), value);
  EXPECT_EQ(next->read(1), 1);
}

class StoredMarks : public Site {
 protected:
  // From a write's answer until the metadata knows of it, for writes at any moment.
  Duration longest_lag() {
    Duration longest{};
    for (Seq seq = 1; seq <= 100; ++seq) {
      client->write(seq, 1);
      const Duration answered = world.now();
      EXPECT_TRUE(eventually([&] { return known() >= seq; }));
      longest = std::max(longest, world.now() - answered);
      on_beats += world.now() % meta::kLeisure < kTrip ? 1 : 0;
      world.run_for(world.random().between(0ms, 1000ms));
    }
    return longest;
  }
  Seq known() {
    Seq most = record().destaged();
    for (const pb::Marks& marks : cluster.store().records(meta::marks())) {
      for (const pb::Mark& mark : marks.marks()) most = std::max(most, mark.acknowledged());
    }
    return most;
  }

  static constexpr Duration kTrip = 10ms;  // of a commit
  int on_beats = 0;                        // as commits at leisure are
};
INSTANTIATE_TEST_SUITE_P(Seeds, StoredMarks, kSeeds);

TEST_P(StoredMarks, LagByHalfASecondAtMost) {
  EXPECT_LE(longest_lag(), 500ms + kTrip);
  EXPECT_LT(on_beats, 50);
}

TEST_P(StoredMarks, AndByNoMoreWhenEightHostsStoreThemAtLeisure) {
  while (cluster.members(sim::Role::kHost).size() < 8) cluster.add(sim::Role::kHost);
  world.run_for(5s);
  EXPECT_LE(longest_lag(), 500ms + kTrip);
  EXPECT_GT(on_beats, 90);
}

}  // namespace
}  // namespace millpond::host
