// Copies that are damaged or cannot be read, while their partners are away, lost or rebuilding.
#include "node/pool/format.h"
#include "sim/cluster/stored_tables.h"
#include "unit/pool/rig.h"
#include "unit/probe_count.h"

namespace millpond::repair {
namespace {

using pool::Rig;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class BadCopies : public testing::Test, protected Rig {
 protected:
  void lose_for_good(Node& node) {
    node.process.kill();
    remove(node);
  }
  void hint(const Node& node, const Written& written) {
    pb::MendRequest request;
    request.set_node(node.id);
    request.set_group(written.address.group);
    *request.mutable_segment() = pool::name_of(written.address.segment);
    world.run(host, network.peer(node.process.name() + ":1").call(pool::kMend, request, 1s));
  }
  void expect_all_after_losing(Node& lost) {
    for (Node& node : nodes) restart(node);
    lose_for_good(lost);
    world.run_for(5s);
    for (const Written& written : committed) ASSERT_TRUE(read(written));
  }
};

TEST_F(BadCopies, ReadErrorsDoNotLetARottenCopyReplaceASoundOne) {
  start_cluster(2);
  const Written written = write(8);
  corrupt(nodes[0], written, 3);
  nodes[1].drive().read_error_rate = 1;
  hint(nodes[1], written);
  world.run_for(1s);
  nodes[1].drive().read_error_rate = 0;
  expect_all_after_losing(nodes[0]);
}

TEST_F(BadCopies, AReadWaitsForErrorsToPassOnTheLastCopy) {
  start_cluster(2);
  const Written written = write(8);
  lose_for_good(nodes[0]);
  nodes[1].drive().read_error_rate = 1;
  world.after(3s, [&] { nodes[1].drive().read_error_rate = 0; });
  world.run(host, read_and_compare(written, 0, 8, pool::Purpose::kGuest));
}

TEST_F(BadCopies, ReadErrorsInARebuildLeaveNoHoles) {
  for (const Duration errors : {2s, 50s}) {
    Rig rig;
    rig.start_cluster(3);
    const Written written = rig.write(8);
    const std::vector<Node*> pair = rig.holders(written);
    pair[1]->drive().read_error_rate = 1;
    pair[0]->process.kill();
    rig.remove(*pair[0]);
    rig.world.run_for(errors);
    EXPECT_FALSE(rig.assess().whole);
    pair[1]->drive().read_error_rate = 0;
    rig.wait_until_whole();
    rig.expect_all_copies();
  }
}

TEST_F(BadCopies, ANodeThatCannotReadTheLastGoodCopyDoesNotLeave) {
  start_cluster(3);
  const Written written = write(8);
  const std::vector<Node*> pair = holders(written);
  corrupt(*pair[0], written, 3);
  pair[1]->drive().read_error_rate = 1;
  drain(*pair[1]);
  world.run_for(1min);
  pair[1]->drive().read_error_rate = 0;
  wait_until([&] { return used_bytes(*pair[1]) == 0; });
  wait_until_whole();
  expect_all_copies();
}

TEST_F(BadCopies, DamageFoundWhileThePartnerIsAwayIsMendedWhenItIsBack) {
  for (const bool restarts : {false, true}) {
    Rig rig;
    rig.start_cluster(2);
    const Written written = rig.write(8);
    corrupt(rig.nodes[0], written, 3);
    rig.nodes[1].process.kill();
    rig.world.run_for(2s);
    rig.check();
    if (restarts) rig.restart(rig.nodes[0]);
    rig.world.run_for(2s);
    rig.start(rig.nodes[1]);
    rig.wait_until_whole();
    rig.expect_all_copies();
  }
}

TEST_F(BadCopies, TheyCountAsMissingUntilTheyAreMended) {
  start_cluster(2);
  const Written written = write(8);
  corrupt(nodes[0], written, 3);
  world.wires().cut_one_way(nodes[0].process, nodes[1].process);
  hint(nodes[0], written);
  world.run_for(1s);
  EXPECT_THAT(troubles(), Contains(HasSubstr("on node0 have bad blocks")));
  world.wires().heal_all();
  wait_until_whole();
  expect_all_copies();
}

TEST_F(BadCopies, CheckOutwaitsAPoolThatIsBehind) {
  start_cluster(2);
  write(8);
  nodes[0].options.pace.limit = 128 * kKiB;
  restart(nodes[0]);
  wait_until_whole();
  const auto write_slowly = [](Rig& rig) -> Task<> {
    co_await rig.try_write(pool::kMaxSegmentBlocks);
  };
  for (int i = 0; i < 2; ++i) host.spawn(write_slowly(*this));
  world.run_for(1s);
  EXPECT_THAT(check().problems, IsEmpty());
}

TEST_F(BadCopies, UnreadableSectorsInBothCostOnlyTheirOwnBlocks) {
  contents = pool::packed_content_of;
  start_cluster(2);
  write(64);
  for (uint64_t i = 0; i < 12; ++i) {
    sim::Drive& drive = nodes[i / 6].drive();
    drive.bad_blocks.insert(sim::tables_in(drive).at(0).offset / kBlockBytes + 1 + i + i / 6 * 2);
  }
  EXPECT_THAT(check().damaged, IsEmpty());
  expect_all_copies();
}

TEST_F(BadCopies, AFullPoolMendsThem) {
  for (int i = 0; i < 2; ++i) add_node(8 * kMiB);
  start_cluster(2);
  const Written large = write(pool::kMaxSegmentBlocks);
  write(256);
  for (uint32_t i = 0; i < 2; ++i) corrupt(nodes[i], large, 3 + i);
  EXPECT_THAT(check().problems, IsEmpty());
  wait_until_whole();
  expect_all_copies();
  expect_all_after_losing(nodes[1]);
}

TEST_F(BadCopies, CheckMendsTheIndex) {
  start_cluster(2);
  write_mebibytes(2);
  for (const uint64_t side : {0, 1}) {
    for (uint64_t at = 0; at < kBlockBytes; at += sizeof(poolstore::Entry)) {
      nodes[0].drive().flip_bit(poolstore::index_block(0, side) * kBlockBytes + at + 9);
    }
  }
  EXPECT_EQ(check().mended_segments, 1);
  EXPECT_EQ(check().mended_segments, 0);
  expect_all_after_losing(nodes[1]);
}

TEST_F(BadCopies, CheckMendsTheSuperblocks) {
  start_cluster(2);
  write(8);
  for (const uint64_t home : poolstore::kSuperblockHomes) {
    nodes[0].drive().flip_bit(home * kBlockBytes + 30);
    const CheckReport report = check();
    EXPECT_EQ(report.mended_segments, 1);
    EXPECT_THAT(report.problems, IsEmpty());
  }
  expect_all_after_losing(nodes[1]);
}

TEST_F(BadCopies, CheckFindsNothingInAnIndexThatIsBeingWritten) {
  start_cluster(2);
  const auto keep_writing = [](Rig& rig) -> Task<> {
    while (true) co_await rig.try_write(1);
  };
  TaskGroup writers(host.env());
  for (int i = 0; i < 4; ++i) writers.spawn(keep_writing(*this));
  for (int i = 0; i < 5; ++i) EXPECT_EQ(check().mended_segments, 0);
}

}  // namespace
}  // namespace millpond::repair
