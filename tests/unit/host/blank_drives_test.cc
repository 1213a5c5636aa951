// Nodes start on blank drives, and cannot tell whether theirs are lost or only not mounted.
#include <gmock/gmock.h>

#include "node/log/format.h"
#include "runtime/base/checksum.h"
#include "sim/cluster/audit.h"
#include "unit/host/site.h"
#include "unit/known_bug.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class BlankDrives : public Site {
 protected:
  static constexpr uint32_t kStored = 32;

  BlankDrives() : Site(256 * kMiB, 8 * kMiB) {}

  // In small writes, which the pools of `first` and `second` leave in their logs for a while.
  void store() {
    for (uint64_t block = 0; block < kStored; ++block) client->write(block, 1);
    stored = as_stored(0, client->read_bytes(0));
    client->say_goodbye();
    detach();
  }
  void unmount(sim::Drive& drive) {
    unmounted.emplace(&drive, drive.save());
    drive.wipe();
  }
  void mount(sim::Member& node) {
    restart(node, [&] {
      for (sim::Drive* drive : {&node.log(), &node.pool()}) {
        if (const auto image = unmounted.extract(drive)) drive->restore(image.mapped());
      }
    });
  }
  // The manager runs on. It would otherwise not trust the metadata until most pools were back.
  void cut_power(const std::function<void()>& meanwhile) {
    std::vector<sim::Member*> struck = cluster.members();
    std::erase(struck, cluster.members(sim::Role::kManager)[0]);
    for (sim::Member* member : struck) member->process.cut_power();
    client.reset();
    meanwhile();
    for (sim::Member* member : struck) cluster.start(*member);
    world.run_for(kPatience);
  }
  void unmount_everything() {
    cut_power([&] {
      for (sim::Member* node : nodes()) {
        unmount(node->log());
        unmount(node->pool());
      }
    });
  }
  void spoil_stored_block(sim::Drive& drive) {
    const size_t at = drive.peek(0, &drive == &first->log() ? plan.log_bytes : 16 * kMiB)
                          .text()
                          .find(stored.text());
    ASSERT_NE(at, std::string::npos);
    drive.flip_bit(at);
  }
  // Releases before 0.8.3 noted no pool in a log's superblock.
  static void forget_salt(sim::Drive& log) {
    constexpr size_t kChecksumAt = 20;
    constexpr size_t kSaltAt = 64;
    for (const uint64_t at : {uint64_t{0}, logstore::Layout::kFirstChunkAt - kBlockBytes}) {
      const Bytes before = Bytes::copy(log.peek(at, kBlockBytes));
      Bytes after = Bytes::copy(before);
      std::fill_n(after.mutable_data() + kChecksumAt, sizeof(uint32_t), 0);
      std::fill_n(after.mutable_data() + kSaltAt, sizeof(uint64_t), 0);
      const uint32_t sum = checksum(after);
      std::ranges::copy(bytes_of(sum), after.mutable_data() + kChecksumAt);
      for (size_t byte = 0; byte < kBlockBytes; ++byte) {
        for (int bit = 0; bit < 8; ++bit) {
          if (((before.data()[byte] ^ after.data()[byte]) >> bit & 1) != 0)
            log.flip_bit(at + byte, bit);
        }
      }
    }
  }
  void wrap_the_logs() {
    const std::string name = fmt::format("other{}", ++others);
    create(name);
    const auto other = open(2, name);
    Bytes noise = Bytes::allocate(8 * kBlockBytes);
    std::generate_n(noise.mutable_data(), noise.size(), [this] { return stage.env.random(); });
    for (uint64_t done = 0; done < 3 * plan.log_bytes; done += noise.size()) {
      other->write_bytes(done % kMiB, noise);
    }
  }
  void expect_stored() {
    world.run_for(kPatience);
    client = open(1);
    for (uint64_t block = 0; block < kStored; ++block) EXPECT_EQ(client->read(block), 1);
  }
  std::string problems() { return command(admin::kStatus, {}).DebugString(); }

  Bytes stored;
  std::map<sim::Drive*, sim::Drive::Image> unmounted;
  int others = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, BlankDrives, kSeeds);

TEST_P(BlankDrives, ALogKeepsWhatAnOldPartnerLacks) {
  const sim::Drive::Image old = first->pool().save();
  store();
  cut_power([&] {
    first->pool().restore(old);
    unmount(second->pool());
  });
  spare->process.kill();
  wrap_the_logs();
  restart(*second);
  wrap_the_logs();
  cluster.start(*spare);
  mount(*second);
  expect_stored();
}

TEST_P(BlankDrives, AWriteWaitsForAMapThatOnlyALateNodeHas) {
  std::map<sim::Member*, sim::Drive::Image> old;
  for (sim::Member* node : {first, spare}) old[node] = node->pool().save();
  store();
  second->process.kill();
  for (auto& each : old) restart(*each.first, [&] { each.first->pool().restore(each.second); });
  world.run_for(2min);
  client = open(1);
  client->write(kStored, 2);
  world.run_for(3min);
  const Client::Ticket write = client->send_write(kStored, 3);
  world.run_for(2min);
  cluster.start(*second);
  EXPECT_TRUE(client->succeeds(write));
}

TEST_P(BlankDrives, ALogKeepsWhatHasRottedUnseenInItsPartner) {
  store();
  cut_power([&] {
    spoil_stored_block(first->log());
    unmount(second->pool());
  });
  wrap_the_logs();
  mount(*second);
  expect_stored();
}

TEST_P(BlankDrives, ALogKeepsItsBlocksBesideThePoolThatAnEarlierLateMountLeft) {
  restart(*second, [&] { unmount(second->pool()); });
  world.run_for(kPatience);
  const sim::Drive::Image left_over = second->pool().save();
  mount(*second);
  world.run_for(1min);
  const sim::Drive::Image old = first->pool().save();
  store();
  cut_power([&] {
    first->pool().restore(old);
    unmount(second->pool());
    second->pool().restore(left_over);
  });
  spare->process.kill();
  wrap_the_logs();
  cluster.start(*spare);
  mount(*second);
  expect_stored();
}

TEST_P(BlankDrives, OneThatIsBackCountsAsTheCopyThatItIs) {
  store();
  first->process.kill();
  restart(*second, [&] {
    unmount(second->log());
    unmount(second->pool());
  });
  world.run_for(kPatience);
  mount(*second);
  wipe(*first);
  world.run_for(2min);
  world.run(stage.process, sim::await_health(stage));
  expect_stored();
}

TEST_P(BlankDrives, PoolsThatWaitForEachOtherAreNamed) {
  store();
  cut_power([&] {
    for (sim::Member* node : {first, second}) unmount(node->pool());
  });
  for (sim::Member* node : {first, second}) {
    EXPECT_THAT(problems(), testing::HasSubstr(node->name() + " is down: it waits for its pool"));
  }
  for (sim::Member* node : {first, second}) mount(*node);
  expect_stored();
}

// Whether writes wait depends on how many chunks each log brings back at its start.
TEST_P(BlankDrives, AnUpgradedLogBesideAReplacedPoolShouldTakeWritesDespiteALoss) {
  const ProbeCount freed("node.former_pool_outlasted");
  store();
  for (sim::Member* node : {first, second}) {
    restart(*node, [&] { node->pool().wipe(); });
    world.run_for(1min);
  }
  ASSERT_EQ(freed(), 2);
  for (sim::Member* node : {first, second}) node->process.kill();
  for (sim::Member* node : {first, second}) {
    restart(*node, [&] { spoil_stored_block(node->pool()); });
  }
  world.run_for(kPatience);
  std::ignore = try_command(admin::kCheck, {});
  const auto takes_writes = [&] {
    try {
      wrap_the_logs();
      return true;
    } catch (const std::exception&) {
      return false;
    }
  };
  bool is_written = true;
  wrap_the_logs();
  for (sim::Member* node : {first, second}) {
    restart(*node, [&] { forget_salt(node->log()); });
    world.run_for(2min);
    is_written &= takes_writes();
  }
  ASSERT_THAT(problems(), testing::HasSubstr("disk d has lost data"));
  pb::RemoveRequest removal;
  removal.add_names("d");
  admin::require_success(command(admin::kRemoveDisks, removal));
  EXPECT_TRUE(eventually([&] { return freed() == 4; }, 10min));
  wrap_the_logs();
  if (!is_written) expect_to_fail("no write waits for the operator", is_written);
}

TEST_P(BlankDrives, ALogKeepsNothingOnceItsNewPoolIsWhole) {
  store();
  const ProbeCount freed("node.former_pool_outlasted");
  cut_power([&] { second->pool().wipe(); });
  world.run(stage.process, sim::await_health(stage));
  ASSERT_TRUE(eventually([&] { return freed() == 1; }));
  restart(*second);
  expect_stored();
  EXPECT_EQ(freed(), 1);
}

TEST_P(BlankDrives, AReadWaitsForThePoolThatHasTheLastGoodCopy) {
  store();
  world.run_for(1min);
  second->process.kill();
  restart(*first, [&] { spoil_stored_block(first->pool()); });
  world.run_for(2min);
  client = open(1);
  const Client::Ticket read = client->send_read(0);
  restart(*second, [&] { unmount(second->pool()); });
  world.run_for(1min);
  EXPECT_THAT(problems(), testing::HasSubstr(second->name() + " is down: it waits for its pool"));
  mount(*second);
  EXPECT_TRUE(client->succeeds(read));
}

TEST_P(BlankDrives, AReadShouldWaitForThatPoolThoughTheRotWasUnseen) {
  store();
  world.run_for(1min);
  cut_power([&] {
    spoil_stored_block(first->pool());
    unmount(second->pool());
  });
  client = open(1);
  const Client::Ticket read = client->send_read(0);
  world.run_for(2min);
  mount(*second);
  expect_to_fail("the read waits for the mount", client->succeeds(read));
}

TEST_P(BlankDrives, NoDiskGoesDownThoughNoNodeHasItsDrives) {
  store();
  open(0)->write(kStored, 2);
  unmount_everything();
  world.run_for(2min);
  EXPECT_EQ(record().loss(), "");
  for (sim::Member* node : nodes()) mount(*node);
  expect_stored();
  EXPECT_EQ(client->read(kStored), 2);
  world.run(stage.process, sim::await_health(stage));
}

TEST_P(BlankDrives, NoReadFailsThoughBothItsNodesLackTheirDrives) {
  store();
  client = open(1);
  for (sim::Member* node : {first, second}) {
    restart(*node, [&] {
      unmount(node->log());
      unmount(node->pool());
    });
  }
  world.run_for(kPatience);
  const Client::Ticket read = client->send_read(0);
  world.run_for(2min);
  for (sim::Member* node : {first, second}) mount(*node);
  EXPECT_TRUE(client->succeeds(read) || !client->is_open());
  expect_stored();
}

TEST_P(BlankDrives, ThatAreAllLostJoinOnAnOperatorsWord) {
  store();
  unmount_everything();
  EXPECT_THAT(problems(), testing::HasSubstr("give it up with `millpond node replace"));
  for (sim::Member* node : nodes()) stage.log_replacer.given_up.insert(node);
  world.run_for(kPatience);
  wrap_the_logs();
}

TEST_P(BlankDrives, OneWipedNodeJoinsUnaidedLongAfterAPowerCut) {
  store();
  open(0)->write(kStored, 2);
  for (sim::Member* member : cluster.members()) member->process.cut_power();
  for (sim::Member* member : cluster.members()) {
    if (member != second) cluster.start(*member);
  }
  world.run_for(2min);
  wipe(*second);
  expect_stored();
  EXPECT_EQ(client->read(kStored), 2);
}

TEST_P(BlankDrives, OneWipedNodeTakesWritesUnaidedWhileItsPartnerIsDown) {
  store();
  first->process.kill();
  wipe(*second);
  create("new");
  open(1, "new")->write(0, 1);
}

}  // namespace
}  // namespace millpond::host
