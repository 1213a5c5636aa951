// A guest writes another sector of a block whose patch is out of reach, for a while or for good.
#include <gmock/gmock.h>

#include "node/pool/format.h"
#include "protocol/meta/obstacle.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

// The clone "c" has a patch over each of its first blocks, still in the logs.
class AbsentPatches : public Site {
 protected:
  static constexpr uint64_t kPatched = 32;

  AbsentPatches() {
    EXPECT_TRUE(client->succeeds(client->send_write(0, 1, 64)));
    std::ranges::copy(ByteSpan(client->read_bytes(0)), std::back_inserter(model));
    snapshot("d@gold");
    make_clone("d@gold", "c");
    client.reset();
    detach();
    client = open(0, "c");
    for (uint64_t block = 1; block < kPatched; ++block) {
      client->write_bytes(block * kBlockBytes, Bytes::copy(model).slice(0, 2048));
    }
    write_sectors(0, 2, 7);
    EXPECT_TRUE(destages());
  }

  void write_sectors(uint64_t first_sector, uint64_t count, uint8_t value) {
    const auto bytes = std::span(model).subspan(first_sector * kSectorBytes, count * kSectorBytes);
    std::ranges::fill(bytes, value);
    client->write_bytes(first_sector * kSectorBytes, Bytes::copy(bytes));
  }
  bool destages(Duration limit = 2min) {
    snapshot(fmt::format("c@{}", ++snapshots));
    return has_destaged(limit);
  }
  bool has_destaged(Duration limit = 2min) {
    return eventually([&] { return record("c").cuts().empty(); }, limit);
  }
  void detach_clone() {
    client.reset();
    pb::DetachRequest request;
    request.add_names("c");
    admin::require_success(command(admin::kDetach, request));
  }
  // To a host that has nothing cached.
  void reopen() {
    world.run_for(5s);
    client = open(1, "c");
  }
  void expect_model() {
    ASSERT_TRUE(has_destaged());
    EXPECT_TRUE(open(2, fmt::format("c@{}", snapshots))->read_bytes(0) == Bytes::copy(model));
  }
  void expect_no_fault_in_the_last_snapshot() {
    expect_model();
    pb::RemoveRequest request;
    for (int i = 1; i < snapshots; ++i) request.add_names(fmt::format("c@{}", i));
    admin::require_success(command(admin::kRemoveSnapshots, request));
    EXPECT_THAT(command(admin::kCheck, {}).faults(), testing::IsEmpty());
  }
  // Starts every node with a blank drive in place of this one. Gives what the drives held.
  std::vector<sim::Drive::Image> unmount(sim::Drive& (sim::Member::*drive)(size_t) const) {
    std::vector<sim::Drive::Image> images;
    for (sim::Member* node : nodes()) node->process.kill();
    for (sim::Member* node : nodes()) {
      images.push_back((node->*drive)(0).save());
      (node->*drive)(0).wipe();
      cluster.start(*node);
    }
    return images;
  }
  // Every node that has the patches, while three new ones take over. A write then needs a patch.
  void remove_keepers() {
    detach_clone();
    world.run_for(1min);
    for (sim::Member* node : nodes()) node->process.kill();
    for (int i = 0; i < 3; ++i) cluster.add(sim::Role::kNode);
    world.run_for(5s);
    for (sim::Member* node : nodes()) {
      pb::MemberRequest request;
      request.set_name(node->name());
      request.set_force(true);
      command(admin::kRemoveNode, request);
    }
    reopen();
    write_sectors(4, 1, 9);
    EXPECT_FALSE(destages(1min));
    EXPECT_THAT(meta::obstacle_of(record("c")), testing::HasSubstr("accept-loss"));
  }
  void lose_first_patch() {
    detach_clone();
    world.run_for(1min);
    const Bytes patch = as_stored(0, Bytes::copy(std::string(1024, 7)), "c");
    int copies = 0;
    for (sim::Member* node : nodes()) {
      const size_t at = node->pool().peek(0, 16 * kMiB).text().find(patch.text());
      if (at != std::string::npos) node->pool().flip_bit(at);
      copies += at != std::string::npos ? 1 : 0;
      restart(*node);
    }
    ASSERT_GT(copies, 0);
    reopen();
  }

  std::vector<uint8_t> model;
  int snapshots = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, AbsentPatches, kSeeds);

TEST_P(AbsentPatches, AreKeptWhileTheLogsAreNotMounted) {
  detach_clone();
  const auto logs = unmount(&sim::Member::log);
  reopen();
  write_sectors(4, 1, 9);
  destages(1min);
  EXPECT_THAT(meta::obstacle_of(record("c")), testing::HasSubstr("may come back"));
  for (size_t i = 0; i < logs.size(); ++i) {
    restart(*nodes()[i], [&] { nodes()[i]->log().restore(logs[i]); });
    world.run_for(20s);
  }
  expect_model();
}

TEST_P(AbsentPatches, AndWholeBlocksGiveNoErrorWhileTheLogsAreNotMounted) {
  client->write(kPatched, 9);
  ASSERT_TRUE(destages());
  detach_clone();
  const auto logs = unmount(&sim::Member::log);
  reopen();
  const Client::Ticket read = client->send_read(kPatched);
  world.run_for(10s);
  for (size_t i = 0; i < logs.size(); ++i) {
    restart(*nodes()[i], [&] { nodes()[i]->log().restore(logs[i]); });
    world.run_for(20s);
  }
  EXPECT_TRUE(client->succeeds(read) || !client->is_open());
  EXPECT_EQ(open(1, "c")->read(kPatched), 9);
}

TEST_P(AbsentPatches, DoNotStopDestageOnceTheirBlockIsWrittenWhole) {
  detach_clone();
  unmount(&sim::Member::log);
  reopen();
  write_sectors(4, 1, 9);
  world.run_for(3min);
  write_sectors(0, 8, 3);
  ASSERT_TRUE(destages());
  expect_model();
}

TEST_P(AbsentPatches, AreKeptWhileThePoolsAreNotMounted) {
  detach_clone();
  reopen();
  world.run_for(1min);
  const auto pools = unmount(&sim::Member::pool);
  for (int i = 0; i < 2; ++i) cluster.add(sim::Role::kNode);
  world.run_for(10s);
  write_sectors(4, 1, 9);
  destages(1min);
  for (size_t i = 0; i < pools.size(); ++i) {
    restart(*nodes()[i], [&] { nodes()[i]->pool().restore(pools[i]); });
  }
  expect_model();
}

TEST_P(AbsentPatches, AreKeptWhileTheirNodesAreRemoved) {
  remove_keepers();
  for (sim::Member* node : nodes()) restart(*node);
  expect_model();
}

TEST_P(AbsentPatches, AreKeptThoughALateNodeFirstComesWithoutItsPool) {
  detach_clone();
  world.run_for(1min);
  const Bytes patch = as_stored(0, Bytes::copy(std::string(1024, 7)), "c");
  const size_t at = first->pool().peek(0, 16 * kMiB).text().find(patch.text());
  ASSERT_NE(at, std::string::npos);
  second->process.kill();
  restart(*first, [&] { first->pool().flip_bit(at); });
  world.run_for(2min);
  const sim::Drive::Image whole = second->pool().save();
  restart(*second, [&] { second->pool().wipe(); });
  reopen();
  write_sectors(4, 1, 9);
  destages(1min);
  restart(*second, [&] { second->pool().restore(whole); });
  expect_model();
}

TEST_P(AbsentPatches, OfRemovedNodesAreGivenUpOnAnOperatorsWord) {
  remove_keepers();
  pb::AcceptLossRequest request;
  request.set_name("c");
  command(admin::kAcceptLoss, request);
  ASSERT_TRUE(has_destaged());
  EXPECT_FALSE(client->succeeds(client->send_read(0)));
  write_sectors(0, 4, 8);
  write_sectors(5, 3, 6);
  ASSERT_TRUE(destages());
  expect_model();
}

TEST_P(AbsentPatches, AreKeptWhileTheLastPoolCannotReadItsIndex) {
  detach_clone();
  reopen();
  world.run_for(1min);
  for (int i = 0; i < 2; ++i) cluster.add(sim::Role::kNode);
  const ProbeCount failed("poolstore.failed");
  sim::Drive& pool = first->pool();
  first->damaged = true;
  const uint64_t reads = pool.counts().reads;
  restart(*first, [&] { pool.bad_byte = poolstore::index_block(0, 0) * kBlockBytes; });
  wipe(*second);
  // By then it is trying the first page again.
  world.run_until([&] { return pool.counts().reads > reads + 6; });
  pool.read_error_rate = 1;
  world.run_for(1s);
  pool.read_error_rate = 0;
  pool.bad_byte = UINT64_MAX;
  world.run_for(10s);
  ASSERT_EQ(failed(), 1);
  const Client::Ticket read = client->send_read(0);
  write_sectors(4, 1, 9);
  destages(1min);
  restart(*first);
  EXPECT_TRUE(client->succeeds(read));
  expect_model();
}

TEST_P(AbsentPatches, ThatAreLostLeaveNoFaultOnceEverySectorIsWritten) {
  lose_first_patch();
  write_sectors(0, 1, 9);
  ASSERT_TRUE(destages());
  ASSERT_FALSE(client->succeeds(client->send_read(0)));
  write_sectors(1, 3, 8);
  ASSERT_TRUE(destages());
  ASSERT_FALSE(client->succeeds(client->send_read(0)));
  write_sectors(4, 4, 6);
  ASSERT_TRUE(destages());
  expect_no_fault_in_the_last_snapshot();
}

TEST_P(AbsentPatches, ThatAreLostLeaveNoFaultBesideABlockThatIsBadInEveryCopy) {
  constexpr uint64_t kOther = 100;
  client->write(kOther, 3);
  const Bytes other = as_stored(kOther, client->read_bytes(kOther), "c");
  detach_clone();
  world.run_for(1min);
  for (sim::Member* node : nodes()) {
    const size_t at = node->pool().peek(0, 16 * kMiB).text().find(other.text());
    if (at != std::string::npos) node->pool().flip_bit(at);
  }
  lose_first_patch();
  write_sectors(0, 1, 9);
  ASSERT_TRUE(destages());
  write_sectors(1, 7, 8);
  client->write_bytes(kOther * kBlockBytes, Bytes::copy(model).slice(0, kSectorBytes));
  ASSERT_TRUE(destages());
  ASSERT_FALSE(client->succeeds(client->send_read(kOther)));
  client->write(kOther, 4);
  ASSERT_TRUE(destages());
  expect_no_fault_in_the_last_snapshot();
}

TEST_P(AbsentPatches, ThatAreLostDoNotKeepAStopFromSettling) {
  lose_first_patch();
  const ProbeCount scattered("poolstore.scattered");
  const ProbeCount settled("poolstore.settled");
  ASSERT_TRUE(client->succeeds(client->send_write(100, 2, 32)));
  write_sectors(0, 1, 9);
  ASSERT_TRUE(destages());
  ASSERT_EQ(scattered(), 2);
  ASSERT_EQ(settled(), 0);
  const auto prepare = [](node::Controls& controls) { return controls.prepare_to_stop(); };
  std::vector<Task<>> stops;
  for (sim::Member* node : nodes()) stops.push_back(node->controls.call(stage.env, prepare));
  world.run(stage.process, run_all(stage.env, std::move(stops)), 1min);
  EXPECT_EQ(settled(), 2);
}

TEST_P(AbsentPatches, ANewOneIsReadThoughTheBlockUnderItWaitsForItsLog) {
  ASSERT_TRUE(client->succeeds(client->send_write(0, 2, 64)));
  detach_clone();
  unmount(&sim::Member::log);
  reopen();
  write_sectors(0, 1, 9);
  ASSERT_TRUE(destages());
  const auto reader = open(2, fmt::format("c@{}", snapshots));
  EXPECT_EQ(reader->read_bytes(0, kSectorBytes).text(), std::string(kSectorBytes, 9));
}

}  // namespace
}  // namespace millpond::host
