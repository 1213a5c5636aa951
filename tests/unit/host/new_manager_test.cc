// A manager that has just started or been paused knows little, and must not report that as fact.
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class NewManager : public Site {
 protected:
  void restart_manager(const std::function<void()>& meanwhile) {
    restart(*cluster.members(sim::Role::kManager)[0], meanwhile);
  }
  void cut_off_hosts() {
    for (size_t i = 0; i < 3; ++i) wires.cut(host(i), manager());
  }
  void expect_hosts_up_if_healed_after(Duration delay) {
    TaskGroup healing(stage.env);
    healing.spawn(after(delay, [this] { wires.heal_all(); }));
    const pb::ClusterStatus status = command(admin::kStatus, {});
    ASSERT_EQ(status.hosts_size(), 3);
    for (const pb::HostStatus& each : status.hosts()) EXPECT_TRUE(each.up()) << each.name();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, NewManager, kSeeds);

TEST_P(NewManager, ReportsNoRunningHostAsDownAfterAPause) {
  command(admin::kStatus, {});
  // The hosts' next heartbeats come after the question.
  cut_off_hosts();
  world.run_for(100ms);
  manager().pause();
  world.run_for(30s);
  manager().resume();
  expect_hosts_up_if_healed_after(300ms);
}

TEST_P(NewManager, ReportsNoRunningHostAsDownIfPausedWhileItAnswers) {
  // Without etcd, an answer takes 3 s.
  wires.cut(manager(), cluster.store_process());
  TaskGroup faults(stage.env);
  faults.spawn(after(2400ms, [this] { cut_off_hosts(); }));
  faults.spawn(after(2500ms, [this] { manager().pause(); }));
  faults.spawn(after(4s, [this] { manager().resume(); }));
  expect_hosts_up_if_healed_after(4300ms);
}

TEST_P(NewManager, WaitsForHostsThatAreSlowToReconnect) {
  restart_manager([this] { cut_off_hosts(); });
  expect_hosts_up_if_healed_after(1700ms);
}

TEST_P(NewManager, ListsTheHostsOnlyOnceItHasReadThem) {
  restart_manager([this] { wires.cut(manager(), cluster.store_process()); });
  expect_hosts_up_if_healed_after(5s);
}

TEST_P(NewManager, WithoutEtcdGivesItsHealthAndNoList) {
  restart_manager([this] { wires.cut(manager(), cluster.store_process()); });
  admin::Client impatient(stage.network, cluster.manager_addresses());
  const Result<pb::ClusterStatus> list =
      world.run(stage.process, attempt(impatient.call(admin::kStatus, {})), kPatience);
  ASSERT_FALSE(list);
  EXPECT_TRUE(std::string(list.error().what()).starts_with("etcd does not answer"));
  const pb::ClusterStatus status = command(admin::kStatus, admin::health_request());
  EXPECT_EQ(status.health(), "unavailable");
  EXPECT_FALSE(status.etcd_up());
}

TEST_P(NewManager, TakesNoDiskFromAnOwnerThatItHasYetToHear) {
  wires.cut(host(0), manager());
  world.run_for(100ms);
  manager().pause();
  world.run_for(5s);
  manager().resume();
  TaskGroup healing(stage.env);
  healing.spawn(after(1s, [this] { wires.heal_all(); }));
  pb::AttachRequest request;
  request.add_names("d");
  const pb::Outcome outcome = command(admin::kAttach, request).outcomes(0);
  EXPECT_EQ(outcome.error(), "");
  EXPECT_EQ(outcome.host(), host(0).name());
}

}  // namespace
}  // namespace millpond::host
