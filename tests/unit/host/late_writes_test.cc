// Writes that are numbered and still lack their copies, in a pool that has no room for more.
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class LateWrites : public Site {
 protected:
  LateWrites() : Site(32 * kMiB, 256 * kMiB) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, LateWrites, kSeeds);

TEST_P(LateWrites, OfABrokenConnectionDoNotLandOnALaterZeroing) {
  const std::unique_ptr<Client> sibling = open(0);
  create("filler", 1 << 20);
  const std::unique_ptr<Client> filler = open(0, "filler");
  uint64_t filled = 0;
  while (command(admin::kStatus, {}).writable_bytes() > 3 * kMiB) {
    ASSERT_TRUE(filler->succeeds(filler->send_write(std::exchange(filled, filled + 64), 1, 64)));
    world.run_for(500ms);
  }
  world.run_for(20s);
  sibling->write(1, 1);
  for (const sim::Member* node : nodes()) delay_writes(node->log(), 1s);
  client->send_write(0, 1);
  world.run_for(5ms);
  client.reset();
  // They use up this host's part of the room.
  for (uint64_t i = 0; i < 16; ++i) filler->send_write(filled + i * 64, 1, 64);
  world.run_for(200ms);

  ASSERT_TRUE(sibling->succeeds(sibling->send_trim(0, kBlockBytes)));
  world.run_for(5s);
  EXPECT_EQ(sibling->read(0), 0);
}

}  // namespace
}  // namespace millpond::host
