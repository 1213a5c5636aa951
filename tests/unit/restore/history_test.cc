// Which point is a disk's newest, when several sites have written it.
#include "tools/restore/history.h"

#include <gmock/gmock.h>

#include "tools/bucket/expiry.h"
#include "tools/restore/erasure.h"
#include "unit/known_bug.h"

namespace millpond::restore {
namespace {

constexpr uint64_t kA = 1;
constexpr uint64_t kB = 2;
constexpr uint64_t kC = 3;

pb::RestorePoint point(uint64_t site, int64_t created, const meta::Ancestry& ancestry = {}) {
  pb::RestorePoint made;
  made.set_snapshot(fmt::format("{}{}", static_cast<char>('a' + site - kA), created));
  made.mutable_position()->set_site(site);
  made.mutable_position()->set_created(created);
  made.mutable_position()->set_number(created);
  made.mutable_name()->set_identity(site << 16 | created);
  made.set_created(created);
  made.set_took_over(true);
  made.set_named_revision(created);
  made.set_named_at(created);
  *made.mutable_ancestry() = ancestry;
  return made;
}

using enum bucket::Fate;

bucket::Notice notice(uint64_t site, bucket::Fate fate, uint32_t generation = 0,
                      uint64_t disk = 1) {
  return {.series = {"default", site, disk << 32}, .fate = fate, .generation = generation};
}

bucket::Notice taking(const pb::RestorePoint& point, bucket::Notice notice) {
  notice.took_over = true;
  notice.taken = point.name().identity();
  notice.taken_at = point.position().number();
  return notice;
}

bucket::Notices notices(std::initializer_list<bucket::Notice> all) {
  bucket::Notices made;
  for (const bucket::Notice& each : all) made.add(each);
  return made;
}

std::string newest(const Points& points, const bucket::Notices& said = {}, uint64_t chosen = 0) {
  const Verdict verdict = judge(points, said.of(uint64_t{1} << 32), chosen);
  const Result<pb::RestorePoint> point = newest_by(verdict, points);
  return verdict.is_removed() ? "removed" : point ? point->snapshot() : "asks";
}

TEST(History, GoesByAncestryAndNotByClocks) {
  EXPECT_EQ(newest({point(kA, 50), point(kB, 2, ancestry_after(point(kA, 50))), point(kA, 40)}),
            "b2");
}

TEST(History, OrdersThePointsOfOneSecondThoughSomeHaveNoNumber) {
  Points points{point(kA, 5), point(kA, 5), point(kA, 5), point(kA, 4)};
  for (pb::RestorePoint& each : points) each.mutable_position()->clear_number();
  points[1].mutable_position()->set_number(1);
  points[1].set_snapshot("numbered");
  EXPECT_EQ(newest(points), "numbered");
}

TEST(History, GoesByTheSnapshotsNumbersIfAClockHasGoneBack) {
  Points points{point(kA, 9), point(kA, 5)};
  points[1].mutable_position()->set_number(10);
  EXPECT_EQ(newest(points), "a5");
}

TEST(History, LeavesAForkToTheOperator) {
  const Points points{point(kA, 5), point(kA, 7), point(kB, 6, ancestry_after(point(kA, 5)))};
  EXPECT_EQ(newest(points), "asks");
  EXPECT_EQ(newest(points, {}, kA), "a7");
  EXPECT_EQ(newest(points, {}, kB), "b6");
  EXPECT_EQ(newest(points, {}, kC), "asks");
  EXPECT_EQ(newest({point(kA, 5), point(kB, 6)}), "asks");
}

TEST(History, NeverReturnsToWhatWasWrittenAfterATakeover) {
  Points points{point(kA, 7), point(kB, 6, ancestry_after(point(kA, 5)))};
  EXPECT_EQ(newest(points, notices({notice(kA, kGivenUp)})), "b6");
  points.push_back(point(kA, 8, ancestry_after(points[1])));
  for (const uint64_t chosen : {uint64_t{0}, kA, kB}) EXPECT_EQ(newest(points, {}, chosen), "a8");
}

TEST(History, AsksAboutTheBackupOfACopyThatAnEarlierVersionMade) {
  Points points{point(kA, 5), point(kB, 6, ancestry_after(point(kA, 5)))};
  points[1].set_took_over(false);
  for (const bucket::Fate fate : {kHeld, kGivenUp, kRemoved}) {
    EXPECT_EQ(newest(points, notices({notice(kB, fate, 1)})), "asks");
    EXPECT_EQ(newest(points, notices({notice(kB, fate, 1)}), kA), "a5");
    EXPECT_EQ(newest(points, notices({notice(kA, kRemoved), notice(kB, fate, 1)}), kA), "removed");
  }
  EXPECT_EQ(judge(points, {}, kA).generation_at(kB), 2U) << "past the copy's own points";
}

TEST(History, KnowsThePointThatAnEarlierVersionHasTakenBack) {
  meta::Ancestry ancestry = ancestry_after(point(kA, 5));
  meta::raise_generation(ancestry, kB, 2);
  const Points points{point(kA, 5), point(kB, 6, ancestry)};
  bucket::Notice back = taking(points[1], notice(kA, kHeld, 2));
  back.taken = 0;
  EXPECT_EQ(newest(points, notices({back, taking(points[0], notice(kB, kGivenUp, 2))})), "b6");
}

TEST(History, KeepsADiskThatASiteHasTakenOverAndNotYetBackedUp) {
  const Points points{point(kA, 5), point(kA, 7)};
  const bucket::Notice taken = taking(points[0], notice(kB, kHeld, 1));
  EXPECT_EQ(newest(points, notices({notice(kA, kRemoved), taken})), "a5");
  EXPECT_EQ(newest(points, notices({taken})), "asks");
  EXPECT_EQ(newest({points[1]}, notices({notice(kA, kGivenUp), taken})), "asks");
  EXPECT_EQ(newest({points[1]}, notices({notice(kA, kGivenUp), taken}), kA), "a7");
}

TEST(History, AsksAboutASuccessorThatDidNotSeeTheLastTakeover) {
  Points points{point(kA, 5), point(kA, 7)};
  const bucket::Notices back =
      notices({notice(kA, kGivenUp), taking(points[0], notice(kB, kGivenUp, 1))});
  EXPECT_EQ(newest(points, back), "asks");
  EXPECT_EQ(newest(points, back, kA), "a7");
  points[1] = point(kC, 6, ancestry_after(points[0]));
  for (const bucket::Fate fate : {kHeld, kGivenUp}) {
    const bucket::Notices said = notices(
        {taking(points[0], notice(kA, fate, 2)), taking(points[0], notice(kC, kGivenUp, 1))});
    EXPECT_EQ(newest(points, said), "asks");
    EXPECT_EQ(newest(points, said, kC), "c6");
  }
}

TEST(History, AsksAboutAnEarlierVersionThatMayHaveSucceededALostSite) {
  Points points{point(kA, 5), point(kA, 7)};
  points[1].set_took_over(false);
  EXPECT_EQ(
      newest(points, notices({notice(kA, kGivenUp), taking(points[0], notice(kB, kHeld, 1))})),
      "asks");
}

TEST(History, DoesNotPassOverASuccessorThatTookAnOlderPoint) {
  const Points points{point(kA, 4), point(kA, 5), point(kC, 6, ancestry_after(point(kA, 4)))};
  const bucket::Notices said = notices(
      {taking(points[1], notice(kA, kGivenUp, 2)), taking(points[0], notice(kC, kGivenUp, 1))});
  EXPECT_EQ(newest(points, said), "asks");
  EXPECT_EQ(newest(points, said, kC), "c6");
  const Points later{points[0], point(kB, 5, ancestry_after(points[0])), points[2]};
  const bucket::Notices lost =
      notices({taking(later[1], notice(kA, kHeld, 2)), taking(points[0], notice(kC, kGivenUp, 1))});
  EXPECT_EQ(newest(later, lost), "asks");
}

TEST(History, NorOneWhoseStandbyHadMissedTwoTakeovers) {
  const pb::RestorePoint stale = point(kA, 4);
  const pb::RestorePoint away = point(kB, 6, ancestry_after(stale));
  const Points points{point(kA, 8, ancestry_after(away)), point(kC, 9, ancestry_after(stale))};
  for (const bucket::Fate fate : {kHeld, kGivenUp}) {
    const bucket::Notices said =
        notices({taking(away, notice(kA, fate, 2)), taking(stale, notice(kC, kGivenUp, 1))});
    EXPECT_EQ(newest(points, said), "asks");
    EXPECT_EQ(newest(points, said, kC), "c9");
  }
}

TEST(History, ShouldNotPassOverOneThatHadMissedThreeWhosePointsAreGone) {
  const pb::RestorePoint stale = point(kA, 4);
  const pb::RestorePoint back = point(kA, 7, ancestry_after(point(kB, 6, ancestry_after(stale))));
  const Points points{point(kB, 8, ancestry_after(back)), point(kC, 9, ancestry_after(stale))};
  const bucket::Notices said =
      notices({taking(back, notice(kB, kHeld, 3)), taking(stale, notice(kC, kGivenUp, 1))});
  expect_to_fail("it is taken, or the reader asks", newest(points, said) != "b8");
}

TEST(History, ShouldGoOnWithAnEarlierVersionThatHasTakenADiskBack) {
  const Points points{point(kA, 5), point(kA, 7)};
  const bucket::Notices said =
      notices({notice(kA, kHeld), taking(points[0], notice(kB, kGivenUp, 1))});
  ASSERT_EQ(newest(points, said, kA), "a7");
  expect_to_fail("no site needs to be chosen", newest(points, said) == "a7");
}

TEST(History, HeedsASiteThatARecoveryHasTakenToBeforeItsWithdrawal) {
  const Points points{point(kA, 5), point(kB, 6, ancestry_after(point(kA, 5)))};
  EXPECT_EQ(newest(points, notices({notice(kB, kGivenUp, 1)})), "a5");
  EXPECT_EQ(newest(points, notices({notice(kB, kHeld, 2)})), "a5") << "a later copy";
  EXPECT_EQ(newest(points, notices({notice(kB, kHeld, 1)})), "b6");
}

TEST(History, HeedsNoNoticeOfACopy) {
  const Points points{point(kA, 5)};
  EXPECT_EQ(newest(points, notices({notice(kA, kGivenUp), notice(kB, kRemoved, 1)})), "a5");
  EXPECT_EQ(newest(points, notices({notice(kA, kRemoved), notice(kB, kHeld, 1)})), "removed");
}

TEST(History, HeedsASuccessorsRemovalAndAsksIfTheFirstSiteHasGoneOn) {
  Points points{point(kA, 5)};
  const bucket::Notices said = notices({taking(points[0], notice(kB, kRemoved, 1))});
  EXPECT_EQ(newest(points, said), "removed");
  points[0].set_disk_id(uint64_t{1} << 32);
  EXPECT_FALSE(disks_in({points, {}, said}).begin()->second.may_be_freed()) << "A still has it";
  points.push_back(point(kA, 6));
  EXPECT_EQ(newest(points, said), "asks");
  EXPECT_EQ(newest(points, said, kA), "a6");
  EXPECT_EQ(newest(points, said, kB), "removed");
}

TEST(History, TakesNoLateBackupForSent) {
  const Points points{point(kA, 5), point(kA, 7)};
  const std::set snapshots{points[0].name().identity(), points[1].name().identity()};
  const bucket::Notices::OfDisk said{{kB, taking(points[0], notice(kB, kHeld, 1))}};
  EXPECT_NE(demotion_at(kA, snapshots, points, said, 0).sent, points[1].name().identity());
  EXPECT_EQ(demotion_at(kA, snapshots, {points[0]}, said, 0).sent, points[0].name().identity());
}

pb::RestorePoint named(pb::RestorePoint point, const char* name, uint64_t disk,
                       uint64_t tenant = 0) {
  point.mutable_name()->set_disk(name);
  point.set_disk_id(disk << 32);
  point.mutable_tenant()->set_intent(tenant);
  return point;
}

std::vector<std::string> present_names(const Listing& listing) {
  std::vector<std::string> names;
  for (const auto& [id, disk] : disks_in(listing)) {
    if (!disk.is_removed) names.push_back(disk.name);
  }
  return names;
}

TEST(History, LeavesOutFormerNames) {
  EXPECT_THAT(present_names({{named(point(kA, 1), "old", 1), named(point(kA, 2), "new", 1),
                              named(point(kA, 1), "other", 2)}}),
              testing::ElementsAre("new", "other"));
}

TEST(History, GivesANameToTheLastDiskThatHadItAndIsStillThere) {
  Listing listing{{named(point(kA, 1), "db", 1), named(point(kA, 2), "db", 2)}};
  EXPECT_THAT(present_names(listing), testing::ElementsAre("db-00000001", "db"));
  listing.notices = notices({notice(kA, kRemoved, 0, 2)});
  EXPECT_THAT(present_names(listing), testing::ElementsAre("db"));
}

TEST(History, GivesNoNameToARemovedImage) {
  Listing listing{{named(point(kA, 1), "db", 1), named(point(kA, 2), "db", 2)}};
  listing.points[1].mutable_position()->clear_number();
  listing.points[1].mutable_position()->clear_created();
  EXPECT_THAT(present_names(listing), testing::ElementsAre("db", "db-00000002"));
}

// Of disk 1 or 2 of one VM, whose snapshots have the numbers of their runs.
pb::RestorePoint of_run(int64_t run, uint64_t disk) {
  pb::RestorePoint made = named(point(kA, run), disk == 1 ? "log" : "data", disk);
  pb::Mate& mate = *made.add_mates();
  mate.set_disk((3 - disk) << 32);
  mate.set_number(run);
  return made;
}

// Without a schedule, it is an operator's backup.
pb::RestorePoint of_run_while_off(int64_t run, uint64_t disk, const char* schedule = "gold") {
  pb::RestorePoint made = of_run(run, disk);
  made.clear_mates();
  made.set_schedule(schedule);
  return made;
}

std::string runs(const Listing& listing) {
  std::string text;
  for (const auto& [id, disk] : disks_in(listing)) {
    text += disk.newest.value().snapshot() + (disk.lacks_mate ? "!" : "");
  }
  return text;
}

TEST(History, TakesARunInWhichAVmWasOffForAnInstant) {
  Listing listing{{of_run(1, 1), of_run(1, 2), of_run_while_off(2, 1), of_run_while_off(2, 2)}};
  pb::Retention keep;
  keep.set_last(1);
  const auto expired = [&] {
    Points going = bucket::expired_points(listing.points, keep);
    bucket::spare_newest(going, listing.points, {});
    std::string text;
    for (const pb::RestorePoint& each : going) text += each.snapshot();
    return text;
  };
  EXPECT_EQ(expired(), "a1a1");
  listing.points.push_back(of_run(3, 1));
  EXPECT_EQ(runs(listing), "a2a2");
  EXPECT_EQ(expired(), "a1a1");
}

TEST(History, TakesNoDiskBackToAnInstantThatItsMateDoesNotGet) {
  EXPECT_EQ(runs({{of_run(1, 1), of_run(1, 2), of_run_while_off(2, 2, ""), of_run(3, 1)}}),
            "a3!a2");
}

TEST(History, KeepsAVmsInstantOnceOneOfItsDisksHasBeenTakenOver) {
  Listing listing{{of_run(1, 1), of_run(1, 2), of_run(2, 1)}};
  listing.notices = notices({taking(listing.points[1], notice(kB, kHeld, 1, 2))});
  EXPECT_EQ(runs(listing), "a1a1");
  listing.points.push_back(named(point(kB, 6, ancestry_after(listing.points[1])), "data", 2));
  EXPECT_EQ(runs(listing), "a1b6");
}

TEST(History, ShouldSeeNoForkInThePointThatATakeoverHasHeldBack) {
  Listing listing{{of_run(1, 1), of_run(1, 2), of_run(2, 1)}};
  ASSERT_EQ(runs(listing), "a1a1");
  listing.notices = notices({taking(listing.points[0], notice(kB, kHeld, 1, 1)),
                             taking(listing.points[1], notice(kB, kHeld, 1, 2))});
  expect_to_fail("no site needs to be chosen",
                 disks_in(listing).begin()->second.newest.has_value());
}

TEST(History, GivesAVmItsNewestWholeInstant) {
  Listing listing{{of_run(1, 1), of_run(1, 2), of_run(2, 1)}};
  EXPECT_EQ(runs(listing), "a1a1");
  pb::Retention keep;
  keep.set_last(1);
  Points going = bucket::expired_points(listing.points, keep);
  bucket::spare_newest(going, listing.points, {});
  EXPECT_THAT(going, testing::IsEmpty());
  listing.points.push_back(of_run(3, 2));
  EXPECT_EQ(runs(listing), "a1a1");
  listing.notices = notices({notice(kA, kRemoved, 0, 1)});
  EXPECT_EQ(runs(listing), "a2a3") << "a removed disk holds none back";
  listing.notices = {};
  listing.points.push_back(of_run(3, 1));
  EXPECT_EQ(runs(listing), "a3a3");
}

TEST(History, ErasesOnlyATenantThatIsKnownToBeRemoved) {
  const Listing listing{
      {named(point(kA, 1), "acme:old", 1, 1), named(point(kA, 2), "acme:db", 2, 2)},
      {},
      notices({notice(kA, kRemoved, 0, 1), notice(kA, kRemoved, 0, 2)})};
  const std::vector<bucket::SeriesState> series{{{"acme", kA, uint64_t{1} << 32, 1}},
                                                {{"acme", kA, uint64_t{2} << 32, 2}}};
  EXPECT_THAT(erasable_keys(listing, series, {{"acme", kB, 2}}).numbers, testing::ElementsAre(1));
  EXPECT_THAT(erasable_keys(listing, series, {{"acme", kA, 2}}).numbers,
              testing::ElementsAre(1, 2));
}

TEST(History, NeverMixesTenantsOfOneNameUnasked) {
  const auto chosen = [](const Points& points, uint64_t here, Sites sites, uint64_t pinned = 0) {
    pb::Tenant tenant;
    if (here != 0) tenant.set_name("acme");
    tenant.set_first_id(here);
    try {
      return choose_tenant(points, tenant, sites, pinned).id;
    } catch (const Error&) {
      return uint64_t{0};
    }
  };
  // Tenant 1 moved from A to B, which removed it and gave its name to tenant 2.
  const Points moved{named(point(kA, 9), "acme:x", 1, 1), named(point(kB, 1), "acme:y", 2, 1),
                     named(point(kB, 2), "acme:z", 3, 2)};
  EXPECT_EQ(chosen(moved, 0, {kC}), 2);
  EXPECT_EQ(chosen(moved, 1, {kC}), 0);
  EXPECT_EQ(chosen(moved, 1, {kC, kB}, 1), 0);
  const Points unrelated{moved[0], moved[2]};
  EXPECT_EQ(chosen(unrelated, 0, {kC}), 0);
  EXPECT_EQ(chosen(unrelated, 0, {kC, kA}), 1);
}

}  // namespace
}  // namespace millpond::restore
