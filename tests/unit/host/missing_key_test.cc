// Disks while no manager has the right master key.
#include <gmock/gmock.h>

#include "unit/host/clients_site.h"

namespace millpond::host {
namespace {

class MissingKey : public Site {
 protected:
  sim::Member& keeper = *cluster.members(sim::Role::kManager)[0];
  const std::optional<keys::Secret> right_key = keeper.master_key;
};
INSTANTIATE_TEST_SUITE_P(Seeds, MissingKey, kSeeds);

TEST_P(MissingKey, IsNamedAndCostsNothingOfTheLogOrThePool) {
  client->write(0, 1);
  snapshot("d@s");
  make_clone("d@s", "c");
  world.run_for(2s);
  client->write(1, 2);
  for (sim::Member* member : cluster.members()) member->process.cut_power();
  keeper.master_key = keys::Secret{9};
  for (sim::Member* member : cluster.members()) cluster.start(*member);
  world.run_for(1min);

  for (const char* name : {"d", "d@s", "c"}) {
    EXPECT_EQ(try_open(1, name), nullptr);
    EXPECT_THAT(refusal, testing::HasSubstr("of tenant default")) << name;
    EXPECT_THAT(refusal, testing::HasSubstr("millpond key restore")) << name;
  }
  const Revision before = cluster.store().revision();
  world.run_for(1min);
  EXPECT_LT(cluster.store().revision() - before, 60) << "tries must not flood the metadata";
  EXPECT_THAT(command(admin::kCheck, {}).faults(), testing::IsEmpty());
  EXPECT_EQ(record().loss(), "");

  keeper.master_key = right_key;
  EXPECT_TRUE(eventually([&] { return command(admin::kStatus, {}).health() == "ok"; }));
  const std::unique_ptr<Client> guest = open(1);
  EXPECT_EQ(guest->read(0), 1);
  EXPECT_EQ(guest->read(1), 2);
  EXPECT_EQ(open(2, "c")->read(0), 1);
}

TEST_P(MissingKey, AHostThatWasPausedGetsItsDiskBack) {
  client->write(0, 1);
  restart(keeper, [&] { keeper.master_key.reset(); });
  world.run_for(5s);
  host(0).pause();
  ASSERT_TRUE(eventually([&] { return record().owner() != host(0).name(); }));
  world.run_for(2s);
  host(0).resume();
  ASSERT_TRUE(eventually([&] { return !client->is_open(); }));
  client = open(0);
  EXPECT_EQ(client->read(0), 1);
  client->write(0, 2);
}

TEST_P(MissingKey, LeavesOpenDisksAndRepairAlone) {
  client->write(0, 1);
  restart(keeper, [&] { keeper.master_key.reset(); });
  world.run_for(5s);
  client->write(1, 2);
  snapshot("d@s");
  world.run_for(5s);
  wipe(*first);
  EXPECT_TRUE(eventually([&] { return command(admin::kStatus, {}).problems_size() > 1; }));
  EXPECT_TRUE(eventually([&] { return command(admin::kStatus, {}).problems_size() == 1; }, 3min));
  client->write(2, 3);
  for (int block = 0; block < 3; ++block) EXPECT_EQ(client->read(block), block + 1);
}

using MissingKeyOfAVm = ClientsSite;
INSTANTIATE_TEST_SUITE_P(Seeds, MissingKeyOfAVm, kSeeds);

TEST_P(MissingKeyOfAVm, StopsAMigrationBeforeItsSourceGivesWay) {
  sim::Member& keeper = *cluster.members(sim::Role::kManager)[0];
  restart(keeper, [&] { keeper.master_key.reset(); });
  world.run_for(5s);
  EXPECT_EQ(try_open(1, name_of_next(1), newcomer()), nullptr);
  EXPECT_THAT(refusal, testing::HasSubstr("millpond key restore"));
  client->write(0, 2);
}

}  // namespace
}  // namespace millpond::host
