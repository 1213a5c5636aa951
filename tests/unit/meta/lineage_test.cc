#include "protocol/meta/lineage.h"

#include <gtest/gtest.h>

namespace millpond::meta {
namespace {

Versioned<pb::Lineage> started(Versioned<pb::Lineage> lineage, uint64_t id, Revision revision) {
  return {with_start(std::move(lineage), id), revision};
}

TEST(Lineage, ARefutationDoesNotHideWhereTheStoreBranchedOff) {
  const pb::Lineage first = with_start({}, 1);
  const pb::Sight lost = sight_of(first, 80);
  const Versioned<pb::Lineage> put_back{with_start({first, 6}, 2), 80};
  EXPECT_TRUE(contradicts(put_back, 83, lost));
  EXPECT_TRUE(contradicts({with_refutation(put_back, 0), 84}, 84, lost));
}

TEST(Lineage, AStoreThatWasPutBackIsToldFromOneThatWentOn) {
  const auto first = started({}, 1, 10);
  const pb::Sight sight = sight_of(first.record, 50);
  EXPECT_FALSE(contradicts(first, 50, sight));
  EXPECT_TRUE(contradicts(first, 49, sight));
  EXPECT_FALSE(contradicts(started(first, 2, 51), 90, sight));
  // It has counted past the revision again.
  const auto put_back = started(first, 2, 50);
  EXPECT_TRUE(contradicts(put_back, 90, sight));
  EXPECT_TRUE(contradicts(started(put_back, 3, 80), 90, sight));
  // The copy is from before the manager started.
  EXPECT_TRUE(contradicts(started({}, 4, 10), 90, sight));
  EXPECT_TRUE(contradicts(first, 90, sight_of(started(first, 2, 51).record, 60)));
}

TEST(Lineage, OnlySightsSinceTheLeapCountAgainstIt) {
  auto lineage = started({}, 1, 10);
  lineage.record.set_leap(12);
  pb::Sight sight = sight_of(started({}, 2, 10).record, 500);
  EXPECT_FALSE(contradicts(lineage, 20, sight));
  sight.set_leap(12);
  EXPECT_TRUE(contradicts(lineage, 20, sight));
  sight.set_leap(13);
  EXPECT_TRUE(contradicts(lineage, 900, sight));
}

TEST(Lineage, OnlyARecoveryLeapsPastANodeThatMayHaveACopy) {
  auto lineage = started({}, 1, 10);
  lineage.record.set_leap(12);
  pb::Sight sight = sight_of(started({}, 2, 10).record, 500);
  sight.set_level(kCopyLevel);
  EXPECT_TRUE(contradicts(lineage, 900, sight));
  EXPECT_FALSE(contradicts(lineage, base_of_leap(12) + 20, sight));
}

TEST(Lineage, ASightOlderThanAllThatIsKeptProvesNothing) {
  auto lineage = started({}, 1, 10);
  const pb::Sight sight = sight_of(lineage.record, 10);
  for (Revision revision = 11; revision < 1000; ++revision) {
    const pb::Sight recent = sight_of(lineage.record, revision - 1);
    lineage = started(std::move(lineage), revision, revision);
    ASSERT_FALSE(contradicts(lineage, revision, sight) || contradicts(lineage, revision, recent));
  }
  EXPECT_LT(lineage.record.ByteSizeLong(), 4096);
}

}  // namespace
}  // namespace millpond::meta
