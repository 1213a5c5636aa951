// The real roles, in a cluster that the last release founded and whose last old host is down.
#include <gmock/gmock.h>

#include "protocol/cluster/level.h"
#include "protocol/cluster/methods.h"
#include "protocol/keys/keystore.h"
#include "protocol/keys/methods.h"
#include "protocol/meta/keys.h"
#include "sim/cluster/audit.h"
#include "unit/host/going_back.h"
#include "unit/keys/plan.h"

namespace millpond::keys {
namespace {

class ClusterLevel : public testing::TestWithParam<int> {
 protected:
  explicit ClusterLevel(int count = 2) : plan(make_plan(/*nodes=*/3, /*managers=*/count)) {
    sim::hold_back_upgrade(stage, cluster::kOldestLevel);
    world.run_for(10s);
  }

  template <class Request, class Reply>
  Reply call(rpc::Method<Request, Reply> method, Request request = {}) {
    rpc::Caller& first = stage.network.peer(cluster.manager_addresses()[0]);
    return world.run(stage.process, first.call(method, std::move(request), 20s));
  }
  // As a host that starts now is told.
  uint32_t level() {
    pb::Pulse pulse;
    pulse.set_want_view(true);
    return call(cluster::kPulse, pulse).view().level();
  }
  std::string problems() {
    std::string text;
    const pb::ClusterStatus status = call(admin::kStatus);
    for (const pb::Problem& each : status.problems())
      text += each.what() + ": " + each.why() + "\n";
    return text;
  }
  void remove_old_host() {
    pb::MemberRequest request;
    request.set_name("old");
    world.run(stage.process, stage.admin.call(admin::kRemoveHost, request));
    world.run_for(10s);
  }
  void start(const std::vector<sim::Member*>& members) {
    for (sim::Member* member : members) cluster.start(*member);
    world.run_for(10s);
  }
  // Of the stored value.
  int version_of(const std::string& key) {
    return cluster.store().save().keys.at(key).back().value.value_or("?").front();
  }

  sim::World world{static_cast<uint64_t>(GetParam())};
  const sim::Plan plan;
  sim::Stage stage{world, plan};
  sim::Cluster& cluster = stage.cluster;
  const std::vector<sim::Member*> managers = cluster.members(sim::Role::kManager);
};
INSTANTIATE_TEST_SUITE_P(Seeds, ClusterLevel, testing::Range(1, 4));

TEST_P(ClusterLevel, OutlastsMetadataFromBeforeTheUpgrade) {
  sim::MemoryStore::Copy old = cluster.store().save();
  ASSERT_EQ(level(), cluster::kOldestLevel);
  remove_old_host();
  ASSERT_EQ(level(), cluster::kOwnLevel);
  host::go_back_to(stage, std::move(old));
  for (sim::Member* member : cluster.members()) member->process.kill();
  start(cluster.members());
  EXPECT_EQ(level(), cluster::kOwnLevel);
}

// The nodes have only their notes until the level rises.
TEST_P(ClusterLevel, MetadataThatLacksTheLastCommandIsNotServedThoughThereIsNoCopyYet) {
  pb::CreateDiskRequest request;
  request.set_name("last");
  request.set_size(kMiB);
  const auto restart_with = [&](sim::MemoryStore::Copy copy) {
    for (sim::Member* member : cluster.members()) member->process.kill();
    cluster.store().put_back(std::move(copy));
    start(cluster.members());
  };
  sim::MemoryStore::Copy old = cluster.store().save();
  world.run(stage.process, stage.admin.call(admin::kCreateDisk, request));
  sim::MemoryStore::Copy newest = cluster.store().save();

  restart_with(std::move(old));
  EXPECT_THAT(call(admin::kStatus, admin::health_request()).DebugString(),
              testing::HasSubstr("has gone back in time"));
  EXPECT_THROW(call(admin::kListDisks), Error);
  EXPECT_THROW(call(admin::kResumeDeletion), Error);
  restart_with(std::move(newest));
  EXPECT_EQ(call(admin::kListDisks).disks_size(), 1);
  EXPECT_EQ(level(), cluster::kOldestLevel);
}

TEST_P(ClusterLevel, IsKnownToAManagerThatStartsWhileAnotherIsAway) {
  remove_old_host();
  for (sim::Member* manager : managers) manager->process.kill();
  start({managers[0]});
  EXPECT_EQ(level(), cluster::kOwnLevel);
}

TEST_P(ClusterLevel, IsSaidToWaitForWhatHoldsItBack) {
  EXPECT_THAT(problems(), testing::HasSubstr("upgrade is not complete: it waits for host old"));
  for (sim::Member* manager : managers) manager->process.kill();
  start({managers[0]});
  remove_old_host();
  EXPECT_THAT(problems(), testing::ContainsRegex("not complete.*waits for manager manager1:1"));
  start({managers[1]});
  EXPECT_THAT(problems(), testing::Not(testing::HasSubstr("upgrade")));
}

TEST_P(ClusterLevel, KeepsOutManagersOfTheLastReleaseOnlyOnceItHasRisen) {
  EXPECT_EQ(version_of(meta::cluster_key().text), 7);
  remove_old_host();
  EXPECT_EQ(version_of(meta::cluster_key().text), 11);
}

class ClusterLevelOfThreeManagers : public ClusterLevel {
 protected:
  ClusterLevelOfThreeManagers() : ClusterLevel(3) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, ClusterLevelOfThreeManagers, testing::Values(1));

TEST_P(ClusterLevelOfThreeManagers, RisesWithoutOneThatIsLongGoneOnceMostRun) {
  for (sim::Member* manager : managers) manager->process.kill();
  start({managers[0]});
  remove_old_host();
  world.run_for(5min);
  EXPECT_LE(level(), cluster::kOldestLevel);
  cluster.start(*managers[1]);
  world.run_for(10s);
  EXPECT_EQ(level(), cluster::kOwnLevel);
}

}  // namespace
}  // namespace millpond::keys
