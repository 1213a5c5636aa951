// A drained node, when writes cannot do without it.
#include <gmock/gmock.h>

#include "unit/host/site.h"

namespace millpond::host {
namespace {

class NeededDrainedNode : public Site {
 protected:
  NeededDrainedNode() {
    client->write(0, 1);
    pb::MemberRequest request;
    request.set_name(spare->name());
    command(admin::kDrainNode, request);
  }

  bool becomes_drained() {
    return eventually(
        [&] { return command(admin::kStatus, {}).DebugString().contains("is drained"); }, 5min);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, NeededDrainedNode, kSeeds);

TEST_P(NeededDrainedNode, StandsInForOneThatIsDownAndIsEmptiedAgainAfterwards) {
  ASSERT_TRUE(becomes_drained());
  first->process.kill();
  constexpr uint32_t kStep = 64;
  for (uint64_t block = 0; block * kBlockBytes < 4 * plan.log_bytes; block += kStep) {
    ASSERT_TRUE(client->succeeds(client->send_write(block % kDiskBlocks, 2, kStep))) << block;
  }
  EXPECT_TRUE(eventually([&] { return command(admin::kStatus, {}).degraded_bytes() == 0; }, 3min));
  EXPECT_THAT(command(admin::kStatus, {}).DebugString(), testing::HasSubstr("drain is set aside"));
  cluster.start(*first);
  ASSERT_TRUE(becomes_drained());
  spare->process.kill();
  EXPECT_EQ(client->read(0), 2);
}

}  // namespace
}  // namespace millpond::host
