#include "rig.h"
#include "unit/probe_count.h"

namespace millpond::logstore {
namespace {

// Record 1 of disk 1 is written to a log that has turned over, and asked for after a restart in
// which the log has not yet read the restored metadata.
bool vouches_from_a_first_record(bool appended_by_takeover) {
  Rig rig;
  rig.start();
  for (Seq seq = 1; seq <= 100; ++seq) {
    EXPECT_EQ(rig.append({.disk = 8, .seq = seq}, 64 * kKiB), log::Verdict::kDurable);
    rig.release(8, seq);
  }
  const Name first{.epoch = log::epoch_id(2, 1)};
  EXPECT_EQ(rig.append_record(make_record(first, kBlockBytes, appended_by_takeover)),
            log::Verdict::kDurable);
  rig.store.available = false;
  rig.restart();
  return rig.survey(1, 3).unbroken();
}

TEST(Continuity, IsShownByTheNextRecord) { EXPECT_TRUE(vouches_from_a_first_record(false)); }

TEST(Continuity, IsNotShownByATakeoversCopyOfIt) {
  EXPECT_FALSE(vouches_from_a_first_record(true));
}

TEST(Continuity, IsNotShownByARecordThatWasCopiedForward) {
  Rig rig;
  rig.start();
  Seq churned = 0;
  const auto churn = [&] {
    ASSERT_EQ(rig.append({.disk = 8, .seq = ++churned}, 64 * kKiB), log::Verdict::kDurable);
  };
  // The chunks after the record's are reused, and may have held later ones.
  rig.append({});
  while (churned < 100) {
    churn();
    rig.release(8, churned);
  }
  rig.restart();
  ASSERT_FALSE(rig.survey(1).unbroken());

  rig.release(8, churned);
  const ProbeCount copies("log.copied_forward");
  while (copies() == 0 && !testing::Test::HasFailure()) churn();
  rig.world.run_for(1s);
  EXPECT_FALSE(rig.survey(1).unbroken());
  rig.restart();
  EXPECT_FALSE(rig.survey(1).unbroken());
}

}  // namespace
}  // namespace millpond::logstore
