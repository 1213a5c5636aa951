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
  for (const sim::Member* node : nodes()) delay_writes(node->log(), 1s);
  client->send_write(0, 1);
  world.run_for(5ms);
  client.reset();
  // They use up this host's part of the room.
  std::vector<std::unique_ptr<Client>> fillers;
  for (uint64_t i = 0; i < 16; ++i) {
    fillers.push_back(open(0, "filler"));
    for (uint64_t k = 0; k < 6; ++k) fillers.back()->send_write((i * 6 + k) * 64, 1, 64);
  }
  world.run_for(200ms);

  ASSERT_TRUE(sibling->succeeds(sibling->send_trim(0, kBlockBytes)));
  world.run_for(5s);
  EXPECT_EQ(sibling->read(0), 0);
}

}  // namespace
}  // namespace millpond::host
