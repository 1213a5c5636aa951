// An open bug. The test's last line states what should hold, and is expected to fail.
#include "protocol/meta/catalog.h"
#include "unit/known_bug.h"
#include "unit/manager/site.h"

namespace millpond::manager {
namespace {

using KnownNameFaults = Site;

TEST_F(KnownNameFaults, AMachineWithOnlyAHostKeepsItsNameWhileItIsAway) {
  start(1, 3, 1);
  ASSERT_EQ(records(meta::hosts()).at(0).address(), "h0:1");
  process("h0").kill();
  start_host("stranger", "h0");
  world.run_for(5s);
  expect_to_fail("the name is kept", records(meta::hosts()).at(0).address() == "h0:1");
}

}  // namespace
}  // namespace millpond::manager
