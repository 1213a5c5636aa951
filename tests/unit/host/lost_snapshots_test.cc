// Snapshots that were still in a log when that was lost.
#include <gmock/gmock.h>

#include "runtime/base/mix.h"
#include "runtime/base/outcome.h"
#include "sim/cluster/audit.h"
#include "unit/host/metadata_copies.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

using testing::HasSubstr;
using testing::Not;

class LostSnapshots : public Site {
 protected:
  LostSnapshots() {
    client->write(0, 1);
    snapshot("d@sound");
    EXPECT_TRUE(eventually([&] { return record().cuts().empty(); }));
    spare_metadata_copies(nodes());
    delay_destage(1h);
  }

  // With their pools stalled until then. `meanwhile` does the harm to a node that is stopped.
  void lose_logs(const std::function<void(sim::Member&)>& meanwhile = [](sim::Member& node) {
    node.log().wipe();
  }) {
    client.reset();
    restart(*cluster.members(sim::Role::kHost)[0], [&] {
      delay_destage(1ms);
      restart(*spare);
      for (sim::Member* node : {first, second}) restart(*node, [&] { meanwhile(*node); });
    });
    ASSERT_TRUE(eventually([&] { return !record().loss().empty(); }, 1min));
  }
  void remove(const std::string& name) {
    pb::RemoveRequest request;
    request.add_names(name);
    admin::require_success(
        command(name.contains('@') ? admin::kRemoveSnapshots : admin::kRemoveDisks, request));
  }
  void reset(const std::string& disk, const std::string& to) {
    pb::ResetRequest request;
    request.add_names(disk);
    request.set_snapshot(to);
    request.set_force(true);
    admin::require_success(command(admin::kReset, request));
  }
  // A write to block 1 that can be found in the logs.
  void write_noise() {
    for (size_t i = 0; i < noise.size(); ++i) noise[i] = static_cast<char>(mix(1, i));
    client->write_bytes(kBlockBytes, Bytes::copy(noise));
    stored_noise = as_stored(1, Bytes::copy(noise));
  }
  void lose_noise() {
    world.run_for(1s);
    lose_logs([&](sim::Member& node) {
      node.log().flip_bit(node.log().peek(0, 4 * kMiB).text().find(stored_noise.text()));
    });
  }
  // It keeps its owner, since a snapshot of its own is still in the log.
  void reset_an_owned_disk_to_noise() {
    create("other");
    open(0, "other")->write(0, 5);
    snapshot("other@s");
    write_noise();
    client->write(0, 3);
    snapshot("d@s");
    reset("other", "d@s");
  }
  // Empty if it is accepted.
  std::string objection() {
    pb::AcceptLossRequest request;
    request.set_name("d");
    const auto done = try_command(admin::kAcceptLoss, request);
    return done ? "" : done.error().what();
  }

  Bytes stored_noise;
  std::string noise = std::string(kBlockBytes, 0);
};
INSTANTIATE_TEST_SUITE_P(Seeds, LostSnapshots, testing::Values(1, 2));

TEST_P(LostSnapshots, TheyAndTheirClonesAreRefusedAndNamed) {
  client->write(0, 2);
  snapshot("d@7");
  make_clone("d@7", "clone");
  lose_logs();
  for (const char* name : {"d@7", "clone"}) {
    EXPECT_FALSE(try_open(1, name));
    EXPECT_THAT(refusal, HasSubstr("accept-loss d"));
  }
  EXPECT_THAT(command(admin::kStatus, {}).DebugString(), HasSubstr("d@7 cannot be read"));
  EXPECT_THAT(unwrap(try_command(admin::kCheck, {})).DebugString(), HasSubstr("d@7"));
  EXPECT_EQ(open(1, "d@sound")->read(0), 1);
}

TEST_P(LostSnapshots, ALossIsAcceptedOnlyOnceAllThatWasMadeFromThemHasGone) {
  client->write(0, 2);
  snapshot("d@s");
  snapshot("d@same");
  make_clone("d@s", "clone");
  snapshot("clone@s");
  make_clone("clone@s", "deep");
  create("other");
  reset("other", "d@same");
  lose_logs();
  EXPECT_THAT(objection(), HasSubstr("remove clone@s d@s d@same with"));
  for (const char* name : {"d@s", "d@same", "clone@s", "clone", "deep"}) {
    EXPECT_THAT(objection(), HasSubstr(name));
    remove(name);
  }
  EXPECT_THAT(objection(), HasSubstr("remove other with"));
  reset("other", "d@sound");
  EXPECT_EQ(objection(), "");
  for (const char* name : {"d", "d@sound", "other"}) {
    EXPECT_EQ(open_as_tool(1, name, sim::Program(wires).name())->read(0), 1);
  }
}

TEST_P(LostSnapshots, TheRestOfTheirGroupIsNamed) {
  create("data");
  client->write(0, 2);
  pb::GroupSnapshotRequest request;
  request.add_names("d@s");
  request.add_names("data@s");
  command(admin::kCreateSnapshots, request);
  lose_logs();
  EXPECT_THAT(objection(), HasSubstr("incomplete group of one instant: data@s"));
}

TEST_P(LostSnapshots, AHoleCostsOnlyThoseAfterIt) {
  client->write(0, 2);
  snapshot("d@before");
  write_noise();
  client->write(0, 3);
  snapshot("d@after");
  lose_noise();
  const std::string why = objection();
  EXPECT_THAT(why, HasSubstr("remove d@after with"));
  EXPECT_THAT(why, Not(HasSubstr("d@before")));
  remove("d@after");
  EXPECT_EQ(objection(), "");
  EXPECT_EQ(open(1, "d@before")->read(0), 2);
}

TEST_P(LostSnapshots, AnOwnedDiskThatWasResetToOneCanBeResetAgain) {
  reset_an_owned_disk_to_noise();
  lose_noise();
  world.run_for(20s);
  remove("d@s");
  EXPECT_THAT(objection(), HasSubstr("remove other with"));
  reset("other", "d@sound");
  EXPECT_EQ(objection(), "");
  EXPECT_EQ(open(1, "other")->read(0), 1);
  EXPECT_EQ(open(1, "other@s")->read(0), 5);
}

TEST_P(LostSnapshots, ARefusalToAcceptTheLossLeavesNothingOpen) {
  write_noise();
  snapshot("d@s");
  lose_noise();
  const std::string why = objection();
  ASSERT_THAT(why, HasSubstr("remove d@s with"));
  EXPECT_FALSE(says_left_open(why));
}

TEST_P(LostSnapshots, TwoDisksThatWereResetToEachOthersHaveAWayOn) {
  reset_an_owned_disk_to_noise();
  reset("d", "other@s");
  lose_logs();
  world.run_for(20s);
  for (const char* name : {"d@s", "other@s"}) remove(name);
  pb::RemoveRequest request;
  request.add_names("other");
  admin::require_success(command(admin::kRemoveDisks, request));
  remove("d@sound");
  request.set_names(0, "d");
  admin::require_success(command(admin::kRemoveDisks, request));
  world.run(stage.process, sim::delete_everything(stage));
}

TEST_P(LostSnapshots, ADiskThatWasRolledBackToOneStaysDownWithIt) {
  client->write(0, 2);
  snapshot("d@s");
  client->write(0, 3);
  snapshot("d@later");
  reset("d", "d@s");
  lose_logs();
  EXPECT_THAT(objection(), HasSubstr("remove d@later d@s with"));
  EXPECT_FALSE(try_open(1));
}

TEST_P(LostSnapshots, TheyAreWholeIfTheLogsComeBackAfterARefusal) {
  client->write(0, 2);
  snapshot("d@s");
  world.run_for(1s);
  const std::array logs{first->log().save(), second->log().save()};
  lose_logs();
  ASSERT_NE(objection(), "");
  for (size_t i = 0; i < logs.size(); ++i) {
    restart(*nodes()[i], [&] { nodes()[i]->log().restore(logs[i]); });
  }
  ASSERT_TRUE(eventually([&] { return record().loss().empty(); }, 1min));
  EXPECT_EQ(open(1, "d@s")->read(0), 2);
}

}  // namespace
}  // namespace millpond::host
