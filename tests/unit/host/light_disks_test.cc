// Disks that ask for little, on small logs and beside busy ones.
#include "unit/host/site.h"
#include "unit/known_bug.h"

namespace millpond::host {
namespace {

using LightDisks = Site;
INSTANTIATE_TEST_SUITE_P(Seeds, LightDisks, testing::Range(1, 21));

// The stalls are as long as an election of etcd, and fall on different parts of a chunk.
TEST_P(LightDisks, DoNotWaitForASmallLogThatOutlastsAStall) {
  bool was_prompt = true;
  for (uint64_t i = 0; i < 4000 && was_prompt; ++i, world.run_for(10ms)) {
    if (i % 500 == 300) manager().pause();
    if (i % 500 == 480) manager().resume();
    was_prompt = client->succeeds(client->send_write(i % kDiskBlocks, 1), 100ms);
  }
  EXPECT_TRUE(was_prompt);
}

class LightDisksOnFullLinks : public Site {
 protected:
  LightDisksOnFullLinks() : Site(256 * kMiB, 256 * kMiB) {}

  bool is_light_disk_prompt() {
    create("hog");
    const std::unique_ptr<Client> hog = open(1, "hog");
    hog->write(0, 1);
    client->write(0, 1);
    for (const sim::Member* node : nodes()) node->process.downlink.speed = kMiB;
    Client::Ticket last = 0;
    for (uint64_t i = 0; i < 4000; ++i, world.run_for(2ms))
      last = hog->send_write(i % kDiskBlocks, 1);
    const Client::Ticket light = client->send_write(0, 2);
    bool was_prompt = client->succeeds(light, 20ms);
    EXPECT_TRUE(client->succeeds(light, 200ms));
    // The queue comes and goes.
    for (int i = 0; i < 20 && was_prompt; ++i, world.run_for(50ms))
      was_prompt = client->succeeds(client->send_write(0, 2), 20ms);
    EXPECT_FALSE(hog->has_succeeded(last));
    return was_prompt;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LightDisksOnFullLinks, kSeeds);

TEST_P(LightDisksOnFullLinks, ShouldPassTheQueueInTheNetwork) {
  expect_to_fail("a light disk's write takes under 20 ms", is_light_disk_prompt());
}

}  // namespace
}  // namespace millpond::host
