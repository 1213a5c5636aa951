// Writes and takeovers get through logs that take no more.
#include "protocol/log/protocol.h"
#include "protocol/meta/catalog.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class FullLogs : public Site {
 protected:
  static constexpr size_t kDisksOnAHost = 14;
  static constexpr uint32_t kWriteBlocks = 64;

  static std::string name(size_t disk) { return fmt::format("d{}", disk); }
  // A connection's tickets count from one.
  static Client::Ticket ticket_of(uint64_t write) { return write + 1; }

  void add_disks(size_t host) {
    for (size_t i = 0; i < kDisksOnAHost; ++i) {
      create(name(clients.size()));
      clients.push_back(open(host, name(clients.size())));
    }
  }
  void send_writes(uint64_t count) {
    writes = count;
    for (const std::unique_ptr<Client>& guest : clients) {
      for (uint64_t i = 0; i < count; ++i) guest->send_write(i * kWriteBlocks, 1, kWriteBlocks);
    }
  }
  // With etcd down, nothing can be destaged.
  void fill_from_one_host() {
    add_disks(0);
    cluster.store().available = false;
    send_writes(4);
    world.run_for(2s);
    ASSERT_FALSE(clients[0]->has_succeeded(ticket_of(writes - 1)));
    cluster.store().available = true;
  }
  void fill_with_single_copies() {
    for (size_t i = 0; i < 3; ++i) add_disks(i);
    // For too short a time to change any epoch, each host reaches one node only.
    for (size_t i = 0; i < 3; ++i) {
      for (const sim::Member* node : nodes()) {
        if (node != nodes()[i]) wires.cut_one_way(host(i), node->process);
      }
    }
    send_writes(1);
    world.run_for(300ms);
  }
  // With records that came with no promise of room, and that no audit releases: they are of a later
  // term of the disk "d". Each follows its mark, so they take the reserve for front records too.
  void take_all_room_left() {
    const Bytes data = Bytes::zeros(16 * kBlockBytes);
    log::RecordHeader header{.disk = record().id(),
                             .epoch = log::epoch_id(record().term() + 1, 1),
                             .length = data.size(),
                             .kind = log::Kind::kWrite,
                             .data_checksum = log::data_checksum_of(data)};
    for (const pb::Node& node : cluster.store().records(meta::nodes())) {
      const auto& connection = intruders.emplace_back(
          world.run(stage.process, stage.network.connect(node.log_address())));
      for (header.seq = 1; header.seq <= plan.log_bytes / data.size(); ++header.seq) {
        header.mark = header.seq - 1;
        log::seal(header);
        connection->notify(log::kAppend,
                           {Bytes::copy(node.boot()), Bytes::copy(bytes_of(header)), data});
      }
    }
    world.run_for(100ms);
  }
  void give_that_room_back() {
    pb::Release release;
    release.set_disk(record().id());
    release.set_term(record().term() + 2);
    release.set_destaged(UINT64_MAX);
    for (const auto& connection : intruders) connection->notify(log::kRelease, release);
  }
  void expect_all_written() {
    for (const std::unique_ptr<Client>& guest : clients) {
      for (uint64_t i = 0; i < writes; ++i) ASSERT_TRUE(guest->succeeds(ticket_of(i), 2min));
      for (uint64_t i = 0; i < writes; ++i) EXPECT_EQ(guest->read(i * kWriteBlocks), 1);
    }
  }

  std::vector<std::unique_ptr<Client>> clients;
  std::vector<std::shared_ptr<rpc::Connection>> intruders;
  uint64_t writes = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, FullLogs, testing::Values(1));

TEST_P(FullLogs, RefusedWritesGoThroughOnceThereIsRoom) {
  fill_from_one_host();
  expect_all_written();
}

TEST_P(FullLogs, AreFreedOfRecordsThatAllLackACopy) {
  fill_with_single_copies();
  wires.heal_all();
  expect_all_written();
}

TEST_P(FullLogs, AreFreedOfThemThoughNoReserveIsLeft) {
  const auto any_is_written = [&] {
    return std::ranges::any_of(
        clients, [](const auto& guest) { return guest->has_succeeded(ticket_of(0)); });
  };
  fill_with_single_copies();
  take_all_room_left();
  wires.heal_all();
  ASSERT_FALSE(eventually(any_is_written, 3s));
  EXPECT_TRUE(eventually(any_is_written));
  give_that_room_back();
  expect_all_written();
}

TEST_P(FullLogs, TakeoversGetThroughWithMoreToAppendThanTheReserve) {
  fill_with_single_copies();
  for (size_t i = 0; i < 3; ++i) host(i).cut_power();
  wires.heal_all();
  for (sim::Member* member : cluster.members(sim::Role::kHost)) cluster.start(*member);
  world.run_for(1s);
  for (size_t disk = 0; disk < clients.size(); ++disk) {
    open(disk / kDisksOnAHost, name(disk))->write(0, 2);
  }
}

TEST_P(FullLogs, SeveralHostsTakeOverAtOnce) {
  fill_from_one_host();
  host(0).kill();
  // No disk frees any room before all have been taken over and have tried to append.
  delay_destage(2s);
  ASSERT_TRUE(eventually([&] { return record(name(0)).owner() != host(0).name(); }));
  world.run_for(1s);
  delay_destage(200us);

  std::set<size_t> owners;
  for (size_t disk = 0; disk < clients.size(); ++disk) {
    const size_t owner = record(name(disk)).owner() == host(1).name() ? 1 : 2;
    owners.insert(owner);
    const std::unique_ptr<Client> successor = open(owner, name(disk));
    for (uint64_t i = 0; clients[disk]->has_succeeded(ticket_of(i)); ++i) {
      EXPECT_EQ(successor->read(i * kWriteBlocks), 1);
    }
    successor->write(0, 2);
  }
  EXPECT_EQ(owners.size(), 2);
}

class TinyLogs : public Site {};
INSTANTIATE_TEST_SUITE_P(Seeds, TinyLogs, testing::Range(1, 9));

// Four of 24 disks send large writes. Times are the simulator's.
TEST_P(TinyLogs, HoldNoWriteUpForLongWithoutAFault) {
  struct Guest {
    std::unique_ptr<Client> disk;
    bool is_large = false;
    Client::Ticket write = 0;
    Duration since{};
  };
  std::vector<Guest> guests;
  for (size_t i = 0; i < 24; ++i) {
    create(fmt::format("t{}", i));
    guests.push_back({.disk = open(i % 3, fmt::format("t{}", i)), .is_large = i < 4});
  }
  constexpr std::array<uint32_t, 6> kSizes{1, 1, 16, 64, 256, 1024};
  Duration longest{};
  for (const Duration end = world.now() + 15s; world.now() < end; world.run_for(100ms)) {
    for (Guest& guest : guests) {
      if (guest.write != 0 && !guest.disk->has_succeeded(guest.write)) {
        longest = std::max(longest, world.now() - guest.since);
      } else if (!guest.is_large || world.random().chance(0.3)) {
        const uint32_t blocks = guest.is_large ? kSizes.at(world.random().between(0, 5)) : 4;
        guest.write = guest.disk->send_write(0, 1, blocks);
        guest.since = world.now();
      }
    }
  }
  for (Guest& guest : guests) ASSERT_TRUE(guest.disk->succeeds(guest.write, 1min));
  EXPECT_LE(longest / 1ms, 3000);
}

}  // namespace
}  // namespace millpond::host
