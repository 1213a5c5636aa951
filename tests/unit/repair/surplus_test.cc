// What the cleaner is asked to move for a rebuild that does not fit.
#include <gmock/gmock.h>

#include "manager/repair/plan.h"

namespace millpond::repair {
namespace {

TEST(Surplus, HasAGroupOfTheOtherNodesIfTheRoomIsOnTheSurvivor) {
  constexpr NodeId kSurvivor = 1;
  constexpr NodeId kLost = 4;
  pb::ClusterView view;
  view.set_copies(2);
  Picture picture(view, {});
  for (NodeId id = 1; id <= 4; ++id) {
    picture.nodes[id] = {.id = id,
                         .presence = id == kLost ? Presence::kLost : Presence::kServing,
                         .readable = id != kLost,
                         .domain = std::to_string(id),
                         .boot = "first",
                         .capacity = 128 * kMiB,
                         .room = (id == kSurvivor ? 6 : 1) * kMiB};
  }
  const auto add_group = [&](const std::vector<NodeId>& members, uint64_t bytes) {
    picture.add_group(members);
    picture.groups.back().record.set_id(picture.groups.size());
    picture.groups.back().bytes = bytes;
  };
  add_group({kSurvivor, kLost}, 4 * kMiB);
  add_group({2, 3}, 7 * kMiB);
  EXPECT_THAT(surplus_in(picture).bytes, testing::ElementsAre(testing::Pair(2, 2 * kMiB)));
  picture.nodes[kSurvivor].room = kMiB;
  EXPECT_THAT(surplus_in(picture).bytes, testing::IsEmpty());
}

TEST(Surplus, IsTroubledWhileACopyIsAwayOrGuestsAreShortOfRoom) {
  pb::ClusterView view;
  view.set_copies(2);
  Picture picture(view, {});
  for (NodeId id = 1; id <= 2; ++id) {
    picture.nodes[id] = {.id = id,
                         .presence = Presence::kServing,
                         .readable = true,
                         .domain = std::to_string(id),
                         .boot = "first",
                         .capacity = 128 * kMiB};
  }
  picture.add_group({1, 2});
  picture.guest_capacity = 100 * kMiB;
  picture.guest_room = 11 * kMiB;
  EXPECT_TRUE(surplus_in(picture).is_untroubled);
  picture.guest_room = 9 * kMiB;
  EXPECT_FALSE(surplus_in(picture).is_untroubled);
  picture.guest_room = 11 * kMiB;
  picture.nodes[2].presence = Presence::kAway;
  EXPECT_FALSE(surplus_in(picture).is_untroubled);
}

}  // namespace
}  // namespace millpond::repair
