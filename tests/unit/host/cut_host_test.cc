// A host that reaches no manager, or no pool, cannot destage, and shares its logs with hosts that
// can.
#include "protocol/meta/catalog.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

void cut_from_pools(sim::Cluster& cluster, sim::Wires& wires, sim::Process& host) {
  for (const pb::Node& node : cluster.store().records(meta::nodes())) {
    wires.block_new(host, node.pool_address());
  }
  wires.reset_connections(host);
}

class HostWithoutManager : public Site {
 protected:
  HostWithoutManager() : Site(256 * kMiB, 16 * kMiB) {
    create("busy", 1 << 16);
    busy = open(1, "busy");
    busy->write(0, 1);
  }

  // Sends the busy disk's next write if the last is done, and gives how much it has written.
  uint64_t keep_busy() {
    if (pending == 0 || busy->has_succeeded(pending)) {
      pending = busy->send_write(16 * writes++, 1, 16);
    }
    return (writes - 1) * 16 * kBlockBytes;
  }

  void expect_others_go_on() {
    Duration longest{};
    for (const Duration end = world.now() + 3min; world.now() < end; world.run_for(20ms)) {
      keep_busy();
      const Duration sent = world.now();
      ASSERT_TRUE(client->succeeds(client->send_write(0, 1)));
      longest = std::max(longest, world.now() - sent);
    }
    EXPECT_LT(longest, 1s);
    wires.heal_all();
    EXPECT_TRUE(busy->succeeds(pending));
  }

  std::unique_ptr<Client> busy;
  Client::Ticket pending = 0;
  uint64_t writes = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, HostWithoutManager, kSeeds);

TEST_P(HostWithoutManager, LeavesTheOthersTheirPartOfTheLogs) {
  wires.cut(host(1), manager());
  expect_others_go_on();
}

TEST_P(HostWithoutManager, LeavesThemLikewiseIfItIsThePoolsThatItCannotReach) {
  cut_from_pools(cluster, wires, host(1));
  busy = open(1, "busy");
  expect_others_go_on();
}

// What the pools have borrowed from the logs is the only room left, and is settled for the others.
TEST_P(HostWithoutManager, LeavesThemLikewiseAfterMuchWasDestaged) {
  for (int i = 0; i < 10; ++i) {
    while (keep_busy() < (i + 1) * (4 * kMiB)) world.run_for(10ms);
    snapshot(fmt::format("busy@s{}", i));
  }
  wires.cut(host(1), manager());
  for (const Duration end = world.now() + 1min; world.now() < end; world.run_for(10ms)) {
    keep_busy();
    ASSERT_TRUE(client->succeeds(client->send_write(0, 1), 10s));
  }
}

TEST_P(HostWithoutManager, MayFillThemIfNoHostReachesOne) {
  manager().kill();
  for (const Duration end = world.now() + 3min; world.now() < end; world.run_for(20ms)) keep_busy();
  EXPECT_GT(keep_busy(), 11 * kMiB);
}

class QuicklyFilledLogs : public Site {
 protected:
  static constexpr uint32_t kWriteBlocks = 16;

  QuicklyFilledLogs() {
    create("busy", blocks);
    busy = open(1, "busy");
    busy->write(0, 1);
  }

  void expect_only_the_busy_disk_stops() {
    uint64_t block = 0;
    while (block < blocks && busy->succeeds(busy->send_write(block, 1, kWriteBlocks))) {
      block += kWriteBlocks;
    }
    ASSERT_LT(block, blocks);
    bool goes_on = true;
    for (block = 0; goes_on && block < kDiskBlocks; block += kWriteBlocks) {
      goes_on = client->succeeds(client->send_write(block, 1, kWriteBlocks));
    }
    EXPECT_TRUE(goes_on);
    wires.heal_all();
    busy->write(0, 2);
  }

  const uint64_t blocks = 2 * plan.log_bytes / kBlockBytes;
  const ProbeCount held{"log.host_had_its_part"};
  std::unique_ptr<Client> busy;
};
INSTANTIATE_TEST_SUITE_P(Seeds, QuicklyFilledLogs, kSeeds);

TEST_P(QuicklyFilledLogs, AFastHostThatLosesTheManagersStopsNoOthersWrites) {
  wires.cut(host(1), manager());
  expect_only_the_busy_disk_stops();
}

TEST_P(QuicklyFilledLogs, TakeTrimsFromAHostThatHasHadItsPart) {
  create("idle");
  const auto idle = open(1, "idle");
  wires.cut(host(1), manager());
  while (busy->succeeds(busy->send_write(0, 1, kWriteBlocks), 1s)) {
  }
  ASSERT_GT(held(), 0);
  EXPECT_TRUE(idle->succeeds(idle->send_trim(0, kMiB), 1s));
}

TEST_P(QuicklyFilledLogs, AFastHostThatLosesThePoolsStopsNoOthersWrites) {
  cut_from_pools(cluster, wires, host(1));
  busy = open(1, "busy");
  expect_only_the_busy_disk_stops();
}

}  // namespace
}  // namespace millpond::host
