// Logs that can hold more than the pool has room for.
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class KnownRoomFaults : public Site {
 protected:
  static constexpr uint32_t kStep = 64;

  KnownRoomFaults() : Site(Pools{32 * kMiB}, 64 * kMiB) {
    create("big", 1 << 20);
    big = open(0, "big");
  }

  // Whether it gets so far.
  bool fill(uint64_t bytes = kGiB) {
    for (; filled * kBlockBytes < bytes; filled += kStep) {
      if (!big->succeeds(big->send_write(filled, 1, kStep))) return false;
    }
    return true;
  }

  std::unique_ptr<Client> big;
  uint64_t filled = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownRoomFaults, testing::Values(1));

TEST_P(KnownRoomFaults, WritesGoOnWithoutAManagerWhileLogsAndPoolsHaveRoom) {
  manager().kill();
  const bool written = fill(20 * kMiB);
  EXPECT_GT(filled * kBlockBytes, 8 * kMiB);
  EXPECT_TRUE(written);
}

TEST_P(KnownRoomFaults, HostsThatTakeTheRoomInTurnWithoutAManagerTakeNoMoreThanThereIs) {
  std::vector<std::unique_ptr<Client>> disks;
  for (const size_t index : {1, 2}) {
    create(fmt::format("e{}", index), 1 << 20);
    disks.push_back(open(index, fmt::format("e{}", index)));
  }
  const uint64_t room = command(admin::kStatus, {}).writable_bytes();
  manager().kill();
  EXPECT_FALSE(fill());
  for (auto& disk : disks) {
    big.swap(disk);
    EXPECT_FALSE(fill());
  }
  EXPECT_GT(filled * kBlockBytes, room * 9 / 10);
  EXPECT_LE(filled * kBlockBytes, room);
  cluster.start(*cluster.members(sim::Role::kManager)[0]);
  world.run_for(3min);
  EXPECT_EQ(command(admin::kStatus, {}).log().used_bytes(), 0);
}

class OwingLogs : public KnownRoomFaults {
 protected:
  // Another file takes all but the pools' spare space. In minutes they give back what they took for
  // settling.
  void fill_file_systems_after(Duration rest) {
    EXPECT_TRUE(fill(8 * kMiB));
    world.run_for(rest);
    for (sim::Member* node : nodes()) node->pool().full = true;
  }
  // The logs take these while no manager answers, and the room is gone again before one does.
  void write_more_than_fits() {
    manager().kill();
    for (sim::Member* node : nodes()) node->pool().full = false;
    ASSERT_TRUE(fill(20 * kMiB));
    for (sim::Member* node : nodes()) node->pool().full = true;
    cluster.start(*cluster.members(sim::Role::kManager)[0]);
    world.run_for(1min);
    ASSERT_GT(command(admin::kStatus, {}).log().used_bytes(), kMiB) << "no write is stuck";
  }
  void remove_snapshot(const std::string& path) {
    pb::RemoveRequest removal;
    removal.add_names(path);
    admin::require_success(command(admin::kRemoveSnapshots, removal));
  }
  void expect_a_trim_spares(const std::string& name) {
    ASSERT_TRUE(big->succeeds(big->send_trim(0, 8 * kMiB)));
    world.run_for(1min);
    ASSERT_EQ(record("big").cuts_size(), 1);
    for (sim::Member* node : nodes()) node->pool().full = false;
    world.run_for(30s);
    EXPECT_EQ(open(1, name)->read(0), 1);
  }
  bool a_trim_frees_room() {
    const auto used = [&] { return command(admin::kStatus, {}).pool().used_bytes(); };
    const uint64_t before = used();
    EXPECT_TRUE(big->succeeds(big->send_trim(0, 8 * kMiB)));
    world.run_for(2min);
    return used() + 4 * kMiB < before;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, OwingLogs, testing::Values(1));

TEST_P(OwingLogs, ATrimFreesRoomIfNoWriteIsBeforeIt) {
  fill_file_systems_after(10s);
  EXPECT_TRUE(a_trim_frees_room());
}

TEST_P(OwingLogs, AndOnceThePoolsHaveGivenSpaceBack) {
  fill_file_systems_after(3min);
  EXPECT_TRUE(a_trim_frees_room());
}

TEST_P(OwingLogs, ATrimFreesRoomThoughTheWritesBeforeItDoNotFit) {
  fill_file_systems_after(3min);
  write_more_than_fits();
  ASSERT_GT(command(admin::kStatus, {}).log().used_bytes(), kMiB);
  EXPECT_TRUE(a_trim_frees_room());
}

TEST_P(OwingLogs, AcceptingALossSaysThatTrimsWentAhead) {
  fill_file_systems_after(3min);
  write_more_than_fits();
  const ProbeCount went_ahead("disk.trims_went_ahead");
  ASSERT_TRUE(big->succeeds(big->send_trim(kBlockBytes, kBlockBytes)));
  ASSERT_TRUE(eventually([&] { return went_ahead() > 0; }));
  world.run_for(1s);
  host(0).kill();
  for (sim::Member* node : {first, second}) restart(*node, [&] { node->log().wipe(); });
  ASSERT_TRUE(eventually([&] { return !record("big").loss().empty(); }));
  const auto tells = [](const auto& reply) {
    return reply.DebugString().contains("later trims have taken effect");
  };
  EXPECT_TRUE(tells(command(admin::kStatus, {})));
  pb::AcceptLossRequest request;
  request.set_name("big");
  EXPECT_TRUE(tells(command(admin::kAcceptLoss, request)));
}

TEST_P(OwingLogs, ATrimThatWentAheadKeepsItsPlaceAmongTheWrites) {
  fill_file_systems_after(3min);
  big->write(1, 2);
  write_more_than_fits();
  const ProbeCount went_ahead("disk.trims_went_ahead");
  ASSERT_TRUE(big->succeeds(big->send_trim(kBlockBytes, kBlockBytes)));
  ASSERT_TRUE(big->succeeds(big->send_trim((filled - 1) * kBlockBytes, kBlockBytes)));
  ASSERT_TRUE(eventually([&] { return went_ahead() > 0; }));
  world.run_for(1s);
  const auto expect_contents = [&](Client& disk) {
    for (const uint64_t block : {uint64_t{1}, filled - 1}) EXPECT_EQ(disk.read(block), 0);
    for (const uint64_t block : {uint64_t{2}, filled - 2}) EXPECT_EQ(disk.read(block), 1);
  };
  expect_contents(*big);
  host(0).kill();
  big = open(1, "big");
  expect_contents(*big);
  for (sim::Member* node : nodes()) node->pool().full = false;
  snapshot("big@after");
  world.run_for(30s);
  expect_contents(*open(2, "big@after"));
}

TEST_P(OwingLogs, ATrimDoesNotGoAheadIntoASnapshot) {
  fill_file_systems_after(3min);
  write_more_than_fits();
  snapshot("big@before");
  expect_a_trim_spares("big@before");
}

// The snapshot is removed, so nothing needs the trimmed blocks.
TEST_P(OwingLogs, ATrimFreesRoomThoughASnapshotBeforeItIsStuckInTheLog) {
  fill_file_systems_after(3min);
  write_more_than_fits();
  snapshot("big@stuck");
  remove_snapshot("big@stuck");
  EXPECT_TRUE(a_trim_frees_room());
}

TEST_P(OwingLogs, ATrimDoesNotGoAheadIntoARemovedSnapshotThatHasAClone) {
  fill_file_systems_after(3min);
  write_more_than_fits();
  snapshot("big@stuck");
  make_clone("big@stuck", "clone");
  remove_snapshot("big@stuck");
  expect_a_trim_spares("clone");
}

}  // namespace
}  // namespace millpond::host
