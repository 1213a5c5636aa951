// Segments that maps name and no node has, as after a restore of old metadata.
#include <gmock/gmock.h>

#include "protocol/meta/keys.h"
#include "storage/cleaner/inventory.h"
#include "storage/pool/peers.h"
#include "unit/host/going_back.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

using testing::HasSubstr;

// The disk is detached, and has so many scattered blocks that its map has pages in the pool.
class MissingSegments : public Site {
 protected:
  MissingSegments() {
    for (uint64_t block = 0; block < kDiskBlocks; block += 2) client->write(block, 1);
    client.reset();
    detach();
  }

  // Those of data, or also the small ones that hold the map. Of one layer, or of all.
  void erase(bool with_map, LayerId layer = 0) {
    cluster::Directory directory;
    pb::ClusterView view;
    for (const pb::Node& node : cluster.store().records(meta::nodes())) {
      *view.add_nodes()->mutable_node() = node;
    }
    directory.update(view);
    pool::Peers peers(stage.network, directory);
    for (const pb::Group& group : cluster.store().records(meta::groups())) {
      for (const NodeId node : group.nodes()) {
        auto found = world.run(stage.process, peers.inventory(node, group.id(), {}, 1000)).segments;
        std::erase_if(found, [&](const auto& each) {
          return (!with_map && each.blocks < 16) || (layer != 0 && each.id.layer != layer);
        });
        pb::EraseRequest request;
        request.set_node(node);
        request.set_segments(pool::encode_segments(found));
        world.run(stage.process,
                  peers.caller(node, pool::Lane::kSmall).call(pool::kErase, request, 1s));
      }
    }
    // They would go on serving the blocks from memory.
    for (sim::Member* node : nodes()) restart(*node);
    world.run_for(5s);
  }

  bool status_names_the_loss() {
    const pb::ClusterStatus status = command(admin::kStatus, {});
    return status.health() == "degraded" &&
           std::ranges::count(status.problems(), "disk d has lost data", &pb::Problem::what) == 1;
  }

  template <class Request>
  std::string run(rpc::Method<Request, pb::Outcomes> method, const std::string& name,
                  Request request = {}) {
    request.add_names(name);
    return command(method, request).outcomes(0).error();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, MissingSegments, kSeeds);

TEST_P(MissingSegments, ThoseOfDataCostOnlyTheirBlocks) {
  erase(/*with_map=*/false);
  client = open(1);
  ASSERT_TRUE(client->succeeds(client->send_trim(0, 512)));
  client->write(2, 2);
  snapshot("d@s");
  const auto exported = open(2, "d@s");
  EXPECT_EQ(exported->read(2), 2);
  EXPECT_FALSE(exported->succeeds(exported->send_read(0)));
  EXPECT_TRUE(exported->is_open());
  ASSERT_TRUE(client->succeeds(client->send_trim(512, kBlockBytes - 512)));
  client.reset();
  detach();
  EXPECT_EQ(open(2)->read(0), 0);
}

TEST_P(MissingSegments, HealthIsNotOkOnceACheckHasFoundThem) {
  erase(/*with_map=*/false);
  ASSERT_GT(unwrap(try_command(admin::kCheck, {})).faults_size(), 0);
  for (int look = 0; look < 3; ++look, world.run_for(20s)) EXPECT_TRUE(status_names_the_loss());
  EXPECT_EQ(run(admin::kRemoveDisks, "d"), "");
  world.run_for(10s);
  EXPECT_EQ(command(admin::kStatus, {}).health(), "ok");
}

TEST_P(MissingSegments, WhatACheckHasFoundOutlastsItsManager) {
  erase(/*with_map=*/false);
  ASSERT_GT(unwrap(try_command(admin::kCheck, {})).faults_size(), 0);
  ASSERT_TRUE(status_names_the_loss());
  restart(*cluster.members(sim::Role::kManager)[0]);
  for (int look = 0; look < 100; ++look, world.run_for(100ms)) {
    ASSERT_NE(command(admin::kStatus, {}).health(), "ok");
  }
  world.run_for(1min);
  EXPECT_TRUE(status_names_the_loss());
  EXPECT_EQ(run(admin::kRemoveDisks, "d"), "");
  world.run_for(10s);
  EXPECT_EQ(command(admin::kStatus, {}).health(), "ok");
  EXPECT_EQ(cluster.store().records(meta::Prefix<pb::Cluster>{"cluster"}).at(0).loss_finding(), 0);
}

TEST_P(MissingSegments, AfterARestoreTheyAreFoundWithNoCheckByEveryManager) {
  erase(/*with_map=*/false);
  sim::Member& keeper = *cluster.members(sim::Role::kManager)[0];
  go_back_to(stage, cluster.store().save());
  world.run_for(20s);
  EXPECT_TRUE(status_names_the_loss());
  command(admin::kResumeDeletion, {});
  restart(keeper);
  world.run_for(20s);
  EXPECT_TRUE(status_names_the_loss());
}

TEST_P(MissingSegments, AfterARestoreHealthIsNotOkBeforeTheMapsHaveBeenRead) {
  erase(/*with_map=*/false);
  sim::Member& keeper = *cluster.members(sim::Role::kManager)[0];
  go_back_to(stage, cluster.store().save());
  world.run_for(20s);
  command(admin::kResumeDeletion, {});
  world.run_for(20s);
  restart(keeper);
  for (int look = 0; look < 50; ++look, world.run_for(100ms)) {
    ASSERT_NE(command(admin::kStatus, {}).health(), "ok");
  }
  EXPECT_EQ(run(admin::kRemoveDisks, "d"), "");
  world.run_for(10s);
  EXPECT_EQ(command(admin::kStatus, {}).health(), "ok");
}

TEST_P(MissingSegments, ThoseOfAnImageDoNotTakeAClonesPatchesWithThem) {
  snapshot("d@gold");
  make_clone("d@gold", "c");
  erase(/*with_map=*/false);
  const Bytes written = Bytes::copy(std::vector<uint8_t>(kSectorBytes, 7));
  client = open(1, "c");
  client->write_bytes(0, written);
  snapshot("c@s");
  const auto exported = open(2, "c@s");
  EXPECT_TRUE(exported->read_bytes(0, kSectorBytes) == written);
  EXPECT_FALSE(exported->succeeds(exported->send_read(0)));
}

TEST_P(MissingSegments, ThoseOfPatchesDoNotUncoverTheImage) {
  snapshot("d@gold");
  make_clone("d@gold", "c");
  client = open(1, "c");
  for (uint64_t block = 0; block < 32; block += 2) {
    client->write_bytes(block * kBlockBytes, Bytes::copy(std::vector<uint8_t>(kSectorBytes, 7)));
  }
  const LayerId patched = record("c").layer();
  snapshot("c@s");
  world.run_for(1s);
  erase(/*with_map=*/false, patched);
  const auto exported = open(2, "c@s");
  EXPECT_FALSE(exported->succeeds(exported->send_read(0, kSectorBytes)));
  EXPECT_EQ(exported->read(32), 1);
}

TEST_P(MissingSegments, ThoseOfAMapGiveErrorsThatSaySo) {
  create("blank");
  snapshot("blank@s");
  erase(/*with_map=*/true);
  client = open(1);
  EXPECT_FALSE(client->succeeds(client->send_read(0), 2s));
  EXPECT_TRUE(client->is_open());
  client->write(0, 2);
  snapshot("d@s");
  make_clone("d@s", "clone");

  const auto names_cause = HasSubstr("cannot be destaged: data is missing");
  EXPECT_FALSE(try_open(0, "d@s"));
  EXPECT_THAT(refusal, names_cause);
  EXPECT_THAT(run(admin::kAttach, "clone"), names_cause);
  EXPECT_THAT(command(admin::kStatus, {}).problems(0).why(), HasSubstr("data is missing"));
  client.reset();
  EXPECT_THAT(run(admin::kDetach, "d"), names_cause);
  attach(2);

  EXPECT_EQ(run(admin::kRemoveDisks, "clone"), "");
  EXPECT_EQ(run(admin::kRemoveSnapshots, "d@s"), "");
  pb::ResetRequest reset;
  reset.set_snapshot("blank@s");
  reset.set_force(true);
  EXPECT_EQ(run(admin::kReset, "d", reset), "");
  EXPECT_EQ(open(0)->read(0), 0);
  EXPECT_EQ(command(admin::kStatus, {}).health(), "ok");
}

Bytes fresh_noise(sim::Random& random, uint64_t bytes) {
  Bytes noise = Bytes::allocate(bytes);
  std::generate_n(noise.mutable_data(), bytes, std::ref(random));
  return noise;
}

TEST_P(MissingSegments, ADiskThatHasLostItsMapTakesNoRoomByItsRetries) {
  erase(/*with_map=*/true);
  client = open(1);
  client->write_bytes(0, fresh_noise(stage.random, 128 * kKiB));
  snapshot("d@s");
  world.run_for(1min);
  EXPECT_LT(command(admin::kStatus, {}).pool().used_bytes(), kMiB);
}

TEST_P(MissingSegments, ADiskThatHasLostItsMapLeavesTheLogsToOthers) {
  constexpr uint64_t kWrite = 64 * kKiB;
  erase(/*with_map=*/true);
  create("other");
  client = open(1);
  for (uint64_t i = 0; client->succeeds(
           client->send_bytes(i % 16 * kWrite, fresh_noise(stage.random, kWrite)), 8s);) {
    ASSERT_LT(++i, 1000);
  }
  const std::unique_ptr<Client> other = open(2, "other");
  const Duration began = world.now();
  for (uint64_t i = 0; i < 128; ++i) {
    other->write_bytes(i % 64 * kWrite, fresh_noise(stage.random, kWrite));
    ASSERT_LT(world.now() - began, 20s);
  }
}

TEST_P(MissingSegments, ADiskThatHasLostItsMapAnswersEveryWrite) {
  erase(/*with_map=*/true);
  client = open(1);
  client->write(0, 2);
  world.run_for(5s);
  const Duration began = world.now();
  EXPECT_FALSE(client->succeeds(client->send_write(0, 3), 5min));
  EXPECT_LT(world.now() - began, 1min);
  EXPECT_EQ(client->read(0), 2);
}

TEST_P(MissingSegments, ADiskThatIsWrittenAgainOverALostMapIsWhole) {
  const LayerId lost = record().layer();
  snapshot("d@lost");
  erase(/*with_map=*/true, lost);
  client = open(1);
  client->write(0, 2);
  snapshot("d@between");
  for (const char* name : {"d@lost", "d@between"})
    ASSERT_EQ(run(admin::kRemoveSnapshots, name), "");
  for (uint64_t block = 0; block < kDiskBlocks; block += 64) {
    ASSERT_THAT(command(admin::kCheck, {}).faults(), testing::Contains("disk d has lost data"));
    ASSERT_TRUE(client->succeeds(client->send_write(block, 3, 64)));
    world.run_for(20s);
  }
  world.run_for(3min);
  EXPECT_THAT(command(admin::kCheck, {}).faults(), testing::IsEmpty());
  EXPECT_EQ(command(admin::kStatus, {}).health(), "ok");
  EXPECT_EQ(client->read(kDiskBlocks - 2), 3);
}

TEST_P(MissingSegments, ADiskTakesWritesThoughASnapshotWithALostMapWasRemovedFirst) {
  const LayerId lost = record().layer();
  snapshot("d@lost");
  erase(/*with_map=*/true, lost);
  ASSERT_EQ(run(admin::kRemoveSnapshots, "d@lost"), "");
  world.run_for(1min);
  client = open(1);
  for (uint64_t block = 0; block < kDiskBlocks; block += 64) {
    ASSERT_TRUE(client->succeeds(client->send_write(block, 3, 64)));
    world.run_for(20s);
  }
  world.run_for(3min);
  EXPECT_THAT(command(admin::kCheck, {}).faults(), testing::IsEmpty());
  EXPECT_EQ(client->read(kDiskBlocks - 2), 3);
}

TEST_P(MissingSegments, ADetachSaysThatAPageOfTheMapIsOutOfReach) {
  world.run_for(1min);
  client = open(1);
  for (int i = 0; i < 3; ++i) cluster.add(sim::Role::kNode);
  world.run_for(2s);
  for (const sim::Member* node : nodes()) wires.cut(host(1), node->process);
  client->write(2, 5);
  client.reset();
  pb::DetachRequest request;
  request.add_names("d");
  EXPECT_THAT(unwrap(try_command(admin::kDetach, request)).outcomes(0).error(),
              HasSubstr("a page of its map"));
}

TEST_P(MissingSegments, AreNotLostWhileAMemberOfTheirGroupHasNotAnswered) {
  pb::ClusterView view;
  std::set<NodeId> asked;
  for (const pb::Node& node : cluster.store().records(meta::nodes())) {
    *view.add_nodes()->mutable_node() = node;
    asked.insert(node.id());
  }
  const NodeId silent = asked.extract(asked.begin()).value();
  std::set<GroupId> heard_whole;
  for (const pb::Group& group : cluster.store().records(meta::groups())) {
    *view.add_groups()->mutable_group() = group;
    if (std::ranges::count(group.nodes(), silent) == 0) heard_whole.insert(group.id());
  }
  ASSERT_LT(heard_whole.size(), view.groups().size());
  cluster::Directory directory;
  directory.update(view);
  pool::Peers peers(stage.network, directory);
  const cleaner::Inventory inventory =
      world.run(stage.process, cleaner::take_inventory(peers, asked, {cleaner::LayerRange()}));
  EXPECT_EQ(inventory.answered, heard_whole);
}

}  // namespace
}  // namespace millpond::host
