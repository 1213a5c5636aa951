// A command that succeeds has taken effect, though etcd was lost and recovered while it ran.
#include "protocol/meta/keys.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class RecoveredCommands : public Site {
 protected:
  bool exists(const std::string& name) {
    return std::ranges::count(cluster.store().records(meta::disks()), name, &pb::Disk::name) > 0;
  }
  Task<> lose_etcd_after_creation_of(std::string name, Duration delay, bool& is_lost) {
    while (!exists(name)) co_await cluster.committed().wait();
    co_await stage.env.sleep(delay);
    cluster.store().wipe();
    is_lost = true;
  }
  Task<> drain_as_soon_as_it_is_served(pb::MemberRequest request) {
    rpc::Caller& peer = stage.network.peer(cluster.manager_addresses().front());
    while (!co_await attempt(peer.call(admin::kDrainNode, request, 5s))) {
      co_await stage.env.sleep(1ms);
    }
  }
  void drain_during_a_recovery(const pb::MemberRequest& drain) {
    for (sim::Member* member : cluster.members()) member->process.cut_power();
    cluster.store().wipe();
    for (sim::Member* member : cluster.members()) cluster.start(*member);
    world.run_for(5s);
    pb::RecoverRequest recovery;
    recovery.set_id(stage.env.random() | 1);
    std::optional<Result<pb::RecoverReply>> reply;
    Condition answered;
    TaskGroup tasks(stage.env);
    tasks.spawn(deliver(stage.admin.call(admin::kRecover, recovery), reply, answered));
    world.run(stage.process, drain_as_soon_as_it_is_served(drain), kPatience);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, RecoveredCommands, kSeeds);

// While no node answers, a commit does not wait for their copy.
TEST_P(RecoveredCommands, AreNotCalledDoneIfTheRecoveryLacksThem) {
  for (Duration delay = 1ms; delay < 40ms; delay *= 2) {
    const std::string name = fmt::format("after{}", delay / 1ms);
    pb::CreateDiskRequest request;
    request.set_name(name);
    request.set_size(kMiB);
    request.mutable_intent()->set_must_be_noted(true);
    std::optional<Result<pb::AdminDone>> reply;
    Condition answered;
    bool is_lost = false;
    TaskGroup tasks(stage.env);

    for (sim::Member* node : nodes()) node->process.kill();
    world.run_for(5s);
    tasks.spawn(deliver(stage.admin.call(admin::kCreateDisk, request), reply, answered));
    tasks.spawn(lose_etcd_after_creation_of(name, delay, is_lost));
    ASSERT_TRUE(eventually([&] { return is_lost; }));
    for (sim::Member* node : nodes()) cluster.start(*node);
    world.run_for(2s);
    recover();
    ASSERT_TRUE(eventually([&] { return reply.has_value(); }, 1min));
    EXPECT_TRUE(!reply->has_value() || exists(name)) << name;
    world.run_for(5s);
  }
}

// The copy is not made anew until the nodes have registered, and no commit waits for it meanwhile.
// The drain races them, so there are several rounds.
TEST_P(RecoveredCommands, ADrainThatIsGivenDuringARecoveryOutlastsTheNext) {
  bool has_lasted = true;
  for (int round = 0; round < 12 && has_lasted; ++round) {
    pb::MemberRequest drain;
    drain.set_name(spare->name());
    drain_during_a_recovery(drain);
    restart(*cluster.members(sim::Role::kManager)[0], [&] { cluster.store().wipe(); });
    world.run_for(5s);
    recover();
    has_lasted = std::ranges::any_of(cluster.store().records(meta::nodes()), &pb::Node::draining);
    drain.set_cancel(true);
    command(admin::kDrainNode, drain);
    world.run_for(5s);
  }
  EXPECT_TRUE(has_lasted);
}

TEST_P(RecoveredCommands, ARepeatedDrainWaitsForTheCopyOfItsFirstAttempt) {
  pb::MemberRequest drain;
  drain.set_name(spare->name());
  rpc::Caller& peer = stage.network.peer(cluster.manager_addresses().front());
  const auto is_done = [&] {
    return world.run(stage.process, attempt(peer.call(admin::kDrainNode, drain, 20s))).has_value();
  };
  delay_destage(30s);
  ASSERT_FALSE(is_done());
  ASSERT_TRUE(std::ranges::any_of(cluster.store().records(meta::nodes()), &pb::Node::draining));
  EXPECT_FALSE(is_done());
  delay_destage(1ms);
  EXPECT_TRUE(eventually(is_done, 5min));
}

}  // namespace
}  // namespace millpond::host
