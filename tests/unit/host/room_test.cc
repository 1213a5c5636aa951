// Room is what can be written now, whatever the nodes' sizes say.
#include <gmock/gmock.h>

#include "unit/host/site.h"
#include "unit/known_bug.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

using testing::Contains;
using testing::Property;

class TrueRoom : public Site {
 protected:
  static constexpr uint64_t kBlocks = 1 << 20;
  static constexpr uint32_t kStep = 64;

  explicit TrueRoom(bool keeps_rebuild_room = true, uint64_t log_bytes = 4 * kMiB)
      : Site(Pools{.bytes = 128 * kMiB, .keep_rebuild_room = keeps_rebuild_room}, log_bytes) {
    create("big", kBlocks);
    big = open(0, "big");
  }

  // Gives the first write that is refused, or that waits for 10 s.
  Client::Ticket fill(uint64_t most = kBlocks) {
    for (; filled < most; filled += kStep) {
      const Client::Ticket ticket = big->send_write(filled, 1, kStep);
      if (!big->succeeds(ticket, 10s)) return ticket;
    }
    return 0;
  }
  // Its pool's file can grow by this much.
  void leave_room(sim::Member& node, uint64_t bytes) {
    node.pool().most_bytes = node.pool().allocated_bytes() + bytes;
    world.run_for(3s);
  }
  pb::ClusterStatus status() { return command(admin::kStatus, {}); }
  bool says(const std::string& what) {
    return testing::Value(status().problems(), Contains(Property(&pb::Problem::what, what)));
  }
  bool is_answered_while_first_is_away(Client::Ticket write) {
    if (big->succeeds(write, plan.repair_delay + 1min) || refused() > 0) return true;
    restart(*first);
    EXPECT_TRUE(big->succeeds(write, 1min));
    return false;
  }
  void remove(const std::string& disk) {
    pb::RemoveRequest removal;
    removal.add_names(disk);
    admin::require_success(command(admin::kRemoveDisks, removal));
  }
  // It returns only once the disk's whole log is in the pool.
  void expect_detaches(const std::string& disk) {
    pb::DetachRequest request;
    request.add_names(disk);
    EXPECT_EQ(command(admin::kDetach, request).outcomes(0).error(), "");
  }

  std::unique_ptr<Client> big;
  uint64_t filled = 0;
  const ProbeCount refused{"admission.no_space"};
};
INSTANTIATE_TEST_SUITE_P(Seeds, TrueRoom, testing::Values(1));

TEST_P(TrueRoom, AWriteWaitsForTheRoomOfANodeThatRestarts) {
  leave_room(*spare, 20 * kMiB);
  first->process.kill();
  world.run_for(3s);
  const Client::Ticket waiting = fill();
  EXPECT_TRUE(says("writes are waiting for room"));
  restart(*first);
  EXPECT_TRUE(big->succeeds(waiting));
  EXPECT_EQ(refused(), 0);
}

TEST_P(TrueRoom, AWriteIsRefusedOnceThatNodeIsGivenUp) {
  leave_room(*spare, 20 * kMiB);
  first->process.kill();
  world.run_for(3s);
  EXPECT_FALSE(big->succeeds(fill(), plan.repair_delay + 10s));
  EXPECT_EQ(refused(), 1);
  EXPECT_TRUE(says("writes are refused"));
}

TEST_P(TrueRoom, AndSoItIsIfNobodyHasEverHeardThatNodesSize) {
  leave_room(*spare, 20 * kMiB);
  big.reset();
  expect_detaches("big");
  first->process.kill();
  restart(*cluster.members(sim::Role::kManager)[0]);
  restart(*cluster.members(sim::Role::kHost)[0]);
  world.run_for(10s);
  big = open(0, "big");
  EXPECT_FALSE(big->succeeds(fill(), plan.repair_delay + 1min));
  EXPECT_EQ(refused(), 1);
}

TEST_P(TrueRoom, StatusSaysThatWritesAreRefusedOnlyOnceTheyAre) {
  for (sim::Member* node : nodes()) node->pool().most_bytes = node->pool().allocated_bytes();
  ASSERT_TRUE(eventually([&] { return status().writable_bytes() == 0; }));
  EXPECT_FALSE(says("writes are refused"));
  world.run_for(1s);
  EXPECT_FALSE(big->succeeds(big->send_write(0, 1)));
  EXPECT_EQ(refused(), 1);
  EXPECT_TRUE(says("writes are refused"));
}

// The logs fill with what was admitted before the node was known to be down.
TEST_P(TrueRoom, AWriteIsAnsweredThoughTheLogsOweMoreThanTheOtherNodesHold) {
  leave_room(*spare, 20 * kMiB);
  first->process.kill();
  EXPECT_TRUE(is_answered_while_first_is_away(fill()));
}

// Many disks' first writes fill the logs, as the pools' file systems fill.
class CrowdedLogs : public TrueRoom {
 protected:
  CrowdedLogs() {
    for (int i = 0; i < 32; ++i) {
      create(fmt::format("e{}", i));
      disks.push_back(open(0, fmt::format("e{}", i)));
    }
    for (sim::Member* node : nodes()) node->pool().full = true;
    for (const auto& disk : disks) writes.push_back(disk->send_write(0, 1, kStep));
  }

  std::vector<std::unique_ptr<Client>> disks;
  std::vector<Client::Ticket> writes;
};
INSTANTIATE_TEST_SUITE_P(Seeds, CrowdedLogs, kSeeds);

// Takeovers append the unacknowledged records again, in room that writes may not use.
TEST_P(CrowdedLogs, TakeATrimAfterAHostsRestart) {
  create("other");
  const auto other = open(1, "other");
  world.run_for(2s);
  restart(*cluster.members(sim::Role::kHost)[0]);
  world.run_for(20s);
  EXPECT_TRUE(other->succeeds(other->send_trim(0, kMiB), 1min));
}

TEST_P(CrowdedLogs, AnswerEveryWriteAndThenEveryDisksTrims) {
  world.run_for(1min);
  size_t written = 0;
  for (size_t i = 0; i < disks.size(); ++i) {
    const bool is_written = disks[i]->has_succeeded(writes[i]);
    written += is_written ? 1 : 0;
    EXPECT_EQ(disks[i]->read(0), is_written ? 1 : 0);
  }
  ASSERT_GT(refused(), 0);
  EXPECT_EQ(written + refused(), disks.size());
  for (const auto& disk : disks) {
    for (uint64_t at = 0; at < 4 * kMiB; at += kMiB)
      ASSERT_TRUE(disk->succeeds(disk->send_trim(at, kMiB)));
  }
}

// A deep queue of writes fills the logs, and then their records have no place in the pool.
class FullLogsOfAFullPool : public TrueRoom {
 protected:
  static constexpr uint32_t kWriteBlocks = 8;

  FullLogsOfAFullPool() {
    fill(8 * kMiB / kBlockBytes);
    leave_room(*spare, 8 * kMiB);
    world.run_for(1min);
    first->process.kill();
    do {
      for (int i = 0; i < 256; ++i, filled += kWriteBlocks) {
        writes[filled] = big->send_write(filled, 2, kWriteBlocks);
      }
    } while (big->succeeds(writes.rbegin()->second, 10s));
    world.run_for(plan.repair_delay + 1min);
  }

  std::map<uint64_t, Client::Ticket> writes;
};
INSTANTIATE_TEST_SUITE_P(Seeds, FullLogsOfAFullPool, kSeeds);

TEST_P(FullLogsOfAFullPool, AnswerEveryWrite) {
  const auto is_written = [&](const auto& write) { return big->has_succeeded(write.second); };
  const size_t written = std::ranges::count_if(writes, is_written);
  EXPECT_EQ(written + refused(), writes.size());
}

TEST_P(FullLogsOfAFullPool, TakeATrim) {
  EXPECT_TRUE(big->succeeds(big->send_trim(0, filled * kBlockBytes)));
}

TEST_P(TrueRoom, AWriteIsAnsweredThoughOneOfTheOtherPoolsHasNoRoomAtAll) {
  leave_room(*spare, 4 * kMiB);
  first->process.kill();
  world.run_for(3s);
  const Client::Ticket waiting = fill();
  EXPECT_TRUE(says("writes are waiting for room"));
  EXPECT_TRUE(is_answered_while_first_is_away(waiting));
  EXPECT_TRUE(says("writes are refused"));
}

TEST_P(TrueRoom, HealthIsNotOkIfAStopWouldLeaveOnlyTheGapsInAFullFileSystem) {
  fill(20 * kMiB / kBlockBytes);
  world.run_for(10s);
  ASSERT_TRUE(big->succeeds(big->send_trim(0, 20 * kMiB)));
  ASSERT_TRUE(eventually([&] { return status().pool().used_bytes() < 4 * kMiB; }, 1min));
  spare->pool().full = true;
  world.run_for(3s);
  EXPECT_FALSE(says("node " + spare->name() + " is full"));
  EXPECT_EQ(status().health(), "degraded");
  spare->pool().full = false;
  world.run_for(3s);
  EXPECT_EQ(status().health(), "ok");
}

// Room that was kept back would stop guests short of the file systems' end.
class TrueRoomToItsEnd : public TrueRoom {
 protected:
  TrueRoomToItsEnd() : TrueRoom(/*keeps_rebuild_room=*/false) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, TrueRoomToItsEnd, testing::Values(1));

TEST_P(TrueRoomToItsEnd, ASnapshotIsFreedAfterGuestsHaveFilledTheFileSystems) {
  for (sim::Member* node : nodes()) leave_room(*node, 32 * kMiB);
  fill(12 * kMiB / kBlockBytes);
  snapshot("big@s");
  filled = 0;
  fill();
  EXPECT_EQ(refused(), 1);
  world.run_for(10s);
  const pb::Space pool = status().pool();
  EXPECT_LT(pool.used_bytes(), pool.capacity_bytes() / 8 * 7);
  pb::RemoveRequest removal;
  removal.add_names("big@s");
  admin::require_success(command(admin::kRemoveSnapshots, removal));
  world.run_for(1min);
  EXPECT_LT(status().pool().used_bytes(), pool.used_bytes() - 20 * kMiB);
  EXPECT_EQ(fill(filled + kStep), 0);
}

TEST_P(TrueRoom, SpaceIsFreedAfterAnotherFileHasFilledTheFileSystems) {
  fill(48 * kMiB / kBlockBytes);
  snapshot("big@s");
  // Every segment of the snapshot stays half alive.
  for (uint64_t block = 0; block < filled; block += uint64_t{2} * kStep)
    ASSERT_TRUE(big->succeeds(big->send_write(block, 2, kStep)));
  world.run_for(3min);
  for (const sim::Member* node : nodes()) node->pool().full = true;
  world.run_for(5s);
  const uint64_t used = status().pool().used_bytes();
  pb::RemoveRequest removal;
  removal.add_names("big@s");
  admin::require_success(command(admin::kRemoveSnapshots, removal));
  EXPECT_TRUE(eventually([&] { return status().pool().used_bytes() < used - 24 * kMiB; }, 3min));
  ASSERT_TRUE(big->succeeds(big->send_trim(0, 48 * kMiB)));
  EXPECT_TRUE(eventually([&] { return status().pool().used_bytes() < 4 * kMiB; }, 3min));
}

class UnsettledRoom : public Site {
 protected:
  UnsettledRoom() : Site(kGiB, 256 * kMiB) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, UnsettledRoom, testing::Values(1));

TEST_P(UnsettledRoom, IsFreedAfterAnotherFileHasFilledTheFileSystems) {
  constexpr uint64_t kPieces = 4096;
  constexpr uint32_t kPieceBlocks = 8;
  const auto pool = [&] { return command(admin::kStatus, {}); };
  create("big", kPieces * kPieceBlocks);
  const auto big = open(0, "big");
  for (uint64_t step = 0; step < kPieces; ++step) {
    Bytes noise = Bytes::allocate(kPieceBlocks * kBlockBytes);
    std::generate_n(noise.mutable_data(), noise.size(), [&] { return stage.env.random(); });
    const uint64_t offset = step * 37 % kPieces * noise.size();
    big->write_bytes(offset, std::move(noise));
  }
  snapshot("big@s");
  world.run_for(1500ms);  // for the destage, and not yet for settling
  pb::RemoveRequest removal;
  removal.add_names("big@s");
  admin::require_success(command(admin::kRemoveSnapshots, removal));
  ASSERT_GT(pool().unsettled_bytes(), 64 * kMiB);
  for (const sim::Member* node : nodes()) node->pool().full = true;
  world.run_for(30s);
  ASSERT_TRUE(big->succeeds(big->send_trim(0, 96 * kMiB)));
  EXPECT_TRUE(eventually([&] { return pool().pool().used_bytes() < 128 * kMiB; }, 3min));
}

TEST_P(TrueRoom, NodesOutliveAFullFileSystemThatCopiesOnWrite) {
  const ProbeCount waited("drive.waited_for_room");
  client->write(0, 1);
  const auto set_full = [&](bool full) {
    for (const sim::Member* node : {first, second})
      node->log().copies_on_write = node->log().full = full;
  };
  set_full(true);
  const Client::Ticket ticket = client->send_write(1, 2);
  EXPECT_FALSE(client->succeeds(ticket, 5s));
  EXPECT_EQ(status().health(), "unavailable");
  set_full(false);
  EXPECT_TRUE(client->succeeds(ticket));
  EXPECT_TRUE(eventually([&] { return status().health() == "ok"; }));
  EXPECT_GT(waited(), 0);
  for (sim::Member* node : nodes()) restart(*node);
  EXPECT_EQ(client->read(0), 1);
  EXPECT_EQ(client->read(1), 2);
}

TEST_P(TrueRoom, APoolsIndexWaitsForAFileSystemThatCopiesOnWrite) {
  fill(8 * kMiB / kBlockBytes);
  big.reset();
  expect_detaches("big");
  const ProbeCount failed("poolstore.failed");
  const ProbeCount waited("drive.waited_for_room");
  world.run_for(30s);
  for (const sim::Member* node : nodes()) node->pool().copies_on_write = node->pool().full = true;
  remove("big");
  ASSERT_TRUE(eventually([&] { return waited() + failed() > 0; }, 1min));
  for (const sim::Member* node : nodes()) node->pool().full = false;
  world.run_for(30s);
  EXPECT_EQ(failed(), 0);
  EXPECT_EQ(status().health(), "ok");
  EXPECT_LT(status().pool().used_bytes(), kMiB);
}

// Above, the copies of the metadata are the first to wait. Here they do not, so a deletion begins.
TEST_P(TrueRoom, SoDoesTheIndexOfTheOnlyPoolThatIsFull) {
  fill(8 * kMiB / kBlockBytes);
  big.reset();
  expect_detaches("big");
  const ProbeCount failed("poolstore.failed");
  const ProbeCount waited("drive.waited_for_room");
  world.run_for(30s);
  for (const sim::Member* node : nodes()) node->pool().copies_on_write = node->pool().full = true;
  remove("big");
  world.run_for(30s);
  first->pool().full = spare->pool().full = false;
  const uint64_t used = status().pool().used_bytes();
  ASSERT_TRUE(eventually([&] { return waited() + failed() > 0; }, 1min));
  ASSERT_TRUE(eventually([&] { return status().pool().used_bytes() < used; }, 1min));
  for (const sim::Member* node : nodes()) node->pool().full = false;
  world.run_for(30s);
  EXPECT_EQ(failed(), 0);
  EXPECT_EQ(status().health(), "ok");
  EXPECT_LT(status().pool().used_bytes(), kMiB);
}

TEST_P(TrueRoom, PoolsAreEmptiedOnFileSystemsThatCopyOnWriteThoughNobodyMakesRoom) {
  fill(8 * kMiB / kBlockBytes);
  big.reset();
  expect_detaches("big");
  world.run_for(30s);
  for (sim::Member* node : nodes()) {
    node->pool().copies_on_write = true;
    leave_room(*node, 0);
  }
  remove("big");
  EXPECT_TRUE(eventually([&] { return status().pool().used_bytes() < kMiB; }, 2min));
}

// As `mv` or `cp` to another file system does, which makes holes of zeros.
TEST_P(TrueRoom, PoolsThatHaveBeenMovedAreEmptiedOnFullFileSystems) {
  fill(8 * kMiB / kBlockBytes);
  big.reset();
  expect_detaches("big");
  for (sim::Member* node : nodes()) {
    node->process.kill();
    sim::Drive::Image image = node->pool().save();
    erase_if(image.blocks, [](const auto& block) { return block.second.empty(); });
    image.unwritten.clear();
    node->pool().restore(std::move(image));
    restart(*node);
  }
  world.run_for(10s);
  for (const sim::Member* node : nodes()) node->pool().full = true;
  for (int i = 0; i < 20; ++i) create(fmt::format("other{}", i));
  remove("big");
  EXPECT_TRUE(eventually([&] { return status().pool().used_bytes() < kMiB; }, 2min));
}

// Slow logs keep writes waiting for longer than a host remembers the room that it has handed out.
TEST_P(TrueRoom, WritesThatWaitForTheirNumbersDoNotOverrunThePool) {
  for (sim::Member* node : nodes()) leave_room(*node, 24 * kMiB);
  while (status().writable_bytes() > 6 * kMiB) fill(filled + 256);
  world.run_for(10s);
  const uint64_t room = status().writable_bytes();
  for (sim::Member* node : nodes()) delay_writes(node->log(), 900ms);
  std::array<Client::Ticket, 96> writes{};
  for (size_t i = 0; i < writes.size(); ++i)
    writes.at(i) = big->send_write(filled + i * kStep, 1, kStep);
  uint64_t acknowledged = 0;
  for (const Client::Ticket write : writes) {
    acknowledged += big->succeeds(write, 5min) ? kStep * kBlockBytes : 0;
  }
  // A host may exceed its allowance by one record.
  EXPECT_LE(acknowledged, room + kStep * kBlockBytes);
}

// Many disks have one write each, so no disk's window holds any back, and nor do the logs' sizes.
class LastRoom : public TrueRoom {
 protected:
  static constexpr uint64_t kRecordBytes = kStep * kBlockBytes;
  static constexpr size_t kDisks = 48;

  LastRoom() : TrueRoom(/*keeps_rebuild_room=*/true, 64 * kMiB) {
    for (size_t i = 0; i < kDisks; ++i) create(fmt::format("e{}", i));
    for (sim::Member* node : nodes()) leave_room(*node, 24 * kMiB);
    while (status().writable_bytes() > 6 * kMiB) {
      fill(filled + 256);
      world.run_for(1s);
    }
    big.reset();
    expect_detaches("big");
  }

  // On the first so many hosts.
  void open_disks(size_t hosts) {
    for (size_t i = 0; i < kDisks; ++i) disks.push_back(open(i % hosts, fmt::format("e{}", i)));
    world.run_for(10s);
    room = status().writable_bytes();
  }
  void send_write(size_t disk, uint64_t block = 0) {
    writes.emplace_back(disks[disk].get(), disks[disk]->send_write(block, 1, kStep));
  }
  void send_writes() {
    for (size_t i = 0; i < kDisks; ++i) send_write(i);
  }
  // Its short messages still pass, so it keeps its disks and hears of the room.
  void narrow_first_hosts_link() {
    host(0).uplink.is_shallow = true;
    host(0).uplink.speed = 128 * kKiB;
  }
  void mend_after(Duration duration) {
    world.run_for(duration);
    host(0).uplink.speed = 0;
    wires.heal_all();
    for (sim::Member* node : nodes()) delay_writes(node->log(), 1ms);
  }
  // Each host may exceed its allowance by one record.
  bool is_room_used_once(size_t hosts) {
    const auto written = [&]() -> size_t {
      return std::ranges::count_if(
          writes, [](const auto& write) { return write.first->has_succeeded(write.second); });
    };
    EXPECT_TRUE(eventually([&] { return written() + refused() == writes.size(); }, 1min));
    EXPECT_GT(written() * kRecordBytes, room / 2);
    return written() * kRecordBytes <= room + hosts * kRecordBytes;
  }

  std::vector<std::unique_ptr<Client>> disks;
  std::vector<std::pair<Client*, Client::Ticket>> writes;
  uint64_t room = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LastRoom, kSeeds);

// No other host is there to be given its disks.
TEST_P(LastRoom, IsNotGivenTwiceByAHostThatReachesNoLog) {
  host(1).kill();
  host(2).kill();
  open_disks(1);
  for (const sim::Member* node : nodes()) wires.cut(host(0), node->process);
  send_writes();
  mend_after(10s);
  EXPECT_TRUE(is_room_used_once(1));
}

TEST_P(LastRoom, NorWhileRecordsWaitForTheLogsDrives) {
  open_disks(3);
  for (sim::Member* node : nodes()) delay_writes(node->log(), 3s);
  send_writes();
  mend_after(10s);
  EXPECT_TRUE(is_room_used_once(3));
}

TEST_P(LastRoom, ShouldBeKeptForRecordsThatWaitForAnotherHostsLink) {
  open_disks(2);
  narrow_first_hosts_link();
  send_writes();
  mend_after(10s);
  expect_to_fail("no more is acknowledged than there was room for", is_room_used_once(2));
}

// The first records are late, so the rest wait unnumbered while the other host fills the pool.
TEST_P(LastRoom, IsNotTakenByWritesThatWaitForTheirNumbers) {
  open_disks(2);
  narrow_first_hosts_link();
  for (uint64_t step = 0; step < kDiskBlocks / kStep; ++step) {
    send_write(0, step * kStep);
    if (step == 1) world.run_for(1s);
  }
  for (size_t i = 1; i < kDisks; i += 2) send_write(i);
  mend_after(5s);
  EXPECT_TRUE(is_room_used_once(2));
}

// A limit makes each write wait for longer than a host remembers the room that it has handed out.
TEST_P(TrueRoom, SlowLargeWritesDoNotOverrunThePool) {
  for (sim::Member* node : nodes()) leave_room(*node, 24 * kMiB);
  while (status().writable_bytes() > 6 * kMiB) fill(filled + 256);
  world.run_for(10s);
  const uint64_t room = status().writable_bytes();
  std::vector<std::pair<std::unique_ptr<Client>, Client::Ticket>> writers;
  for (size_t i = 0; i < 3; ++i) {
    pb::LimitsRequest limits;
    limits.set_name(fmt::format("slow{}", i));
    limits.set_bytes_per_second(kMiB / 2);
    create(limits.name());
    command(admin::kSetLimits, limits);
    writers.emplace_back(open(i, limits.name()), 0);
  }
  for (auto& [writer, ticket] : writers) ticket = writer->send_write(0, 1, kDiskBlocks);
  uint64_t acknowledged = 0;
  for (auto& [writer, ticket] : writers) acknowledged += writer->succeeds(ticket) ? 4 * kMiB : 0;
  EXPECT_LE(acknowledged, room + kMiB);
  writers.clear();
  for (size_t i = 0; i < 3; ++i) expect_detaches(fmt::format("slow{}", i));
}

// Every removal must pass through the nodes' copy of the metadata, which lies in the same pools.
class RecordsInAFullPool : public Site {
 protected:
  RecordsInAFullPool() : Site(Pools{.bytes = 16 * kMiB, .keep_rebuild_room = GetParam() % 2 == 0}) {
    create("image");
    snapshot("image@1");
    create("big", 1 << 20);
    const auto big = open(0, "big");
    for (uint64_t block = 0; big->succeeds(big->send_write(block, 1, 64), 20s);) block += 64;
  }

  // Gives the refusal.
  Error clone_until_refused(uint32_t at_once) {
    for (;;) {
      pb::CloneRequest request;
      request.set_snapshot("image@1");
      request.set_name(fmt::format("desk{}", clones.size()));
      request.set_count(at_once);
      const Result<pb::CloneReply> made = try_command(admin::kClone, request);
      if (!made) return made.error();
      clones.insert(clones.end(), made->names().begin(), made->names().end());
      if (clones.size() > 20'000) return {Code::kInvalid, "no clone was refused"};
    }
  }
  void remove(std::span<const std::string> names) {
    pb::RemoveRequest removal;
    removal.mutable_names()->Add(names.begin(), names.end());
    admin::require_success(unwrap(try_command(admin::kRemoveDisks, removal)));
  }
  uint64_t used_bytes_soon() {
    world.run_for(1s);
    return command(admin::kStatus, {}).pool().used_bytes();
  }

  std::vector<std::string> clones;
};
INSTANTIATE_TEST_SUITE_P(Seeds, RecordsInAFullPool, testing::Range(1, 3));

TEST_P(RecordsInAFullPool, AreRefusedWhileItCanStillBeEmptied) {
  for (const uint32_t at_once : {1000, 100, 10}) {
    const Error refusal = clone_until_refused(at_once);
    ASSERT_EQ(refusal.code(), Code::kNoSpace) << refusal.what();
    world.run_for(10s);
  }
  EXPECT_GT(clones.size(), 100);
  EXPECT_EQ(cluster.store().records(meta::disks()).size(), clones.size() + 3) << "all or none";
  pb::SnapshotRequest request;
  Result<pb::AdminDone> taken;
  pb::RemoveRequest snapshots;
  for (size_t i = 0; taken && i < clones.size(); ++i) {
    request.set_snapshot(clones[i] + "@night");
    taken = try_command(admin::kCreateSnapshot, request);
    if (taken) snapshots.add_names(request.snapshot());
  }
  ASSERT_EQ(taken ? Code{} : taken.error().code(), Code::kNoSpace);
  EXPECT_TRUE(try_open(1, clones.back()));

  // The worst order: these free no guests' data.
  admin::require_success(unwrap(try_command(admin::kRemoveSnapshots, snapshots)));
  clones.pop_back();
  remove(clones);
  remove({{"big"}});
  EXPECT_TRUE(eventually([&] { return used_bytes_soon() < kMiB; }, 5min));
  request.set_snapshot("image@2");
  EXPECT_TRUE(eventually([&] {
    world.run_for(1s);
    return taken || (taken = try_command(admin::kCreateSnapshot, request));
  }));
}

}  // namespace
}  // namespace millpond::host
