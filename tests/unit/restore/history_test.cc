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

TEST(History, LeavesOutFormerNames) {
  std::map<std::string, Points> disks{
      {"old", {point(kA, 1)}}, {"new", {point(kA, 2)}}, {"other", {point(kA, 1)}}};
  disks["other"][0].set_disk_id(9);
  EXPECT_THAT(newest_of_each(disks, {kB}),
              testing::ElementsAre(testing::Key("new"), testing::Key("other")));
}

}  // namespace
}  // namespace millpond::restore
