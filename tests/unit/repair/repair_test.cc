#include "manager/repair/resync.h"
#include "protocol/pool/space.h"
#include "storage/pool/writer.h"
#include "unit/pool/rig.h"
#include "unit/probe_count.h"

namespace millpond::repair {
namespace {

using pool::Rig;
using testing::Contains;
using testing::HasSubstr;

Task<NodeId> inherited(NodeId id) { co_return id; }

class RepairTest : public testing::Test, protected Rig {
 protected:
  uint64_t written_to(const Node& node) { return reports.at(node.id).device_written_bytes(); }
  uint32_t groups_on(const Node& node) {
    return holdings_of(node.id, directory.view(), reports).groups;
  }
  void return_with(Node& node, sim::Drive::Image image) {
    node.process.kill();
    node.drive().restore(std::move(image));
    start(node);
  }
  void expect_reads() {
    for (const Written& written : committed) ASSERT_TRUE(read(written));
  }
};

TEST_F(RepairTest, GroupsSpanFailureDomainsAndThenStayAsTheyAre) {
  for (const char* domain : {"a", "a", "a", "b", "b", "c"}) add_node(16 * kMiB, domain);
  start_cluster(6);
  for (const pb::GroupView& view : directory.view().groups()) {
    EXPECT_NE(directory.node(view.group().nodes(0))->node().domain(),
              directory.node(view.group().nodes(1))->node().domain());
  }
  for (const Node& node : nodes) EXPECT_GE(groups_on(node), 16);
  const Revision revision = store.revision();
  world.run_for(1min);
  EXPECT_EQ(store.revision(), revision);
}

TEST_F(RepairTest, SaysWhyThereAreNoGroups) {
  add_node(16 * kMiB, "a");
  add_node(16 * kMiB, "a");
  start_manager();
  world.run_for(2s);
  EXPECT_THAT(troubles(), Contains(HasSubstr("different failure domains")));
}

TEST_F(RepairTest, AllNodesRebuildALostOneAfterTheDelay) {
  start_cluster(5);
  write_mebibytes(30);
  world.run_for(1s);
  const uint64_t lost = used_bytes(nodes[0]);
  std::vector<uint64_t> before;
  before.reserve(nodes.size());
  for (const Node& node : nodes) before.push_back(written_to(node));
  nodes[0].process.kill();
  world.run_for(repair_delay);
  EXPECT_EQ(assess().degraded_bytes, lost);
  EXPECT_EQ(written_to(nodes[1]), before[1]);
  wait_until_whole();
  for (size_t i = 1; i < nodes.size(); ++i) EXPECT_GT(written_to(nodes[i]), before[i]);
  expect_all_copies();

  start(nodes[0]);
  const ProbeCount dropped("poolstore.group_dropped");
  world.run_for(3s);
  EXPECT_GT(dropped(), 0);
  EXPECT_EQ(used_bytes(nodes[0]), 0);
}

TEST_F(RepairTest, ARebuildGoesRoundALinkThatIsCut) {
  start_cluster(4);
  write_mebibytes(20);
  world.wires().cut(nodes[1].process, nodes[2].process);
  nodes[0].process.kill();
  wait_until_whole();
  expect_all_copies();
}

TEST_F(RepairTest, WhatDoesNotFitASmallerPoolIsRebuiltElsewhere) {
  start_cluster(4);
  write_mebibytes(40);
  // As if its pool were new, and its log were not.
  nodes[0].process.kill();
  nodes[0].drive().wipe();
  nodes[0].options.size_if_new = 12 * kMiB;
  nodes[0].options.id_if_new = [id = nodes[0].id] { return inherited(id); };
  start(nodes[0]);
  wait_until_whole();
  expect_all_copies();
}

TEST_F(RepairTest, ANodeThatWasAwayCopiesNothing) {
  start_cluster(3);
  write_mebibytes(10);
  nodes[0].process.kill();
  write_mebibytes(2);

  const ProbeCount copied("poolstore.segment_copied");
  start(nodes[0]);
  wait_until_whole();
  EXPECT_EQ(copied(), 0);
  expect_all_copies();
}

TEST_F(RepairTest, AnOldDiskCopiesWhatItLacks) {
  start_cluster(3);
  write_mebibytes(5);
  const sim::Drive::Image old = nodes[0].drive().save();
  committed.clear();
  write_mebibytes(5);
  const auto missed = std::ranges::count_if(
      committed, [&](const Written& written) { return holders(written)[0] == &nodes[0]; });
  const ProbeCount copied("poolstore.segment_copied");
  return_with(nodes[0], old);
  wait_until_whole();
  EXPECT_EQ(copied(), missed);
  expect_all_copies();
}

TEST_F(RepairTest, ASegmentFromBeforeARestartCannotBeCommittedAfterTheComparison) {
  start_cluster(2);
  const sim::Drive::Image old = nodes[0].drive().save();
  write_mebibytes(1);
  // The catching up is slow, so the late segment arrives between the inventory and its record.
  nodes[0].options.pace.limit = 200 * kKiB;
  pool::SegmentId next{.layer = 2, .term = 1};
  pool::Writer writer(client, next, pool::Purpose::kDestage);
  const Written late{world.run(host, writer.write(pool::blocks_of(1, 1024)))};
  return_with(nodes[0], old);
  world.run_for(2s);
  ASSERT_FALSE(assess().whole);
  EXPECT_FALSE(world.run(host, commit(writer))) << describe(late.address.segment);
}

TEST_F(RepairTest, AnOldDiskDoesNotReplaceAPartnerThatIsDown) {
  start_cluster(3);
  const sim::Drive::Image old = nodes[0].drive().save();
  write_mebibytes(5);
  nodes[1].process.kill();
  return_with(nodes[0], old);
  world.run_for(3 * repair_delay);
  EXPECT_THAT(troubles(), Contains(HasSubstr("node0 may be old")));
  start(nodes[1]);
  wait_until_whole();
  expect_all_copies();
}

TEST_F(RepairTest, AnOldDiskIsNotVerifiedByAnOutdatedPlan) {
  start_cluster(2);
  const sim::Drive::Image old = nodes[0].drive().save();
  const GroupId group = write(8).address.group;
  world.process("manager").kill();
  nodes[1].process.kill();
  return_with(nodes[0], old);
  world.run_for(5s);
  pool::Peers peers(network, directory);
  const Revision before = store.revision();
  EXPECT_FALSE(world.run(host, attempt(resync(peers, {host.env(), store}, group))));
  EXPECT_EQ(store.revision(), before);
}

TEST_F(RepairTest, ACopyIsVoidIfItsSourceRestartsMeanwhile) {
  start_cluster(2);
  const sim::Drive::Image old = nodes[0].drive().save();
  const GroupId group = write(8).address.group;
  nodes[1].process.kill();
  Node& joining = add_node();
  world.run_for(1s);
  world.wires().isolate(joining.process);
  wait_until([&] { return directory.group(group)->group().closed(); });
  world.process("manager").kill();
  world.wires().rejoin(joining.process);
  world.run_for(5s);
  // The source loses the segment after the records have been read, and before it is asked.
  store.latency = {50ms, 50ms};
  world.after(90ms, [&] { return_with(nodes[0], old); });
  pool::Peers peers(network, directory);
  const Result<> result = world.run(host, attempt(resync(peers, {host.env(), store}, group)));
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().what(), HasSubstr("node0 has restarted"));
}

TEST_F(RepairTest, ADamagedCopyDoesNotReplaceAPartnerThatIsDown) {
  start_cluster(3);
  const Written written = write(8);
  Node& absent = *holders(written)[1];
  corrupt(*holders(written)[0], written, 3);
  absent.process.kill();
  world.run_for(3 * repair_delay);
  EXPECT_FALSE(assess().whole);
  start(absent);
  wait_until_whole();
  EXPECT_TRUE(read(written));
}

TEST_F(RepairTest, WhatIsLeftOfADamagedSegmentIsCopiedOnceItsPartnerIsRemoved) {
  start_cluster(3);
  const Written written = write(8);
  Node& absent = *holders(written)[1];
  corrupt(*holders(written)[0], written, 3);
  absent.process.kill();
  remove(absent);
  wait_until_whole();
  world.run(host, read_and_compare(written, 4, 4, pool::Purpose::kGuest));
  const CheckReport report = check();
  EXPECT_THAT(report.damaged, testing::ElementsAre(written.address.segment));
  EXPECT_THAT(report.problems, testing::IsEmpty());
}

TEST_F(RepairTest, AWipedNodeIsRebuiltAtOnce) {
  repair_delay = 1h;
  start_cluster(2);
  write_mebibytes(5);
  return_with(nodes[0], {});
  wait_until_whole();
  expect_all_copies();
}

TEST_F(RepairTest, AFailedPoolIsRebuiltAtOnce) {
  repair_delay = 1h;
  start_cluster(3);
  write_mebibytes(5);
  nodes[0].drive().write_error_rate = 0.5;
  while (reports[nodes[0].id].failure().empty()) write(1);
  wait_until([&] { return groups_on(nodes[0]) == 0; });
  expect_all_copies();
}

TEST_F(RepairTest, StaysDegradedAndServingWithoutRoom) {
  start_cluster(3);
  write_mebibytes(40);
  world.run_for(1s);
  EXPECT_THAT(assess().shortfalls, testing::IsEmpty());
  write_mebibytes(34);
  world.run_for(1s);
  EXPECT_TRUE(assess().shortfalls.contains(nodes[0].id));
  nodes[0].process.kill();
  world.run_for(3 * repair_delay);
  EXPECT_THAT(troubles(), Contains(HasSubstr("no other node has room")));
  EXPECT_TRUE(assess().available);
  expect_reads();
  const Revision revision = store.revision();
  world.run_for(30s);
  EXPECT_EQ(store.revision(), revision);
  add_node(128 * kMiB);
  wait_until_whole();
  expect_all_copies();
}

TEST_F(RepairTest, UnequalNodesCanBeNearlyFilledAndOutliveALoss) {
  for (const uint64_t mebibytes : {32, 32, 64, 96}) add_node(mebibytes * kMiB);
  start_cluster(4);
  write_mebibytes(82);
  nodes[1].process.kill();
  world.run_for(3 * repair_delay);
  expect_reads();
}

TEST_F(RepairTest, ALargeNodeGetsItsShareWhileWritesQueue) {
  for (const uint64_t mebibytes : {96, 96, 96, 192}) add_node(mebibytes * kMiB);
  start_cluster(4);
  std::vector<Task<std::optional<Written>>> writes;
  while (writes.size() < 40) writes.push_back(try_write(pool::kMaxSegmentBlocks));
  world.run(host, gather(host.env(), std::move(writes), 8));
  world.run_for(1s);  // for the next report, and far too short for rebalancing
  // Its share of the 320 MiB is 128, and an equal one would be 80.
  EXPECT_GT(used_bytes(nodes[3]), 122 * kMiB);
}

TEST_F(RepairTest, AnAddedNodeGetsItsShare) {
  start_cluster(3);
  write_mebibytes(48);
  add_node();
  world.run_for(1min);
  for (const Node& node : nodes) EXPECT_NEAR(used_bytes(node), 24 * kMiB, 5 * kMiB);
  const Revision revision = store.revision();
  world.run_for(1min);
  EXPECT_EQ(store.revision(), revision);
  expect_all_copies();
}

TEST_F(RepairTest, RoomThatWritersCannotUseIsSharedOutAtOnce) {
  start_cluster(3);
  write_mebibytes(78);
  add_node();
  // Until groups move to it, the new node has no partner with room.
  wait_until([this] { return pool::destage_room(directory.view()) > 16 * kMiB; }, 3s);
  wait_until_whole();
  expect_all_copies();
}

TEST_F(RepairTest, DrainingKeepsEveryCopy) {
  start_cluster(4);
  write_mebibytes(20);
  drain(nodes[0]);
  wait_until([&] {
    EXPECT_EQ(assess().degraded_bytes, 0);
    write(4);
    return groups_on(nodes[0]) == 0;
  });
  wait_until([&] { return used_bytes(nodes[0]) == 0; });
  nodes[0].process.kill();
  remove(nodes[0]);
  expect_all_copies();
  EXPECT_TRUE(assess().whole);
}

TEST_F(RepairTest, AMoveWithinAFailureDomainLeavesEveryCopyWhole) {
  for (const char* domain : {"a", "a", "b"}) add_node(64 * kMiB, domain);
  start_cluster(3);
  write_mebibytes(20);
  nodes[1].options.pace.limit = 2 * kMiB;
  drain(nodes[0]);
  uint64_t degraded = 0;
  wait_until([&] {
    degraded = std::max(degraded, assess().degraded_bytes);
    return groups_on(nodes[0]) == 0;
  });
  EXPECT_EQ(degraded, 0);
}

TEST_F(RepairTest, SaysWhyANodeCannotBeDrained) {
  start_cluster(2);
  drain(nodes[0]);
  world.run_for(1s);
  EXPECT_THAT(holdings_of(nodes[0].id, directory.view(), reports).obstacle, HasSubstr("add one"));
  write(4);
}

TEST_F(RepairTest, APartnerThatIsDownIsNoReasonToLetANodeGo) {
  start_cluster(2);
  write(4);
  const auto sole = [&] { return holdings_of(nodes[0].id, directory.view(), reports).sole_groups; };
  EXPECT_EQ(sole(), 0U);
  nodes[1].process.kill();
  world.run_for(3s);
  EXPECT_GT(sole(), 0U);
}

TEST_F(RepairTest, ANewManagerResumesACopy) {
  start_cluster(2);
  write_mebibytes(20);
  nodes[0].options.pace.limit = 2 * kMiB;
  const uint64_t before = written_to(nodes[0]);
  return_with(nodes[0], {});
  world.run_for(5s);
  world.process("manager").kill();
  EXPECT_THAT(assess().degraded_bytes,
              testing::AllOf(testing::Gt(5 * kMiB), testing::Lt(15 * kMiB)));
  start_manager();
  wait_until_whole();
  EXPECT_LT(written_to(nodes[0]) - before, 22 * kMiB);
  expect_all_copies();
}

TEST_F(RepairTest, TheScrubMendsWhatNobodyReads) {
  const ProbeCount reached("poolstore.scrub_found_damage");
  start_cluster(2);
  const Written written = write(100);
  nodes[0].options.scrub_period = 20s;
  restart(nodes[0]);
  corrupt(nodes[0], written, 70);
  const ProbeCount mended("poolstore.segment_mended");
  world.run_for(30s);
  EXPECT_EQ(mended(), 1);
  expect_all_copies();
  EXPECT_GT(reached(), 0);
}

TEST_F(RepairTest, CheckReadsAndMendsEveryCopy) {
  start_cluster(3);
  write_mebibytes(4);
  for (size_t i = 0; i < 3; ++i) corrupt(*holders(committed[i])[i % 2], committed[i], 9);
  const CheckReport report = check();
  EXPECT_EQ(report.checked_bytes, 8 * kMiB);
  EXPECT_EQ(report.mended_segments, 3);
  EXPECT_THAT(report.problems, testing::IsEmpty());
  EXPECT_THAT(report.damaged, testing::IsEmpty());
  expect_all_copies();
  nodes[0].process.kill();
  world.run_for(2s);
  EXPECT_THAT(check().problems, Contains(HasSubstr("node0")));
}

TEST_F(RepairTest, CheckFindsTheGoodCopyOnAPartnerThatComesBackMeanwhile) {
  start_cluster(2);
  write_mebibytes(8);
  for (const Written& written : committed) corrupt(nodes[0], written, 9);
  nodes[1].process.pause();
  world.run_for(2s);
  // The first group is checked without the partner, and takes until it is back.
  nodes[0].drive().read_latency = {200ms, 200ms};
  TaskGroup waking(host.env());
  waking.spawn([](Env& env, sim::Process& partner) -> Task<> {
    co_await env.sleep(100ms);
    partner.resume();
  }(host.env(), nodes[1].process));
  EXPECT_THAT(check().damaged, testing::IsEmpty());
}

TEST_F(RepairTest, CheckNeedsNoRoomForAPartnersGarbage) {
  add_node(16 * kMiB);
  add_node(64 * kMiB);
  start_cluster(2);
  // Only the large node has this segment, as after a write that failed half way.
  const pool::Address garbage = write(256).address;
  committed.clear();
  const pool::StoredSegment copy{garbage.segment, garbage.group};
  pb::EraseRequest erase;
  erase.set_node(nodes[0].id);
  erase.set_segments(pool::encode_segments({&copy, 1}));
  world.run(host, network.peer("node0:1").call(pool::kErase, erase, 1s));
  while (world.run(host, attempt(try_write(64)))) {
  }
  world.run_for(1s);
  ASSERT_GT(used_bytes(nodes[1]), used_bytes(nodes[0]));
  corrupt(nodes[0], committed[0], 9);
  const CheckReport report = check();
  EXPECT_THAT(report.problems, testing::IsEmpty());
  EXPECT_EQ(report.mended_segments, 1);
  expect_all_copies();
  // The maps decide whether it matters, and the node is then asked again.
  Lack lack = report.uncopied.at(garbage.segment);
  const auto fault = [&] {
    return world.run(host, fault_of(network, directory, garbage.segment, lack));
  };
  EXPECT_THAT(fault(), HasSubstr("no copy on node0"));
  lack.nodes = {{nodes[1].id, "one at which it has arrived"}};
  EXPECT_EQ(fault(), "");

  // Until it has been compared, a node that has restarted may lack what matters.
  restart(nodes[0]);
  world.run_for(3s);
  EXPECT_THAT(check().problems, Contains(HasSubstr("no room")));
}

TEST(Repair, ThreeCopiesSurviveTheLossOfTwo) {
  Rig rig(3);
  rig.start_cluster(5);
  rig.write_mebibytes(10);
  rig.nodes[0].process.kill();
  rig.nodes[1].process.kill();
  for (const Rig::Written& written : rig.committed) ASSERT_TRUE(rig.read(written));
  rig.wait_until_whole();
  rig.expect_all_copies();
}

}  // namespace
}  // namespace millpond::repair
