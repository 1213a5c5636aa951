// Commands while two managers are killed in turn, and each step that must be durable is slow. A
// command gets nowhere unless an attempt does some lasting work within one manager's life.
#include <gtest/gtest.h>

#include "protocol/admin/methods.h"
#include "protocol/meta/keys.h"
#include "sim/cluster/audit.h"

namespace millpond::host {
namespace {

class ShortLivedManagers : public testing::TestWithParam<int> {
 protected:
  static constexpr Duration kPoolWrite = 100ms;

  static sim::Plan two_managers() {
    sim::Plan plan{};
    plan.copies = plan.managers = 2;
    plan.nodes = plan.hosts = 3;
    plan.log_bytes = 4 * kMiB;
    plan.pool_bytes = 256 * kMiB;
    plan.cache_bytes = kMiB;
    plan.host_bytes = 64 * kMiB;
    plan.repair_delay = 1min;
    return plan;
  }

  template <class Request, class Reply>
  Result<Reply> command(rpc::Method<Request, Reply> method, Request request) {
    return world.run(stage.process, attempt(admin.call(method, std::move(request))), 5min);
  }

  void SetUp() override {
    world.run(stage.process, sim::await_health(stage));
    pb::CreateDiskRequest create;
    create.set_name("golden");
    create.set_size(kMiB);
    ASSERT_TRUE(command(admin::kCreateDisk, create));
    pb::SnapshotRequest snapshot;
    snapshot.set_snapshot("golden@v1");
    ASSERT_TRUE(command(admin::kCreateSnapshot, snapshot));
    for (const sim::Member* node : stage.cluster.members(sim::Role::kNode)) {
      node->pool().write_latency = {kPoolWrite, kPoolWrite};
    }
  }

  // Fails the test unless it succeeds, for each of its names.
  template <class Request, class Reply>
  void succeed(rpc::Method<Request, Reply> method, Request request) {
    const Result<Reply> reply = command(method, std::move(request));
    ASSERT_TRUE(reply) << reply.error().what();
    if constexpr (std::is_same_v<Reply, pb::Outcomes>) {
      for (const pb::Outcome& outcome : reply->outcomes()) EXPECT_EQ(outcome.error(), "");
    }
  }

  // One is killed as soon as the other has been started.
  Task<> restart_in_turn(Duration life) {
    const std::vector<sim::Member*> managers = stage.cluster.members(sim::Role::kManager);
    for (size_t kills = 0;; ++kills) {
      sim::Member& manager = *managers[kills % 2];
      manager.process.kill();
      co_await world.sleep(life);
      stage.cluster.start(manager);
    }
  }

  sim::World world{static_cast<uint64_t>(GetParam())};
  const sim::Plan plan = two_managers();
  sim::Stage stage{world, plan};
  admin::Client admin{stage.network, stage.cluster.manager_addresses()};
};
INSTANTIATE_TEST_SUITE_P(Seeds, ShortLivedManagers, testing::Range(1, 4));

// A new manager needs two writes of the nodes' copy: for its start, and for the attempt's era.
TEST_P(ShortLivedManagers, MakeManyClonesInLivesOfUnderThreeWrites) {
  TaskGroup restarts(stage.env);
  restarts.spawn(restart_in_turn(kPoolWrite * 5 / 2));
  pb::CloneRequest clone;
  clone.set_snapshot("golden@v1");
  clone.set_name("lab");
  clone.set_count(300);
  const Result<pb::CloneReply> made = command(admin::kClone, clone);
  ASSERT_TRUE(made) << made.error().what();
  EXPECT_EQ(stage.cluster.store().records(meta::disks()).size(), 301);
}

// The commands of test_commands_take_effect_once_while_managers_are_killed, at a fixed pace.
TEST_P(ShortLivedManagers, CarryOutEachKindOfCommandOnce) {
  TaskGroup restarts(stage.env);
  restarts.spawn(restart_in_turn(kPoolWrite * 5 / 2));
  std::set<std::string> expected{"golden"};
  for (const std::string lab : {"a", "b"}) {
    pb::CloneRequest clone;
    clone.set_snapshot("golden@v1");
    clone.set_name(lab);
    clone.set_count(300);
    ASSERT_NO_FATAL_FAILURE(succeed(admin::kClone, clone));
    pb::AttachRequest attach;
    attach.add_names(lab + "-0001");
    ASSERT_NO_FATAL_FAILURE(succeed(admin::kAttach, attach));
    pb::SnapshotRequest snapshot;
    snapshot.set_snapshot(lab + "-0001@s");
    ASSERT_NO_FATAL_FAILURE(succeed(admin::kCreateSnapshot, snapshot));
    pb::RenameRequest rename;
    rename.set_name(lab + "-0002");
    rename.set_new_name(lab);
    ASSERT_NO_FATAL_FAILURE(succeed(admin::kRename, rename));
    pb::RemoveRequest removal;
    removal.add_names(lab + "-0003");
    ASSERT_NO_FATAL_FAILURE(succeed(admin::kRemoveDisks, removal));
    expected.insert({lab, lab + "-0001"});
    for (int n = 4; n <= 300; ++n) expected.insert(fmt::format("{}-{:04}", lab, n));
  }
  std::vector<std::string> names;
  for (const pb::Disk& disk : stage.cluster.store().records(meta::disks())) {
    if (!disk.removed()) names.push_back(disk.name());
  }
  std::ranges::sort(names);
  EXPECT_EQ(names, std::vector(expected.begin(), expected.end()));
}

}  // namespace
}  // namespace millpond::host
