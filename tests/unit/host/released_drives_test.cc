// A drive that has failed closes its files at the operator's word, so that it can be unmounted.
#include <gmock/gmock.h>

#include "sim/cluster/audit.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class ReleasedDrives : public Site {
 protected:
  int open_files() { return int{first->log().is_open()} + int{first->pool().is_open()}; }
  void set_away(bool is_away) {
    pb::MemberRequest request;
    request.set_name(first->name());
    request.set_seconds(3600);
    request.set_cancel(!is_away);
    command(admin::kExcuseNode, request);
    world.run_for(1s);
  }
  void fail_and_release() {
    sim::Drive& drive = GetParam() == 1 ? first->log() : first->pool();
    drive.write_error_rate = 1;
    world.run_for(1min);
    ASSERT_EQ(open_files(), 2);
    set_away(true);
    EXPECT_EQ(open_files(), 0);
    drive.write_error_rate = 0;
    world.run_for(2min);
    EXPECT_EQ(open_files(), 0);
    EXPECT_THAT(command(admin::kStatus, {}).DebugString(), testing::HasSubstr("drive has failed"));
  }
  void expect_service() {
    world.run_for(10s);
    ASSERT_EQ(open_files(), 2);
    world.run(stage.process, sim::await_health(stage));
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, ReleasedDrives, kSeeds);

TEST_P(ReleasedDrives, OneThatHasFailedIsClosedUntilItIsReplaced) {
  fail_and_release();
  cluster.replace_drive(*first, 0);
  expect_service();
}

TEST_P(ReleasedDrives, OrUntilItsTimeAwayEnds) {
  fail_and_release();
  set_away(false);
  expect_service();
}

TEST_P(ReleasedDrives, ASoundOneGoesOnServing) {
  set_away(true);
  world.run_for(1min);
  EXPECT_EQ(open_files(), 2);
}

}  // namespace
}  // namespace millpond::host
