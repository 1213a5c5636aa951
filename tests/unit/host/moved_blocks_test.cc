// Disks whose snapshots and images are cleaned under them.
#include "protocol/meta/keys.h"
#include "storage/cleaner/change_notifier.h"
#include "unit/host/site.h"
#include "unit/host/unlisting.h"
#include "unit/known_bug.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class MovedBlocks : public Site {
 protected:
  void clone_the_second_snapshot() {
    ASSERT_TRUE(client->succeeds(client->send_write(0, 1, 256)));
    snapshot("d@old");
    ASSERT_TRUE(client->succeeds(client->send_write(0, 2, 128)));
    snapshot("d@image");
    make_clone("d@image", "clone");
  }
  void move_what_the_image_shows() {
    const ProbeCount orders("cleaner.by_manager");
    pb::RemoveRequest removal;
    removal.add_names("d@old");
    admin::require_success(command(admin::kRemoveSnapshots, removal));
    world.run_for(40s);
    ASSERT_GE(orders(), 2U) << "a merge, and a move of what is left of the older segment";
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, MovedBlocks, kSeeds);

TEST_P(MovedBlocks, AreReadWhileNoManagerAnswers) {
  clone_the_second_snapshot();
  const std::unique_ptr<Client> guest = open(1, "clone");
  move_what_the_image_shows();
  manager().kill();
  EXPECT_EQ(guest->read(200), 1);
  EXPECT_EQ(guest->read(100), 2);
  EXPECT_EQ(client->read(201), 1);
}

TEST_P(MovedBlocks, AreReadFromASnapshotWhileNoManagerAnswers) {
  clone_the_second_snapshot();
  const std::unique_ptr<Client> reader = open(1, "d@image");
  move_what_the_image_shows();
  manager().kill();
  EXPECT_EQ(reader->read(200), 1);
}

TEST_P(MovedBlocks, StayForASnapshotsReaderThatNoManagerReaches) {
  clone_the_second_snapshot();
  const std::unique_ptr<Client> reader = open(1, "d@image");
  wires.cut(host(1), manager());
  const ProbeCount untold("cleaner.host_not_told");
  pb::RemoveRequest removal;
  removal.add_names("d@old");
  admin::require_success(command(admin::kRemoveSnapshots, removal));
  world.run_for(40s);
  ASSERT_GT(untold(), 0U);
  EXPECT_EQ(reader->read(200), 1);
}

TEST_P(MovedBlocks, DoNotStayForASnapshotsReaderOnADeadHost) {
  clone_the_second_snapshot();
  const std::unique_ptr<Client> reader = open(1, "d@image");
  host(1).kill();
  world.run_for(10s);
  move_what_the_image_shows();
}

TEST_P(MovedBlocks, AreReadWithoutAManagerByAHostThatMissedTheMove) {
  clone_the_second_snapshot();
  const std::unique_ptr<Client> guest = open(1, "clone");
  ASSERT_EQ(guest->read(0), 2);

  const ProbeCount orders("cleaner.by_manager");
  wires.cut(host(1), manager());
  pb::RemoveRequest removal;
  removal.add_names("d@old");
  admin::require_success(command(admin::kRemoveSnapshots, removal));
  world.run_for(2min);
  ASSERT_GT(orders(), 0);
  manager().kill();
  wires.heal_all();
  ASSERT_EQ(guest->read(100), 2) << "what has not moved is read";

  EXPECT_EQ(guest->read(200), 1);

  const ProbeCount later_orders("cleaner.by_manager");
  cluster.start(*cluster.members(sim::Role::kManager)[0]);
  EXPECT_TRUE(eventually([&] { return later_orders() > 0; }, 2min)) << "cleaning goes on";
}

TEST_P(MovedBlocks, ASilentHostHoldsUpOnlyOneRoundWhileRoomIsNeeded) {
  cleaner::Census census{.revision = 1};
  cleaner::Census::Layer& layer = census.layers[1];
  layer.record.set_id(1);
  layer.revision = 1;
  layer.owner = cluster.store().records(meta::hosts()).at(0).address();
  host(0).pause();
  cleaner::ChangeNotifier change_notifier(stage.network);
  change_notifier.note({1});
  change_notifier.set_room_needed(true);
  const auto time_a_round = [&] {
    const Duration began = world.now();
    world.run(stage.process,
              change_notifier.begin_round(census, {}, {}, [](LayerId) { return true; }));
    return world.now() - began;
  };
  ASSERT_GT(time_a_round(), 1s);
  EXPECT_LT(time_a_round(), 500ms);
}

// Each removal has the cleaner move block 200, while a destage that needs it is held up.
TEST_P(MovedBlocks, AreNotTakenForLostByADestageThatFindsThemMovedTwice) {
  ASSERT_TRUE(client->succeeds(client->send_write(0, 1, 256)));
  snapshot("d@a");
  ASSERT_TRUE(client->succeeds(client->send_write(0, 2, 64)));
  snapshot("d@b");
  ASSERT_TRUE(client->succeeds(client->send_write(64, 3, 96)));
  snapshot("d@c");
  world.run_for(2s);
  for (const size_t other : {1, 2}) host(other).kill();
  const auto remove = [&](const char* name) {
    pb::RemoveRequest removal;
    removal.add_names(name);
    admin::require_success(command(admin::kRemoveSnapshots, removal));
    world.run_for(2min);
  };
  const ProbeCount missed("pool.copy_missing");
  const ProbeCount moved_again("disk.base_moved_again");

  wires.cut(host(0), manager());
  hide_from_cleaner(cluster, host(0));
  remove("d@a");
  ASSERT_TRUE(client->succeeds(client->send_trim(200 * kBlockBytes + 512, 512)));
  ASSERT_TRUE(eventually([&] { return missed() > 0; }, 3min));
  world.run_for(1s);
  wires.heal_all();
  for (sim::Member* node : nodes()) wires.cut(host(0), node->process);
  world.run_for(10s);
  remove("d@b");
  wires.heal_all();
  world.run_for(30s);

  EXPECT_EQ(moved_again(), 1);
  client.reset();
  detach();
  EXPECT_EQ(*open(0)->read_bytes(200).data(), 1);
}

class MovedBlocksInASmallPool : public Site {
 protected:
  static constexpr uint64_t kMiBs = 24;

  // The image's garbage is spared for the clone's host, which no manager reaches.
  MovedBlocksInASmallPool() : Site(Pools{64 * kMiB}) {
    create("gold", kMiBs * 256);
    client = open(0, "gold");
    for (uint64_t i = 0; i < kMiBs; ++i)
      EXPECT_TRUE(client->succeeds(client->send_write(i * 256, 1, 256)));
    snapshot("gold@old");
    for (uint64_t i = 0; i < kMiBs; ++i)
      EXPECT_TRUE(client->succeeds(client->send_write(i * 256, 2, 192)));
    snapshot("gold@image");
    make_clone("gold@image", "clone");
    guest = open(1, "clone");
    wires.cut(host(1), manager());
    pb::RemoveRequest removal;
    removal.add_names("gold@old");
    admin::require_success(command(admin::kRemoveSnapshots, removal));
    world.run_for(2min);
  }
  void write_past_the_room(Duration pause) {
    const uint64_t room = command(admin::kStatus, {}).writable_bytes() / kMiB;
    create("more", 256 * kMiB / kBlockBytes);
    client = open(0, "more");
    for (uint64_t i = 0; i < room + 8; ++i) {
      ASSERT_TRUE(client->succeeds(client->send_write(i * 256, 3, 256), 1min))
          << i << " of " << room;
      world.run_for(pause);
    }
  }

  std::unique_ptr<Client> guest;
};
INSTANTIATE_TEST_SUITE_P(Seeds, MovedBlocksInASmallPool, kSeeds);

TEST_P(MovedBlocksInASmallPool, GiveUpTheirRoomBeforeAQuickWriterIsRefused) {
  write_past_the_room(0s);
}

TEST_P(MovedBlocksInASmallPool, GiveUpTheirRoomThoughAHostHasMissedTheMove) {
  write_past_the_room(200ms);
  manager().kill();
  wires.heal_all();
  bool is_answered = true;
  for (uint64_t i = 0; i < kMiBs && is_answered; ++i)
    is_answered = guest->succeeds(guest->send_read(i * 256 + 200));
  expect_to_fail("the host's reads need no manager", is_answered);
  cluster.start(*cluster.members(sim::Role::kManager)[0]);
  EXPECT_EQ(guest->read(200), 1);
}

}  // namespace
}  // namespace millpond::host
