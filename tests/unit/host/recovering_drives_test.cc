// A drive that has failed is used again once it works, and not before.
#include "node/pool/format.h"
#include "sim/cluster/audit.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class RecoveringDrives : public Site {
 protected:
  bool is_failed() {
    return command(admin::kStatus, {}).DebugString().contains("its drive has failed");
  }
  void expect_recovery() {
    ASSERT_TRUE(eventually([&] { return recovered() == 1; }, 1min));
    world.run_for(5s);
    world.run(stage.process, sim::await_health(stage));
    second->process.kill();
    client->write(0, 1);
  }

  const ProbeCount recovered{"node.drive_recovered"};
};
INSTANTIATE_TEST_SUITE_P(Seeds, RecoveringDrives, kSeeds);

TEST_P(RecoveringDrives, OneWhoseWritesFailedIsStartedAgainOnceTheyWork) {
  sim::Drive& drive = GetParam() == 1 ? first->log() : first->pool();
  drive.write_error_rate = 1;
  world.run_for(2min);
  ASSERT_TRUE(is_failed());
  EXPECT_EQ(recovered(), 0) << "a start that fails would end its reads too";
  drive.write_error_rate = 0;
  expect_recovery();
}

TEST_P(RecoveringDrives, SoIsOneThatCouldNotReadItsIndex) {
  restart(*first, [&] { first->pool().bad_blocks = {poolstore::kFirstIndexBlock}; });
  ASSERT_TRUE(eventually([&] { return is_failed(); }));
  first->pool().bad_blocks.clear();
  expect_recovery();
}

TEST_P(RecoveringDrives, NoneIsStoppedWhileItCouldNotJoinAgain) {
  manager().kill();
  for (sim::Member* node : {first, second}) node->pool().write_error_rate = 1;
  world.run_for(5s);
  for (sim::Member* node : {first, second}) node->pool().write_error_rate = 0;
  world.run_for(2min);
  client->write(0, 1);
  cluster.start(*cluster.members(sim::Role::kManager)[0]);
  EXPECT_TRUE(eventually([&] { return recovered() == 2; }, 1min));
}

TEST_P(RecoveringDrives, OneThatStartsWithALastingBadSectorInItsIndexIsUsedAgain) {
  restart(*first, [&] { first->pool().bad_blocks = {poolstore::kFirstIndexBlock}; });
  ASSERT_TRUE(eventually([&] { return is_failed(); }));
  world.run_for(5min);
  EXPECT_FALSE(is_failed());
}

TEST_P(RecoveringDrives, SoIsOneWhoseGroupsHaveNowhereToBeRebuilt) {
  spare->process.kill();
  client->write(0, 1);
  world.run_for(5min);
  restart(*first, [&] {
    first->pool().bad_blocks = {poolstore::index_block(0, 0), poolstore::index_block(0, 1)};
  });
  ASSERT_TRUE(eventually([&] { return is_failed(); }));
  world.run_for(5min);
  ASSERT_FALSE(is_failed());
  wipe(*second);
  client.reset();
  EXPECT_EQ(open(1)->read(0), 1);
}

TEST_P(RecoveringDrives, ItKeepsThatSectorIfThePartnersCopyOfWhatItHidesIsBad) {
  spare->process.kill();
  client->write(0, 1);
  const Bytes stored = as_stored(0, client->read_bytes(0));
  world.run_for(5min);
  const size_t at = second->pool().peek(0, 16 * kMiB).text().find(stored.text());
  ASSERT_NE(at, std::string::npos);
  second->pool().flip_bit(at);
  restart(*first, [&] {
    first->pool().bad_blocks = {poolstore::index_block(0, 0), poolstore::index_block(0, 1)};
  });
  world.run_for(3min);
  EXPECT_EQ(first->pool().bad_blocks.size(), 2);
}

TEST_P(RecoveringDrives, ItWritesNothingOverThatSectorWhileAPartnerIsDown) {
  second->process.kill();
  restart(*first, [&] { first->pool().bad_blocks = {poolstore::kFirstIndexBlock}; });
  world.run_for(5min);
  EXPECT_FALSE(first->pool().bad_blocks.empty());
}

}  // namespace
}  // namespace millpond::host
