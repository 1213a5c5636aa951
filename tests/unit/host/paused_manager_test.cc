// A manager that has been paused has heard nobody, and must not take that for their silence.
#include "unit/host/site.h"

namespace millpond::host {
namespace {

using PausedManager = Site;
INSTANTIATE_TEST_SUITE_P(Seeds, PausedManager, kSeeds);

TEST_P(PausedManager, ReportsNoRunningHostAsDown) {
  command(admin::kStatus, {});
  // The hosts' next heartbeats come after the question.
  for (size_t i = 0; i < 3; ++i) wires.cut(host(i), manager());
  world.run_for(100ms);
  manager().pause();
  world.run_for(30s);
  manager().resume();
  TaskGroup healing(stage.env);
  healing.spawn(after(300ms, [this] { wires.heal_all(); }));
  const pb::ClusterStatus status = command(admin::kStatus, {});
  ASSERT_EQ(status.hosts_size(), 3);
  for (const pb::HostStatus& each : status.hosts()) EXPECT_TRUE(each.up()) << each.name();
}

}  // namespace
}  // namespace millpond::host
