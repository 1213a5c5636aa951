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

}  // namespace
}  // namespace millpond::host
