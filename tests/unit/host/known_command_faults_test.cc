// Open bugs in what commands do and say. The last line of each test states what should hold.
#include "runtime/base/outcome.h"
#include "unit/host/clients_site.h"
#include "unit/host/metadata_copies.h"
#include "unit/known_bug.h"

namespace millpond::host {
namespace {

class KnownCommandFaults : public ClientsSite {
 protected:
  bool can_reset(const std::string& clone) {
    const std::string why = run(admin::kReset, {}, clone);
    EXPECT_THAT(why, testing::AnyOf("", HasSubstr("may have been freed")));
    return why.empty();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownCommandFaults, testing::Values(1));

TEST_P(KnownCommandFaults, ACloneIsResetThoughItsImageWasRemovedWhileInTheLog) {
  delay_destage(2s);
  client->write(1, 3);
  snapshot("d@image");
  make_clone("d@image", "clone");
  ASSERT_FALSE(record().cuts().empty());
  ASSERT_EQ(run(admin::kRemoveSnapshots, {}, "d@image"), "");
  delay_destage(1ms);
  ASSERT_TRUE(eventually([&] { return record().cuts().empty(); }));
  world.run_for(20s);
  EXPECT_TRUE(can_reset("clone"));
}

TEST_P(KnownCommandFaults, ACloneIsResetThoughTheClonesOfAnOlderRemovedImageHaveGone) {
  client->write(1, 3);
  snapshot("d@old");
  client->write(1, 4);
  snapshot("d@new");
  stop_vm();
  detach(/*force=*/true);
  ASSERT_EQ(run(admin::kRemoveSnapshots, {}, "d@s"), "");
  world.run_for(20s);
  for (const std::string version : {"old", "new"}) {
    make_clone("d@" + version, version);
    ASSERT_EQ(run(admin::kRemoveSnapshots, {}, "d@" + version), "");
  }
  world.run_for(20s);
  ASSERT_TRUE(can_reset("new"));
  ASSERT_EQ(run(admin::kRemoveDisks, {}, "old"), "");
  world.run_for(1min);
  EXPECT_TRUE(can_reset("new"));
}

TEST_P(KnownCommandFaults, ARefusalToAcceptALossIsPlain) {
  ASSERT_TRUE(eventually([&] { return record().cuts().empty(); }));
  spare_metadata_copies(nodes());
  delay_destage(1h);
  client->write(1, 3);
  snapshot("d@lost");
  stop_vm();
  restart(*cluster.members(sim::Role::kHost)[0], [&] {
    delay_destage(1ms);
    restart(*spare);
    for (sim::Member* node : {first, second}) restart(*node, [&] { node->log().wipe(); });
  });
  ASSERT_TRUE(eventually([&] { return !record().loss().empty(); }, 1min));
  pb::AcceptLossRequest request;
  request.set_name("d");
  const auto done = try_command(admin::kAcceptLoss, request);
  ASSERT_FALSE(done);
  ASSERT_THAT(done.error().what(), HasSubstr("remove d@lost with"));
  EXPECT_FALSE(is_left_open(done.error()));
}

TEST_P(KnownCommandFaults, ARefusalIsPlainThoughTheHostWasOutOfReachForSeconds) {
  wires.block_new(manager(), host(0));
  wires.reset_connections(manager());
  world.run_for(1s);
  TaskGroup mending(stage.env);
  mending.spawn(after(4s, [&] { wires.heal_all(); }));
  const std::string why = reset();
  ASSERT_THAT(why, HasSubstr("in use"));
  expect_to_fail("it says that nothing changed", !says_left_open(why));
}

}  // namespace
}  // namespace millpond::host
