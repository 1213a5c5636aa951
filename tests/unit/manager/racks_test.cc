// Health, where nodes share failure domains.
#include "unit/manager/site.h"

namespace millpond::manager {
namespace {

using Racks = Site;

TEST_F(Racks, WithOneLeftHealthSaysThatWritesAreWaiting) {
  domains = {{"n0", "a"}, {"n1", "a"}};
  start(1, 3, 1);
  process("n2").kill();
  world.run_for(3s);
  const pb::ClusterStatus status = ask(admin::kStatus);
  EXPECT_EQ(status.health(), "unavailable");
  EXPECT_EQ(status.problems(0).what(), "node n2 is down");
  EXPECT_EQ(status.problems(1).what(), "writes are waiting");
  EXPECT_EQ(status.problems(1).cause(), "node-down");
}

}  // namespace
}  // namespace millpond::manager
