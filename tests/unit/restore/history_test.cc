// Which point is a disk's newest, when several sites have written it.
#include "tools/restore/history.h"

#include <gmock/gmock.h>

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
  made.set_named_revision(created);
  made.set_named_at(created);
  *made.mutable_ancestry() = ancestry;
  return made;
}

std::string newest(const Points& points, Sites sites) try {
  return newest_of(points, sites).snapshot();
} catch (const Error&) {
  return "forked";
}

TEST(History, GoesByAncestryAndNotByClocks) {
  const Points points{point(kA, 50), point(kB, 2, ancestry_after(point(kA, 50))), point(kA, 40)};
  for (const uint64_t site : {kA, kB, kC}) EXPECT_EQ(newest(points, {site}), "b2");
}

TEST(History, OrdersThePointsOfOneSecond) {
  Points points{point(kA, 5), point(kA, 5), point(kA, 5)};
  points[1].mutable_position()->set_number(1);
  EXPECT_EQ(&newest_of(points, {kB}), &points[1]);
}

TEST(History, LeavesAForkToTheOperatorOfAThirdSite) {
  const Points points{point(kA, 5), point(kA, 7), point(kB, 6, ancestry_after(point(kA, 5)))};
  EXPECT_EQ(newest(points, {kC}), "forked");
  EXPECT_EQ(newest(points, {kC, kA}), "a7");
  EXPECT_EQ(newest(points, {kC, kB}), "b6");
  EXPECT_EQ(newest({point(kA, 5), point(kB, 6)}, {kA}), "forked");
}

TEST(History, NeverReturnsToWhatWasWrittenAfterATakeover) {
  Points points{point(kA, 7), point(kB, 6, ancestry_after(point(kA, 5)))};
  EXPECT_EQ(newest(points, {kA}), "b6");
  EXPECT_EQ(newest(points, {kB}), "b6");
  points.push_back(point(kA, 8, ancestry_after(points[1])));
  for (const uint64_t site : {kA, kB, kC}) EXPECT_EQ(newest(points, {site}), "a8");
  EXPECT_EQ(newest(points, {kA, kB}), "a8");
}

pb::RestorePoint named(pb::RestorePoint point, const char* name, uint64_t disk,
                       uint64_t tenant = 0) {
  point.mutable_name()->set_disk(name);
  point.set_disk_id(disk << 32);
  point.mutable_tenant()->set_intent(tenant);
  return point;
}

using enum bucket::Fate;

bucket::Notice notice(uint64_t site, bucket::Fate fate, uint32_t generation = 0,
                      uint64_t disk = 1) {
  return {.series = {"default", site, disk << 32}, .fate = fate, .generation = generation};
}

bucket::Notice as_successor(bucket::Notice notice) {
  notice.took_over = true;
  return notice;
}

bucket::Notices notices(std::initializer_list<bucket::Notice> all) {
  bucket::Notices made;
  for (const bucket::Notice& each : all) made.add(each);
  return made;
}

std::vector<std::string> present_names(const Listing& listing, Sites sites = {kC}) {
  std::vector<std::string> names;
  for (const auto& [id, disk] : disks_in(listing, sites)) {
    if (!disk.is_removed) names.push_back(disk.name);
  }
  return names;
}

TEST(History, GoesByTheSnapshotsNumbersIfAClockHasGoneBack) {
  Points points{point(kA, 9), point(kA, 5)};
  points[0].mutable_position()->set_number(1);
  points[1].mutable_position()->set_number(2);
  EXPECT_EQ(newest(points, {kB}), "a5");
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

TEST(History, HeedsARemovalOnlyAtTheSiteOfTheNewestPoint) {
  Listing listing{
      {named(point(kA, 5), "db", 1), named(point(kB, 6, ancestry_after(point(kA, 5))), "db", 1)}};
  listing.notices = notices({notice(kA, kRemoved)});
  EXPECT_THAT(present_names(listing), testing::ElementsAre("db"));
  listing.notices = notices({notice(kB, kRemoved, 1)});
  EXPECT_THAT(present_names(listing), testing::IsEmpty());
}

TEST(History, KeepsADiskThatASiteHasTakenOverAndNotYetBackedUp) {
  Listing listing{{named(point(kA, 5), "db", 1)}};
  listing.notices = notices({notice(kA, kRemoved), as_successor(notice(kB, kHeld, 1))});
  EXPECT_THAT(present_names(listing), testing::ElementsAre("db"));
  EXPECT_THAT(present_names(listing, {}), testing::ElementsAre("db"));
  listing.notices = notices({notice(kA, kRemoved), notice(kB, kRemoved, 1)});
  EXPECT_THAT(present_names(listing), testing::IsEmpty());
  // B was lost, and A has taken the disk back.
  const pb::RestorePoint at_b = named(point(kB, 6, ancestry_after(listing.points[0])), "db", 1);
  listing.points.push_back(named(point(kA, 7, ancestry_after(at_b)), "db", 1));
  listing.notices = notices({notice(kA, kRemoved, 2), as_successor(notice(kB, kHeld, 1))});
  EXPECT_THAT(present_names(listing), testing::IsEmpty());
}

TEST(History, HeedsTheRemovalOfASiteWithNoPointOnlyIfThatHasSucceededTheFirst) {
  Listing listing{{named(point(kA, 5), "db", 1)}, {}, notices({notice(kB, kRemoved, 1)})};
  EXPECT_THAT(present_names(listing), testing::ElementsAre("db")) << "a rehearsal";
  listing.points.push_back(named(point(kB, 6), "new", 2));
  EXPECT_THAT(present_names(listing), testing::ElementsAre("new"));
  for (const Sites sites : {Sites{}, Sites{kB}, Sites{kC, kA}}) {
    EXPECT_THAT(present_names(listing, sites), testing::ElementsAre("db", "new"));
  }
  listing.points[0].mutable_position()->set_number(1);
  EXPECT_THAT(present_names(listing), testing::ElementsAre("db", "new")) << "A has gone on";
}

TEST(History, TakesNoRehearsalsRemovalForThatOfADemotedSitesSuccessor) {
  Listing listing{{named(point(kA, 5), "db", 1)}};
  listing.notices = notices({notice(kA, kGivenUp), notice(kB, kRemoved, 1)});
  for (const Sites sites : {Sites{}, Sites{kA}, Sites{kB}, Sites{kC}}) {
    EXPECT_THAT(present_names(listing, sites), testing::ElementsAre("db"));
  }
  listing.points.push_back(named(point(kB, 6), "new", 2));
  EXPECT_THAT(present_names(listing, {kA}), testing::ElementsAre("new"));
  listing.points[0].mutable_position()->set_number(1);
  EXPECT_THAT(present_names(listing, {kA}), testing::ElementsAre("db", "new")) << "A went on";
}

TEST(History, KeepsNoDiskForACopyUntilItsSiteBacksTheTenantUp) {
  Listing listing{{named(point(kA, 5), "db", 1)}};
  listing.notices = notices({notice(kA, kRemoved), notice(kB, kHeld, 1)});
  EXPECT_THAT(present_names(listing, {}), testing::IsEmpty());
  listing.backing_up = {{"default", kB}};
  EXPECT_THAT(present_names(listing, {}), testing::ElementsAre("db"));
}

TEST(History, HeedsASuccessorsRemovalAndAsksIfTheFirstSiteHasGoneOn) {
  Listing listing{{named(point(kA, 5), "db", 1)}};
  listing.notices = notices({as_successor(notice(kB, kRemoved, 1))});
  for (const uint64_t site : {kA, kB, kC}) {
    EXPECT_THAT(present_names(listing, {site}), testing::IsEmpty());
  }
  EXPECT_THAT(present_names(listing, {}), testing::ElementsAre("db")) << "A may still have it";
  listing.points[0].mutable_position()->set_number(1);
  EXPECT_FALSE(disks_in(listing, {kC}).begin()->second.newest);
  EXPECT_TRUE(disks_in(listing, {kC, kA}).begin()->second.newest);
  EXPECT_THAT(present_names(listing, {kC, kA}), testing::ElementsAre("db"));
  EXPECT_THAT(present_names(listing, {kC, kB}), testing::IsEmpty());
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
