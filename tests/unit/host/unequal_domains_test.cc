// A failure domain takes one copy at most, so a small one limits what the large ones can hold.
#include "protocol/images/images.h"
#include "unit/host/clone_pool.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

using testing::HasSubstr;

// Each node is a domain of its own, and the last is small.
class LopsidedPool : public ClonePool {
 public:
  explicit LopsidedPool(uint64_t image_bytes = 0)
      : ClonePool({.nodes = 2, .hosts = 1, .pool_bytes = 256 * kMiB, .image_bytes = image_bytes}) {
    add_nodes(1, 32 * kMiB);
    world.run_for(1min);
  }

  // Gives the refusal.
  std::string take_out(const std::string& name) {
    pb::MemberRequest request;
    request.set_name(name);
    request.set_seconds(600);
    const auto done =
        world.run(stage.process, attempt(stage.admin.call(admin::kExcuseNode, request)));
    return done ? "" : done.error().what();
  }
  std::string advice_on(std::string_view what) {
    const pb::ClusterStatus now = status();
    const auto found = std::ranges::find(now.problems(), what, &pb::Problem::what);
    return found == now.problems().end() ? now.DebugString() : found->action();
  }
};

TEST(UnequalDomains, StatusCountsNoRoomThatNoCopyCanUse) {
  LopsidedPool pool;
  EXPECT_THAT(pool.problems(), testing::Not(HasSubstr("cannot be used")));
  pb::MemberRequest drain;
  drain.set_name("node1");
  pool.command(admin::kDrainNode, drain);
  pool.world.run_for(30s);
  const pb::ClusterStatus empty = pool.status();
  EXPECT_EQ(empty.pool().capacity_bytes(), 2 * empty.nodes(2).pool().capacity_bytes());
  EXPECT_THAT(pool.problems(), HasSubstr("MiB in failure domain node0 cannot be used"));

  const auto guest = pool.open(0);
  for (uint64_t piece = 0; writes_piece(*guest, piece);) ++piece;
  pool.world.run_for(30s);
  const pb::ClusterStatus full = pool.status();
  EXPECT_GT(full.pool().used_bytes(), full.pool().capacity_bytes() * 2 / 3);
  EXPECT_THAT(full.DebugString(), HasSubstr("guests, or add drives to failure domain node2"));
}

TEST(UnequalDomains, AnImageIsNotWrittenAgainForAThirdCopyThatCannotFit) {
  LopsidedPool pool(40 * kMiB);
  const ProbeCount moves("cleaner.image_moved_in");
  pb::NameImageRequest release;
  release.set_snapshot("gold@v1");
  pool.command(images::kName, release);
  pool.world.run_for(2min);
  EXPECT_EQ(moves(), 0);
}

TEST(UnequalDomains, APlannedStopIsToldWithNoAdviceToRemoveAndNoCopiesOfNoSize) {
  LopsidedPool pool;
  ASSERT_EQ(pool.take_out("node0"), "");
  pool.world.process("node0").kill();
  pool.world.run_for(10s);
  EXPECT_EQ(pool.advice_on("node node0 is down"), "start it before then");
  EXPECT_EQ(pool.status().health(), "degraded");
  EXPECT_THAT(pool.problems(), HasSubstr("groups with no known data in node0 are out of reach"));
}

}  // namespace
}  // namespace millpond::host
