// Open bugs that leave data on one copy.
#include "unit/host/clone_pool.h"
#include "unit/known_bug.h"

namespace millpond::host {
namespace {

class LogsLostInTurn : public Site {
 protected:
  // A power cut comes first, from which the manager returns with that key.
  bool write_survives(std::optional<keys::Secret> key) {
    sim::Member& keeper = *cluster.members(sim::Role::kManager)[0];
    client->write(0, 1);
    for (sim::Member* member : cluster.members()) member->process.cut_power();
    keeper.master_key = key;
    for (sim::Member* member : cluster.members()) cluster.start(*member);
    for (sim::Member* node : {first, second}) {
      world.run_for(1min);
      wipe(*node);
      world.run_for(2min);
    }
    keeper.master_key = sim::true_master_key();
    world.run_for(kPatience);
    client = try_open(1);
    return client != nullptr && client->read(0) == 1;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LogsLostInTurn, testing::Values(1));

TEST_P(LogsLostInTurn, LoseNoWrite) { EXPECT_TRUE(write_survives(sim::true_master_key())); }

TEST_P(LogsLostInTurn, LoseNoWriteThoughTheMasterKeyIsMissing) {
  expect_to_fail("the write is there", write_survives(std::nullopt));
}

TEST(KnownRepairFaults, ALostRackIsRebuiltUnaidedIfTheOthersCanHoldIt) {
  ClonePool pool({.nodes = 6, .hosts = 3, .pool_bytes = 64 * kMiB, .racks = 3});
  pool.write(90 * kMiB);
  for (const char* name : {"node0", "node3"}) pool.world.process(name).cut_power();
  pool.world.run_for(2min);
  expect_to_fail("no copy is lacking", pool.becomes_whole());
}

}  // namespace
}  // namespace millpond::host
