#include "storage/pool/placement.h"

#include "unit/pool/rig.h"

namespace millpond::pool {
namespace {

class PlacementTest : public testing::Test, protected Rig {
 protected:
  PlacementTest() { start_cluster(4); }

  // The part of segments that go to the first node, once segments have taken `first` there and
  // `others` elsewhere. An even part is a half.
  double part_given_to_first(Duration first, Duration others) {
    constexpr int kRounds = 4;
    constexpr int kDraws = 2000;
    Peers peers(network, directory);
    const GroupRecords groups(directory, {host.env(), store});
    for (int round = 0; round < kRounds; ++round) {
      const WriteQueue::Entry late(peers.health(nodes[0].id).writing, host.env(), 1);
      world.run_for(first - others);
      std::deque<WriteQueue::Entry> usual;
      for (size_t i = 1; i < nodes.size(); ++i) {
        usual.emplace_back(peers.health(nodes[i].id).writing, host.env(), 1);
      }
      world.run_for(others);
    }
    ptrdiff_t given = 0;
    for (int i = 0; i < kDraws; ++i) {
      const auto placement = choose_group(peers, groups, 0, kBlockBytes, Purpose::kDestage);
      given += std::ranges::count(placement.value().nodes, nodes[0].id);
    }
    return static_cast<double>(given) / kDraws;
  }
};

TEST_F(PlacementTest, ANodeThatHadASomewhatLongerQueueKeepsItsPart) {
  EXPECT_NEAR(part_given_to_first(900ms, 600ms), 0.5, 0.05);
}

TEST_F(PlacementTest, ANodeThatTakesFarLongerIsSpared) {
  EXPECT_LT(part_given_to_first(3s, 600ms), 0.1);
}

}  // namespace
}  // namespace millpond::pool
