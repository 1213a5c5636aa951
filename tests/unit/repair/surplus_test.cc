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

}  // namespace
}  // namespace millpond::repair
