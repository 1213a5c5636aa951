// Every acknowledged write has its room, whatever else wants it.
#include "protocol/meta/keys.h"
#include "protocol/meta/obstacle.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class ReservedRoom : public Site {
 protected:
  static constexpr uint32_t kRun = 16;
  static constexpr uint64_t kRunBytes = kRun * kBlockBytes;

  struct Guest {
    std::unique_ptr<Client> client;
    std::vector<uint8_t> values;  // of each run of blocks
  };

  explicit ReservedRoom(bool keep_rebuild_room = true)
      : Site(Pools{.bytes = 64 * kMiB,
                   .keep_rebuild_room = keep_rebuild_room,
                   .allocate_for_log = true},
             16 * kMiB) {
    for (size_t i = 0; i < guests.size(); ++i) {
      create(name_of(i), 1 << 16);
      guests.at(i).client = open(i, name_of(i));
    }
    checker.spawn(check_ledger());
  }

  static std::string name_of(size_t guest) { return fmt::format("g{}", guest); }
  pb::ClusterStatus status() { return command(admin::kStatus, {}); }

  // An owner notes an obstacle once its destage has lacked room for 5 s.
  Task<> check_ledger() {
    for (;; co_await stage.env.sleep(500ms)) {
      for (const pb::Disk& disk : cluster.store().records(meta::disks()))
        was_kept &= meta::obstacle_of(disk).empty();
    }
  }

  // Each guest sends eight writes, of new data or over its old. Gives whether all were taken.
  bool write(bool overwrites) {
    std::vector<std::tuple<Guest*, uint64_t, Client::Ticket>> sent;
    version = static_cast<uint8_t>(version % 200 + 1);
    for (Guest& guest : guests) {
      for (int i = 0; i < 8; ++i) {
        if (!overwrites) guest.values.push_back(0);
        const uint64_t run =
            guest.values.size() - 1 - (overwrites ? stage.env.random() % guest.values.size() : 0);
        sent.emplace_back(&guest, run, guest.client->send_write(run * kRun, version, kRun));
      }
    }
    bool are_taken = true;
    for (const auto& [guest, run, ticket] : sent) {
      const bool is_taken = guest->client->succeeds(ticket, 5min);
      if (is_taken) guest->values.at(run) = version;
      are_taken &= is_taken;
    }
    return are_taken;
  }
  void fill(uint64_t bytes) {
    while (guests[0].values.size() * guests.size() * kRunBytes < bytes) ASSERT_TRUE(write(false));
  }
  // The pools are slow at first, so the logs hold as much as they can.
  void fill_to_the_brim_after(const std::function<void()>& fault) {
    const sim::Latency usual = first->pool().write_latency;
    delay_destage(300ms);
    fault();
    const Duration began = world.now();
    while (write(false) && world.now() < began + 5s) {
    }
    for (sim::Member* node : nodes()) node->pool().write_latency = usual;
    while (write(false)) {
    }
    EXPECT_GT(refused(), 0);
  }

  void overwrite_beside_a_quiet_disk() {
    for (const Duration began = world.now(); world.now() < began + 20s && !HasFailure();) {
      std::vector<Client::Ticket> queue;
      for (int i = 0; i < 32; ++i) {
        const uint64_t run = stage.env.random() % guests[0].values.size();
        queue.push_back(guests[0].client->send_write(run * kRun, 1, kRun));
      }
      do {
        EXPECT_TRUE(client->succeeds(client->send_write(0, 1), 20ms)) << world.now() - began;
        EXPECT_EQ(refused(), 0);
      } while (!HasFailure() && !guests[0].client->succeeds(queue.back(), 100ms));
    }
    EXPECT_GT(shared(), 0);
    EXPECT_TRUE(was_kept);
  }

  // Whether a disk opens that is reset to a snapshot which was taken in the full pool.
  bool opens_after_a_reset() {
    snapshot("g0@full");
    pb::ResetRequest reset;
    reset.add_names("clone");
    reset.set_snapshot("g0@full");
    admin::require_success(command(admin::kReset, reset));
    const std::unique_ptr<Client> clone = try_open(1, "clone");
    return clone && clone->read(0) == guests[0].values[0];
  }
  void expect_every_write_has_its_room() {
    EXPECT_TRUE(opens_after_a_reset());
    for (size_t i = 0; i < guests.size(); ++i) {
      pb::DetachRequest detach;
      detach.add_names(name_of(i));
      detach.set_force(true);
      admin::require_success(command(admin::kDetach, detach));
      EXPECT_EQ(record(name_of(i)).owner(), "");
      const std::unique_ptr<Client> reader = open(2, name_of(i));
      for (uint64_t run = 0; run < guests.at(i).values.size(); ++run)
        ASSERT_EQ(reader->read(run * kRun), guests.at(i).values[run]) << run;
    }
    EXPECT_TRUE(was_kept);
  }
  void make_a_clone() {
    snapshot("d@empty");
    make_clone("d@empty", "clone");
  }

  std::array<Guest, 2> guests;
  uint8_t version = 0;
  bool was_kept = true;
  const ProbeCount refused{"admission.no_space"};
  const ProbeCount shared{"admission.room_shared"};
  TaskGroup checker{stage.env};
};
INSTANTIATE_TEST_SUITE_P(Seeds, ReservedRoom, testing::Values(1, 2));

TEST_P(ReservedRoom, AQuietDiskDoesNotWaitAndNobodyIsRefusedWhileThereIsRoomToSpare) {
  fill(status().writable_bytes() * 3 / 4);
  overwrite_beside_a_quiet_disk();
}

TEST_P(ReservedRoom, NorInAPoolThatIsAlmostFull) {
  fill(status().writable_bytes() * 15 / 16);
  overwrite_beside_a_quiet_disk();
}

TEST_P(ReservedRoom, OutlastsFileSystemsThatFillAtAStroke) {
  make_a_clone();
  fill(4 * kMiB);
  world.run_for(3min);
  fill_to_the_brim_after([&] {
    for (sim::Member* node : nodes()) node->pool().full = true;
  });
  expect_every_write_has_its_room();
}

TEST_P(ReservedRoom, OutlastsTheLossOfANode) {
  make_a_clone();
  fill(status().writable_bytes() * 3 / 4);
  fill_to_the_brim_after([&] { first->process.kill(); });
  expect_every_write_has_its_room();
}

class ReservedRoomOfAWholePool : public ReservedRoom {
 protected:
  ReservedRoomOfAWholePool() : ReservedRoom(/*keep_rebuild_room=*/false) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, ReservedRoomOfAWholePool, testing::Values(1, 2));

TEST_P(ReservedRoomOfAWholePool, OutlastsACleanerWhoseHostIsCutFromANode) {
  make_a_clone();
  fill(status().writable_bytes() * 3 / 4);
  for (int round = 0; round < 40; ++round) ASSERT_TRUE(write(true));
  fill_to_the_brim_after([&] { wires.cut(host(0), spare->process); });
  expect_every_write_has_its_room();
}

TEST_P(ReservedRoomOfAWholePool, OutlastsTheLossOfANode) {
  make_a_clone();
  fill(status().writable_bytes() * 7 / 8);
  fill_to_the_brim_after([&] { first->process.kill(); });
  expect_every_write_has_its_room();
}

}  // namespace
}  // namespace millpond::host
