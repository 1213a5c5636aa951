// Guests cannot take the room that the rebuild of a failure domain needs.
#include "unit/host/clone_pool.h"
#include "unit/known_bug.h"

namespace millpond::host {
namespace {

using testing::HasSubstr;
using testing::Not;

class FillablePool : public ClonePool {
 public:
  using ClonePool::ClonePool;

  // Whether it gets so far.
  bool fill(uint64_t bytes = kGiB / 2) {
    for (; filled * kPieceBytes < bytes; ++filled) {
      if (!writes_piece(*guest, filled)) return false;
    }
    return true;
  }
  sim::Member& member(sim::Role role) { return *stage.cluster.members(role).front(); }
  void restart_manager() {
    member(sim::Role::kManager).process.kill();
    stage.cluster.start(member(sim::Role::kManager));
    world.run_for(10s);
  }
  uint64_t percent_full() {
    const pb::Space pool = status().pool();
    return pool.used_bytes() * 100 / pool.capacity_bytes();
  }

  std::unique_ptr<Client> guest = open(0);
  uint64_t filled = 0;
};

class KeptRoom : public testing::TestWithParam<ClonePool::Shape>, protected FillablePool {
 protected:
  KeptRoom() : FillablePool(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Shapes, KeptRoom,
                         testing::ValuesIn(std::vector<ClonePool::Shape>{
                             {.nodes = 3, .hosts = 1, .pool_bytes = 64 * kMiB},
                             {.nodes = 8, .hosts = 1, .pool_bytes = 32 * kMiB},
                             {.nodes = 4, .hosts = 1, .pool_bytes = 32 * kMiB, .drives = 2},
                             {.nodes = 6, .hosts = 1, .pool_bytes = 32 * kMiB, .racks = 2}}));

TEST_P(KeptRoom, APoolThatGuestsHaveFilledShowsAsFullAndRebuildsALostMachine) {
  ASSERT_FALSE(fill());
  world.run_for(30s);
  EXPECT_GE(percent_full(), 70);
  kill_fullest_node();
  EXPECT_TRUE(becomes_whole()) << problems();
}

class KeptRoomOfRacks : public testing::Test, protected FillablePool {
 protected:
  KeptRoomOfRacks() : FillablePool({.nodes = 6, .hosts = 1, .pool_bytes = 48 * kMiB, .racks = 3}) {}

  void stop_a_rack() {
    for (const char* name : {"node0", "node3"}) world.process(name).cut_power();
    world.run_for(1min);
  }
};

TEST_F(KeptRoomOfRacks, APoolThatGuestsHaveFilledRebuildsALostRack) {
  ASSERT_FALSE(fill());
  world.run_for(30s);
  EXPECT_GE(percent_full(), 70);
  EXPECT_THAT(problems(), Not(HasSubstr("is not kept back")));
  stop_a_rack();
  EXPECT_TRUE(becomes_whole()) << problems();
}

TEST_F(KeptRoomOfRacks, APoolThatIsTooFullForThatStillKeepsAMachinesAndRefusesNoGuest) {
  plan.keeps_rebuild_room = false;
  restart_manager();
  ASSERT_TRUE(fill(52 * kMiB));
  world.run_for(30s);
  plan.keeps_rebuild_room = true;
  restart_manager();
  EXPECT_THAT(problems(), HasSubstr("is not kept back"));
  EXPECT_GT(status().kept_back_bytes(), 0);
  EXPECT_TRUE(fill(74 * kMiB));
  ASSERT_FALSE(fill());
  kill_fullest_node();
  EXPECT_TRUE(becomes_whole()) << problems();
}

class KeptRoomOfThree : public testing::Test, protected FillablePool {
 protected:
  KeptRoomOfThree() : FillablePool({.nodes = 3, .hosts = 1, .pool_bytes = 64 * kMiB}) {}

  // Those of the first few nodes can hold half of their pools, and have been measured.
  void shorten_file_systems(size_t count) {
    for (size_t i = 0; i < count; ++i)
      nodes[i]->pool().most_bytes = nodes[i]->pool().allocated_bytes() + 32 * kMiB;
    world.run_for(3s);
  }

  // As much, but so late that guests have the room for a rebuild.
  void shorten_filled_file_systems() {
    world.run_for(30s);
    for (sim::Member* node : nodes)
      node->pool().most_bytes = std::max(blank_bytes + 32 * kMiB, node->pool().allocated_bytes());
    world.run_for(3s);
  }
  // Guests then start to overwrite it.
  void take_snapshot_of(uint64_t bytes) {
    ASSERT_TRUE(fill(bytes));
    pb::SnapshotRequest request;
    request.set_snapshot(snapshot);
    command(admin::kCreateSnapshot, request);
    filled = 0;
  }
  void expect_removal_from_full_pool_frees(uint64_t bytes) {
    ASSERT_FALSE(fill());
    world.run_for(10s);
    const uint64_t used = status().pool().used_bytes();
    pb::RemoveRequest removal;
    removal.add_names(snapshot);
    admin::require_success(command(admin::kRemoveSnapshots, removal));
    world.run_for(1min);
    EXPECT_LT(status().pool().used_bytes(), used - bytes);
    EXPECT_TRUE(fill((filled + 2) * kPieceBytes));
  }

  const std::vector<sim::Member*> nodes = stage.cluster.members(sim::Role::kNode);
  const uint64_t blank_bytes = nodes[0]->pool().allocated_bytes();
  const std::string snapshot = "desk0@s";
};

TEST_F(KeptRoomOfThree, IsNotTakenWhileANodeIsAwayThoughTheManagerNeverKnewItsSize) {
  ASSERT_TRUE(fill(30 * kMiB));
  world.run_for(30s);
  member(sim::Role::kNode).process.kill();
  plan.repair_delay = 1h;
  restart_manager();
  ASSERT_FALSE(fill());
  plan.repair_delay = 5s;
  restart_manager();
  EXPECT_TRUE(becomes_whole()) << problems();
}

TEST_F(KeptRoomOfThree, GuestsGoOnOverwritingWhileANodeIsAway) {
  plan.repair_delay = 1h;
  restart_manager();
  ASSERT_TRUE(fill(32 * kMiB));
  world.run_for(30s);
  member(sim::Role::kNode).process.kill();
  sim::Random random(1);
  for (uint64_t i = 0; i < 2 * filled; ++i)
    ASSERT_TRUE(writes_piece(*guest, random() % filled)) << i;
}

TEST_F(KeptRoomOfThree, IsNotTakenFromAPoolThatIsFullerAlready) {
  plan.keeps_rebuild_room = false;
  restart_manager();
  ASSERT_TRUE(fill(56 * kMiB));
  plan.keeps_rebuild_room = true;
  restart_manager();
  ASSERT_TRUE(fill(60 * kMiB));
  EXPECT_THAT(problems(), HasSubstr("is not kept back"));

  for (uint64_t at = 0; at < 60 * kMiB; at += 4 * kMiB) {
    ASSERT_TRUE(guest->succeeds(guest->send_trim(at, 4 * kMiB)));
  }
  world.run_for(2min);
  ASSERT_TRUE(eventually([&] { return status().kept_back_bytes() > 0; }));
  EXPECT_THAT(problems(), Not(HasSubstr("is not kept back")));
  filled = 0;
  EXPECT_FALSE(fill(56 * kMiB));
}

TEST_F(KeptRoomOfThree, ANewNodeGivesGuestsRoom) {
  ASSERT_FALSE(fill(56 * kMiB));
  add_nodes(1, 64 * kMiB);
  world.run_for(5s);
  EXPECT_TRUE(fill(56 * kMiB));
}

TEST_F(KeptRoomOfThree, OneFileSystemThatRunsShortStopsNoGuest) {
  sim::Drive& pool = member(sim::Role::kNode).pool();
  pool.most_bytes = pool.allocated_bytes() + 24 * kMiB;
  world.run_for(10s);
  EXPECT_TRUE(fill(36 * kMiB));
  world.run_for(30s);
  EXPECT_THAT(problems(), HasSubstr("its copies could not all be rebuilt"));
}

TEST_F(KeptRoomOfThree, IsThereThoughTheFileSystemsCannotHoldThePools) {
  shorten_file_systems(3);
  ASSERT_FALSE(fill());
  world.run_for(30s);
  kill_fullest_node();
  EXPECT_TRUE(becomes_whole()) << problems();
}

TEST_F(KeptRoomOfThree, IsThereThoughTwoFileSystemsCannotHoldTheirPools) {
  shorten_file_systems(2);
  ASSERT_FALSE(fill());
  world.run_for(30s);
  nodes[2]->process.kill();
  EXPECT_TRUE(becomes_whole()) << problems();
}

TEST_F(KeptRoomOfThree, ShouldBeThereThoughOneFileSystemCannotHoldItsPool) {
  shorten_file_systems(1);
  ASSERT_FALSE(fill());
  world.run_for(30s);
  nodes[2]->process.kill();
  expect_to_fail("the lost machine is rebuilt", becomes_whole());
}

TEST_F(KeptRoomOfThree, ShouldBeThereThoughTheFileSystemsRunShortUnderAWellFilledPool) {
  ASSERT_TRUE(fill(26 * kMiB));
  shorten_filled_file_systems();
  ASSERT_FALSE(fill());
  world.run_for(30s);
  kill_fullest_node();
  expect_to_fail("the lost machine is rebuilt", becomes_whole());
}

TEST_F(KeptRoomOfThree, GuestsGetTheRoomThatTheFileSystemsRegain) {
  shorten_file_systems(3);
  ASSERT_FALSE(fill());
  for (sim::Member* node : nodes) node->pool().most_bytes = UINT64_MAX;
  world.run_for(10s);
  EXPECT_TRUE(fill(40 * kMiB));
}

TEST_F(KeptRoomOfThree, AndSoTheyDoWhileANodeIsAway) {
  plan.repair_delay = 1h;
  restart_manager();
  shorten_file_systems(3);
  ASSERT_FALSE(fill());
  nodes[2]->process.kill();
  world.run_for(10s);
  for (sim::Member* node : nodes) node->pool().most_bytes = UINT64_MAX;
  world.run_for(10s);
  EXPECT_TRUE(fill(40 * kMiB));
}

TEST_F(KeptRoomOfThree, ASnapshotIsFreedAtTheLimitOfShortFileSystems) {
  shorten_file_systems(3);
  take_snapshot_of(9 * kMiB);
  expect_removal_from_full_pool_frees(15 * kMiB);
}

TEST_F(KeptRoomOfThree, ASnapshotIsFreedAtTheEndOfFileSystemsThatRanShortTooLateForALimit) {
  take_snapshot_of(12 * kMiB);
  ASSERT_TRUE(fill(14 * kMiB));
  shorten_filled_file_systems();
  ASSERT_EQ(status().kept_back_bytes(), 0);
  expect_removal_from_full_pool_frees(20 * kMiB);
}

TEST(KeptRoomOfTwo, ASmallThirdNodeTakesNoneFromGuests) {
  FillablePool pool({.nodes = 2, .hosts = 1, .pool_bytes = 64 * kMiB});
  ASSERT_TRUE(pool.fill(30 * kMiB));
  EXPECT_EQ(pool.status().kept_back_bytes(), 0);
  pool.add_nodes(1, 32 * kMiB);
  pool.world.run_for(10s);
  EXPECT_TRUE(pool.fill(40 * kMiB));
}

TEST(KeptRoomOfTwo, ATinyThirdNodeDoesNotShrinkAnEmptyPool) {
  FillablePool pool({.nodes = 2, .hosts = 1, .pool_bytes = 256 * kMiB});
  pool.add_nodes(1, 32 * kMiB);
  pool.world.run_for(10s);
  EXPECT_TRUE(pool.fill(48 * kMiB));
  EXPECT_THAT(pool.problems(), HasSubstr("is not kept back"));
}

TEST(KeptRoomOfTwo, ATinyNodeDoesNotShrinkThePoolThoughItOnceHadOnlyOnePartner) {
  FillablePool pool({.nodes = 2, .hosts = 1, .pool_bytes = 256 * kMiB});
  pool.add_nodes(1, 32 * kMiB);
  pb::MemberRequest drain;
  drain.set_name(pool.member(sim::Role::kNode).name());
  for (const bool cancel : {false, true}) {
    pool.world.run_for(10s);
    drain.set_cancel(cancel);
    pool.world.run(pool.stage.process, pool.stage.admin.call(admin::kDrainNode, drain));
  }
  pool.world.run_for(10s);
  EXPECT_EQ(pool.status().kept_back_bytes(), 0);
  EXPECT_THAT(pool.problems(), HasSubstr("is not kept back"));
  EXPECT_TRUE(pool.fill(48 * kMiB));
}

}  // namespace
}  // namespace millpond::host
