// Cleaning makes room and never takes it, whichever nodes take no writes or are out of reach.
#include "protocol/packing/piece.h"
#include "protocol/pool/space.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class CleaningRoom : public Site {
 protected:
  static constexpr uint32_t kRun = 16;

  CleaningRoom() : Site(Pools{128 * kMiB}, 16 * kMiB) {
    create("big", 1 << 20);
    big = open(0, "big");
  }

  // Until the blocks take that much room.
  void fill(uint64_t bytes) {
    for (; filled * packing::kMostPieceBytes < bytes; filled += kRun) {
      ASSERT_TRUE(big->succeeds(big->send_write(filled, 1, kRun))) << filled;
    }
  }
  Client::Ticket send_overwrite() {
    return big->send_write(stage.env.random() % (filled / kRun) * kRun, 2, kRun);
  }
  void overwrite(uint64_t bytes) {
    for (uint64_t done = 0; done < bytes; done += kRun * kBlockBytes) {
      ASSERT_TRUE(big->succeeds(send_overwrite())) << done;
      world.run_for(10ms);
    }
  }
  // Of each 2 MiB, so that no segment is left dead.
  void trim(uint32_t bytes) {
    for (uint64_t at = 0; at < filled * kBlockBytes; at += 2 * kMiB) {
      ASSERT_TRUE(big->succeeds(big->send_trim(at, bytes)));
    }
  }
  void tell(rpc::Method<pb::MemberRequest, pb::AdminDone> method, const sim::Member& node) {
    pb::MemberRequest request;
    request.set_name(node.name());
    command(method, request);
  }
  pb::ClusterStatus status() { return command(admin::kStatus, {}); }
  uint64_t used_on(const sim::Member& node) {
    const pb::ClusterStatus now = status();
    return std::ranges::find(now.nodes(), node.name(), &pb::NodeStatus::name)->pool().used_bytes();
  }
  void expect_trims_free_the_pool() {
    trim(3 * kMiB / 2);
    world.run_for(1min);
    EXPECT_TRUE(big->succeeds(send_overwrite()));
    EXPECT_LT(used_on(*second), 64 * kMiB);
    EXPECT_EQ(status().degraded_bytes(), 0);
  }

  std::unique_ptr<Client> big;
  uint64_t filled = 0;
  const ProbeCount refused{"admission.no_space"};
};
INSTANTIATE_TEST_SUITE_P(Seeds, CleaningRoom, testing::Values(1));

TEST_P(CleaningRoom, TheCleanerDoesNotEmptyAnAbsentNodeIntoTheOthers) {
  fill(112 * kMiB);
  world.run_for(10s);
  trim(kMiB / 2);
  first->process.kill();
  const uint64_t before = used_on(*second) + used_on(*spare);
  world.run_for(40s);
  EXPECT_LT(used_on(*second) + used_on(*spare), before);
}

TEST_P(CleaningRoom, OverwritesWaitForAnAbsentNodeAndAreNeverRefused) {
  fill(112 * kMiB);
  overwrite(64 * kMiB);
  first->process.kill();
  Client::Ticket waiting = send_overwrite();
  while (big->succeeds(waiting, 10s)) waiting = send_overwrite();
  restart(*first);
  EXPECT_TRUE(big->succeeds(waiting));
  overwrite(16 * kMiB);
  EXPECT_EQ(refused(), 0);
}

TEST_P(CleaningRoom, APoolThatWasFullStillRefusesWhileANodeIsAbsent) {
  for (int refusals = 0; refusals < 3; filled += kRun) {
    refusals = big->succeeds(big->send_write(filled, 1, kRun)) ? 0 : refusals + 1;
    if (refusals > 0) world.run_for(10s);
  }
  std::ranges::max(nodes(), {}, [&](sim::Member* node) { return used_on(*node); })->process.kill();
  world.run_for(5s);
  const auto before = refused();
  // Two nodes keep smaller margins than three, so a little room may have appeared.
  const uint64_t most = filled + 2 * kMiB / kBlockBytes;
  while (big->succeeds(big->send_write(filled, 1, kRun), 5s)) ASSERT_LT(filled += kRun, most);
  EXPECT_EQ(refused(), before + 1);
}

TEST_P(CleaningRoom, TrimsFreeAPoolAfterADrainThatDoesNotFit) {
  fill(116 * kMiB);
  overwrite(48 * kMiB);
  tell(admin::kDrainNode, *first);
  world.run_for(1min);
  expect_trims_free_the_pool();
}

TEST_P(CleaningRoom, TrimsFreeAPoolAfterALossThatDoesNotFit) {
  fill(128 * kMiB);
  overwrite(48 * kMiB);
  first->process.kill();
  world.run_for(plan.repair_delay + 1min);
  expect_trims_free_the_pool();
}

TEST_P(CleaningRoom, ALossInTheMiddleOfARoundLeavesWhatDestageMayBorrow) {
  fill(144 * kMiB);
  world.run_for(20s);
  const ProbeCount cleaned("cleaner.by_owner");
  trim(288 * kKiB);
  ASSERT_TRUE(eventually([&] { return cleaned() > 0; }, 1min));
  first->process.kill();
  world.run_for(30s);
  const pb::ClusterStatus now = status();
  for (const pb::NodeStatus& node : now.nodes()) {
    EXPECT_LT(node.pool().used_bytes(),
              pool::overfill_limit(node.pool().capacity_bytes(), pool::Purpose::kDestage));
  }
}

TEST_P(CleaningRoom, ADrainEndsIfTheLiveDataFits) {
  fill(96 * kMiB);
  overwrite(48 * kMiB);
  tell(admin::kDrainNode, *first);
  world.run_for(2min);
  EXPECT_EQ(used_on(*first), 0);
}

TEST_P(CleaningRoom, AnOrderThatCannotReadItsVictimsHoldsUpNoOtherDisk) {
  fill(32 * kMiB);
  world.run_for(10s);
  create("other", 1 << 20);
  const std::unique_ptr<Client> other = open(1, "other");
  for (uint64_t at = 0; at < 4096; at += kRun) {
    ASSERT_TRUE(other->succeeds(other->send_write(at, 1, kRun)));
  }
  const ProbeCount cleaned("cleaner.by_owner");
  trim(kMiB / 2);
  ASSERT_TRUE(eventually([&] { return cleaned() > 0; }, 1min));
  wires.cut(host(0), first->process);
  wires.cut(host(0), second->process);
  world.run_for(3s);
  const uint64_t before = status().pool().used_bytes();
  ASSERT_TRUE(other->succeeds(other->send_trim(0, 16 * kMiB)));
  world.run_for(25s);
  EXPECT_LT(status().pool().used_bytes(), before - 24 * kMiB);
}

TEST_P(CleaningRoom, ADiskDestagesThoughItsHostCannotReadSomeVictims) {
  cluster.add(sim::Role::kNode);
  world.run_for(10s);
  fill(64 * kMiB);
  world.run_for(10s);
  wires.cut(host(0), first->process);
  wires.cut(host(0), second->process);
  trim(kMiB);
  const ProbeCount passed_over("cleaner.victim_out_of_reach");
  world.run_for(20s);
  // The layer rests after the first order that is stuck, and a pool that is busy has no cleaning.
  ASSERT_TRUE(eventually([&] { return passed_over() > 0; }, 1min));
  const Duration began = world.now();
  overwrite(48 * kMiB);
  EXPECT_LT(world.now() - began, 40s);
}

}  // namespace
}  // namespace millpond::host
