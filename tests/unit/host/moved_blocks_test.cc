// Disks whose snapshots and images are cleaned under them.
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

using MovedBlocks = Site;
INSTANTIATE_TEST_SUITE_P(Seeds, MovedBlocks, kSeeds);

TEST_P(MovedBlocks, AreReadWhileNoManagerAnswers) {
  ASSERT_TRUE(client->succeeds(client->send_write(0, 1, 256)));
  snapshot("d@old");
  ASSERT_TRUE(client->succeeds(client->send_write(0, 2, 128)));
  snapshot("d@image");
  make_clone("d@image", "clone");
  const std::unique_ptr<Client> guest = open(1, "clone");

  const ProbeCount orders("cleaner.by_manager");
  pb::RemoveRequest removal;
  removal.add_names("d@old");
  admin::require_success(command(admin::kRemoveSnapshots, removal));
  world.run_for(40s);
  ASSERT_GE(orders(), 2U) << "a merge, and a move of what is left of the older segment";

  manager().kill();
  EXPECT_EQ(guest->read(200), 1);
  EXPECT_EQ(guest->read(100), 2);
  EXPECT_EQ(client->read(201), 1);
}

}  // namespace
}  // namespace millpond::host
