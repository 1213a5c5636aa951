// What is still promised when a machine's clock or memory misleads it.
#include "protocol/cluster/methods.h"
#include "protocol/meta/keys.h"
#include "sim/cluster/tool.h"
#include "unit/host/site.h"
#include "unit/known_bug.h"

namespace millpond::host {
namespace {

class Assumptions : public Site {
 protected:
  explicit Assumptions(bool confirm_reads = true) : Site(256 * kMiB, 4 * kMiB, confirm_reads) {}

  Task<> take_it_soon(bool& is_taken) {
    co_await stage.env.sleep(900ms);
    host(0).pause();
    host(0).set_drift(-0.999);
    wires.isolate(host(0));
    co_await sim::name_for_tool(stage, "d", host(1).name(), sim::kOldProgram, /*force=*/true);
    is_taken = true;
    host(0).set_drift(0);
    host(0).resume();
  }

  // Meanwhile another host takes the disk, and writes.
  void stop_the_clock() {
    client->write(0, 1);
    ASSERT_EQ(client->read(0), 1);
    host(0).pause();
    host(0).set_drift(-0.999);
    wires.isolate(host(0));
    attach(1, /*force=*/true);
    open(1)->write(0, 2);
    host(0).set_drift(0);
    host(0).resume();
  }
  pb::Node record_of(const sim::Member& node) {
    const std::vector<pb::Node> all = cluster.store().records(meta::nodes());
    return *std::ranges::find(all, node.name(), &pb::Node::name);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Assumptions, kSeeds);

class UnconfirmedReads : public Assumptions {
 protected:
  UnconfirmedReads() : Assumptions(/*confirm_reads=*/false) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, UnconfirmedReads, kSeeds);

TEST_P(UnconfirmedReads, AHostWhoseClockStoodStillTakesNoWriteAndReadsForOneLeaseAtMost) {
  stop_the_clock();
  const Client::Ticket write = client->send_write(1, 3);
  world.run_for(1s);
  EXPECT_FALSE(client->succeeds(client->send_read(0), 5s));
  EXPECT_FALSE(client->has_succeeded(write));
}

TEST_P(Assumptions, AHostWhoseClockStoodStillAnswersNothing) {
  stop_the_clock();
  const Client::Ticket read = client->send_read(0);
  const Client::Ticket status = client->send_block_status(0);
  EXPECT_FALSE(client->succeeds(read, 100ms));
  wires.rejoin(host(0));
  EXPECT_FALSE(client->succeeds(read));
  EXPECT_FALSE(client->has_succeeded(status));
}

// It falls back on its memory after a second without a manager.
TEST_P(Assumptions, NorDoesItOpenTheDiskFromItsMemory) {
  wires.cut(host(0), manager());
  bool is_taken = false;
  TaskGroup meanwhile(stage.env);
  meanwhile.spawn(take_it_soon(is_taken));
  EXPECT_FALSE(try_reconnect(0));
  EXPECT_TRUE(is_taken);
}

// No fence can reach the two logs that are cut off with it.
TEST_P(Assumptions, NorShouldItReadByLogsThatWereGivenUpWhileTheyRan) {
  for (int i = 0; i < 2; ++i) cluster.add(sim::Role::kNode);
  world.run_for(10s);
  client->write(0, 1);
  ASSERT_EQ(client->read(0), 1);
  host(0).pause();
  host(0).set_drift(-0.9999);
  const std::array island{&host(0), &first->process, &second->process};
  for (sim::Member* other : cluster.members()) {
    if (std::ranges::count(island, &other->process) != 0) continue;
    for (sim::Process* process : island) wires.cut(*process, other->process);
  }
  world.run_for(10s);
  for (const sim::Member* node : {first, second}) {
    pb::MemberRequest removal;
    removal.set_name(node->name());
    removal.set_force(true);
    command(admin::kRemoveNode, removal);
  }
  ASSERT_TRUE(eventually([&] { return !record().loss().empty(); }, 1min));
  accept_loss();
  open(1)->write(0, 2);
  host(0).set_drift(0);
  host(0).resume();
  expect_to_fail("the old host answers no read", !client->succeeds(client->send_read(0), 100ms));
}

TEST_P(Assumptions, AConfirmedReadWaitsForNoTimerNorForASilentLog) {
  client->write(0, 1);
  first->process.pause();
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(client->succeeds(client->send_read(0), 5ms));
}

TEST_P(Assumptions, ConfirmingAReadCostsNoMoreOnAHostWithManyDisks) {
  const auto bytes_for_reads = [&] {
    uint64_t bytes = 0;
    first->process.on_received = [&](const Bytes& received) { bytes += received.size(); };
    for (int i = 0; i < 200; ++i) client->read(0);
    first->process.on_received = nullptr;
    return bytes;
  };
  const uint64_t alone = bytes_for_reads();
  for (int i = 0; i < 40; ++i) {
    create(fmt::format("other{}", i));
    open(0, fmt::format("other{}", i))->write(0, 1);
  }
  EXPECT_LT(bytes_for_reads(), 2 * alone);
}

// The node's lost future is played by a heartbeat with a number that it has yet to reach.
TEST_P(Assumptions, ANodeWhoseMemoryWentBackStartsAgain) {
  const pb::Node before = record_of(*first);
  pb::Pulse pulse;
  pulse.mutable_heartbeat()->mutable_log()->set_node(before.id());
  pulse.mutable_heartbeat()->mutable_log()->set_boot(before.boot());
  const auto is_same_boot_after = [&](uint64_t number) {
    pulse.set_number(number);
    world.run(stage.process,
              stage.network.peer(cluster.manager_addresses()[0]).call(cluster::kPulse, pulse, 1s));
    world.run_for(2s);
    return record_of(*first).boot() == before.boot();
  };
  first->damaged = true;
  EXPECT_TRUE(is_same_boot_after(1)) << "a heartbeat that was held up";
  EXPECT_FALSE(is_same_boot_after(1000));
  client->write(0, 1);
}

// NBD has no checksum, so the changed write is another valid one.
TEST_P(Assumptions, ABitThatFlipsBeforeAWriteHasArrivedSpoilsThatBitAlone) {
  std::string stored(kBlockBytes, 'x');
  const Bytes sent = Bytes::copy(stored);
  bool flipped = false;
  host(0).on_received = [&](Bytes bytes) {
    const size_t at = bytes.text().find(sent.text().substr(0, kSectorBytes));
    if (at != std::string::npos && !std::exchange(flipped, true)) bytes.mutable_data()[at] ^= 8;
  };
  client->write_bytes(0, Bytes::copy(sent));
  host(0).on_received = nullptr;
  stored[0] ^= 8;
  EXPECT_EQ(client->read_bytes(0).text(), stored);
  host(0).kill();
  EXPECT_EQ(open(1)->read_bytes(0).text(), stored);
}

}  // namespace
}  // namespace millpond::host
