// When a tail that has lost a copy gets it back.
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class LostCopies : public Site {
 protected:
  explicit LostCopies(uint64_t log_bytes = 64 * kMiB) : Site(256 * kMiB, log_bytes) {}

  void write_mebibytes(uint64_t count) {
    constexpr uint32_t kBlocks = 16;
    for (uint64_t block = 0; block < count * kMiB / kBlockBytes; block += kBlocks) {
      ASSERT_TRUE(client->succeeds(client->send_write(block, 1, kBlocks)));
    }
  }
  // As a guest's read of any pool would find it.
  void set_queue(Duration delay) {
    for (const sim::Member* node : nodes()) node->pool().read_latency = {delay, delay};
  }
  bool is_restored_within(Duration limit) {
    return eventually([&] { return record().destaged() > 0; }, limit);
  }
  // Ends once the tail has begun to get it back.
  void lose_a_copy_on_links_of(uint64_t speed) {
    const ProbeCount paused("pool.trickle_paused");
    const uint64_t before = carried();
    for (const sim::Member* node : nodes()) node->process.downlink.speed = speed;
    first->process.kill();
    while (paused() == 0 && carried() < before + kMiB / 2 && record().destaged() == 0)
      world.run_for(1ms);
  }
  uint64_t carried() {
    uint64_t bytes = 0;
    for (const sim::Member* node : nodes()) bytes += node->process.downlink.carried();
    return bytes;
  }
  // Each host has then timed the pools with no queue.
  void kill_host_beside_a_queue() {
    for (const size_t index : {1, 2}) {
      const std::string name = fmt::format("on{}", index);
      create(name);
      others.push_back(open(index, name));
      for (int i = 0; i < 20; ++i) others.back()->write(0, 1);
    }
    set_queue(20ms);
    host(0).kill();
    ASSERT_TRUE(eventually([&] { return record().owner() != host(0).name(); }));
  }

  std::vector<std::unique_ptr<Client>> others;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LostCopies, kSeeds);

TEST_P(LostCopies, ReturnAtOnceIfNothingQueuesThoughTheDiskIsBusy) {
  write_mebibytes(1);
  ASSERT_EQ(record().destaged(), 0);
  restart(*first);
  for (int i = 0; i < 30 && record().destaged() == 0; ++i) {
    client->write(0, 2);
    world.run_for(100ms);
  }
  EXPECT_GT(record().destaged(), 0);
}

TEST_P(LostCopies, YieldWhileRequestsQueueAndNoLonger) {
  write_mebibytes(1);
  set_queue(20ms);
  restart(*first);
  EXPECT_FALSE(is_restored_within(15s));
  EXPECT_FALSE(command(admin::kStatus, {}).problems().empty());
  set_queue(100us);
  EXPECT_TRUE(is_restored_within(1s));
}

TEST_P(LostCopies, ReturnInTheRoomThatGuestsLeaveOnALink) {
  create("other");
  const std::unique_ptr<Client> other = open(1, "other");
  other->write(0, 1);
  write_mebibytes(1);
  lose_a_copy_on_links_of(2 * kMiB);
  ASSERT_EQ(record().destaged(), 0);
  for (int writes = 0; record().destaged() == 0 && writes < 500; ++writes) {
    ASSERT_TRUE(other->succeeds(other->send_write(0, 2), 50ms)) << writes;
    world.run_for(20ms);
  }
  EXPECT_GT(record().destaged(), 0);
}

TEST_P(LostCopies, StopTricklingForASnapshot) {
  write_mebibytes(1);
  lose_a_copy_on_links_of(2 * kMiB);
  set_queue(20ms);
  ASSERT_FALSE(is_restored_within(3s));
  snapshot(record().name() + "@now");
  EXPECT_TRUE(is_restored_within(2s));
}

TEST_P(LostCopies, ReturnWithinTheRepairDelayWhateverQueuesThoughTheClientHasGone) {
  const ProbeCount recopied("disk.record_recopied");
  write_mebibytes(1);
  set_queue(20ms);
  first->process.kill();
  client.reset();
  EXPECT_TRUE(is_restored_within(plan.repair_delay - 2s));
  EXPECT_EQ(recopied(), 0);
}

TEST_P(LostCopies, OfATakenTailYieldTooThoughItLooksIdle) {
  write_mebibytes(1);
  ASSERT_TRUE(client->succeeds(client->send_trim(kMiB, 3 * kMiB)));
  ASSERT_EQ(record().destaged(), 0);
  kill_host_beside_a_queue();
  EXPECT_FALSE(is_restored_within(15s));
  EXPECT_TRUE(is_restored_within(plan.repair_delay - 17s));
}

TEST_P(LostCopies, OfATakenTailAreNamedOnlyToTheLogsThatHaveThem) {
  const ProbeCount lacking("pool.references_lacking");
  write_mebibytes(1);
  first->process.kill();
  host(0).kill();
  EXPECT_TRUE(is_restored_within(5s));
  EXPECT_EQ(lacking(), 0);
}

class LostCopiesInSmallLogs : public LostCopies {
 protected:
  LostCopiesInSmallLogs() : LostCopies(8 * kMiB) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, LostCopiesInSmallLogs, kSeeds);

TEST_P(LostCopiesInSmallLogs, OfATakenTailYieldOnlyUntilItsLogsFill) {
  write_mebibytes(1);
  kill_host_beside_a_queue();
  ASSERT_FALSE(is_restored_within(5s));
  // The logs ask this host to destage, and it cannot.
  const size_t third = record().owner() == host(1).name() ? 2 : 1;
  wires.cut(host(third), manager());
  for (uint64_t block = 0; block < kDiskBlocks; block += 16)
    others[third - 1]->send_write(block, 1, 16);
  EXPECT_TRUE(is_restored_within(5s));
}

}  // namespace
}  // namespace millpond::host
