// Logs are lost one after the other, while a disk cannot destage.
#include <gmock/gmock.h>

#include <ranges>
#include <set>

#include "node/log/format.h"
#include "protocol/log/protocol.h"
#include "protocol/meta/attachments.h"
#include "protocol/meta/keys.h"
#include "unit/host/site.h"
#include "unit/known_bug.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class LogsLostInTurn : public Site {
 protected:
  // A power cut comes first, from which the manager returns with that key.
  bool write_survives(std::optional<keys::Secret> key) {
    sim::Member& keeper = *cluster.members(sim::Role::kManager)[0];
    client->write(0, 1);
    for (sim::Member* member : cluster.members()) member->process.cut_power();
    keeper.master_key = key;
    for (sim::Member* member : cluster.members()) cluster.start(*member);
    for (sim::Member* node : {first, second}) {
      world.run_for(1min);
      wipe(*node);
      world.run_for(2min);
    }
    keeper.master_key = sim::true_master_key();
    world.run_for(kPatience);
    client = try_open(1);
    return client != nullptr && client->read(0) == 1;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LogsLostInTurn, testing::Values(1));

TEST_P(LogsLostInTurn, LoseNoWrite) { EXPECT_TRUE(write_survives(sim::true_master_key())); }

TEST_P(LogsLostInTurn, LoseNoWriteThoughTheMasterKeyIsMissing) {
  EXPECT_TRUE(write_survives(std::nullopt));
}

class StuckTail : public Site {
 protected:
  StuckTail() {
    client->write(0, 1);
    client->write(1, 2);
    EXPECT_TRUE(client->succeeds(client->send_write(2, 3, 200)));
    EXPECT_TRUE(client->succeeds(client->send_trim(kBlockBytes, kBlockBytes)));
  }

  void lose_log(sim::Member& node) {
    restart(node, [&] { node.log().wipe(); });
    world.run_for(90s);
  }
  void rot_first_write() {
    const Bytes stored = as_stored(0, client->read_bytes(0));
    world.run_for(1s);
    const Bytes log = first->log().peek(0, plan.log_bytes);
    const size_t at = log.text().find(stored.text().substr(0, kSectorBytes));
    ASSERT_NE(at, std::string::npos);
    first->log().flip_bit(at + 100);
  }
  Bytes first_record_in(const sim::Member& node, const pb::Disk& disk) {
    const std::vector<pb::Node> all = cluster.store().records(meta::nodes());
    pb::FetchRequest request;
    request.set_disk(disk.id());
    pb::RecordName& name = *request.add_records();
    name.set_epoch(disk.epochs(0).id());
    name.set_seq(1);
    rpc::Caller& log =
        stage.network.peer(std::ranges::find(all, node.name(), &pb::Node::name)->log_address());
    return world.run(stage.process, log.call(log::kFetch, request, 1s));
  }
  void expect_writes_on_another_host() {
    host(0).kill();
    world.run_for(kPatience);
    client = open(1, attach(1, /*force=*/true));
    EXPECT_EQ(client->read(0), 1);
    EXPECT_EQ(client->read(1), 0);
    EXPECT_EQ(client->read(201), 3);
  }

  const ProbeCount recopied{"disk.record_recopied"};
};
INSTANTIATE_TEST_SUITE_P(Seeds, StuckTail, kSeeds);

TEST_P(StuckTail, OutlastsEveryLogWhileThePoolsAreFull) {
  for (sim::Member* node : nodes()) node->pool().full = true;
  for (sim::Member* node : nodes()) {
    lose_log(*node);
    EXPECT_THAT(command(admin::kStatus, {}).DebugString(),
                testing::Not(testing::HasSubstr("lack a copy")));
  }
  ASSERT_EQ(record().destaged(), 0);
  for (sim::Member* node : nodes()) node->pool().full = false;
  expect_writes_on_another_host();
}

TEST_P(StuckTail, IsCopiedToTheSpareWhileTheMetadataIsAway) {
  manager().kill();
  first->process.kill();
  world.run_for(90s);
  host(0).kill();
  for (sim::Member* node : {first, second}) restart(*node, [&] { node->log().wipe(); });
  cluster.start(*cluster.members(sim::Role::kManager)[0]);
  // Nobody can know that no later write went to those two.
  ASSERT_TRUE(eventually([&] { return !record().loss().empty(); }, 1min));
  accept_loss();
  expect_writes_on_another_host();
}

TEST_P(StuckTail, HasARottenRecordMendedByACheck) {
  for (sim::Member* node : nodes()) node->pool().full = true;
  rot_first_write();
  const pb::CheckReport report = unwrap(try_command(admin::kCheck, {}));
  EXPECT_THAT(report.faults(), testing::IsEmpty());
  ASSERT_EQ(record().destaged(), 0);
  restart(*second, [&] { second->log().wipe(); });
  for (sim::Member* node : nodes()) node->pool().full = false;
  expect_writes_on_another_host();
}

TEST_P(StuckTail, HasARottenRecordMendedWithNoOwnerAndNoManager) {
  const pb::Disk disk = record();
  manager().pause();
  rot_first_write();
  host(0).kill();
  ASSERT_FALSE(first_record_in(*second, disk).empty());
  EXPECT_TRUE(first_record_in(*first, disk).empty());
  world.run_for(kPatience);
  EXPECT_FALSE(first_record_in(*first, disk).empty());
  restart(*first);
  restart(*second, [&] { second->log().wipe(); });
  manager().resume();
  expect_writes_on_another_host();
}

TEST_P(StuckTail, IsNotCopiedIfItCanBeDestaged) {
  lose_log(*first);
  EXPECT_EQ(recopied(), 0);
  expect_writes_on_another_host();
}

TEST_P(StuckTail, ShouldBeCopiedToALogOutsideItsEpochWithoutTheMetadata) {
  sim::Member& fourth = cluster.add(sim::Role::kNode);
  for (sim::Member* node : nodes()) node->pool().full = true;
  const Bytes stored = as_stored(0, client->read_bytes(0)).slice(0, kSectorBytes);
  const auto has_it = [&](const sim::Member& node) {
    return node.log().peek(0, plan.log_bytes).text().contains(stored.text());
  };
  world.run_for(1s);
  cluster.store().available = false;
  for (sim::Member* node : {first, second}) {
    node->process.kill();
    world.run_for(2min);
  }
  ASSERT_TRUE(has_it(*spare));
  expect_to_fail("the write has two copies", has_it(fourth));
}

class FullStuckLogs : public Site {
 protected:
  static constexpr uint32_t kWriteBlocks = 32;
  static constexpr size_t kDisks = 12;

  FullStuckLogs() : Site(256 * kMiB, 20 * kMiB) {}

  static std::string name(size_t disk) { return fmt::format("d{}", disk); }

  // Without the metadata.
  void fill_logs_and_lose_one() {
    for (size_t i = 0; i < kDisks; ++i) {
      create(name(i));
      guests.push_back(open(i % 3, name(i)));
    }
    cluster.store().available = false;
    std::vector<bool> is_stopped(kDisks);
    for (uint64_t at = 0; at < kDiskBlocks; at += kWriteBlocks) {
      world.run_for(4s);
      for (size_t i = 0; i < kDisks; ++i) {
        is_stopped[i] =
            is_stopped[i] || !guests[i]->succeeds(guests[i]->send_write(at, 1, kWriteBlocks));
        if (!is_stopped[i]) written[i] = at + kWriteBlocks;
      }
    }
    ASSERT_THAT(is_stopped, testing::Each(true));
    EXPECT_EQ(overflowed(), 0);

    first->process.kill();
    world.run_for(2min);
    EXPECT_GT(overflowed(), 0);
  }

  void expect_every_write_in_the_spare() {
    for (size_t i = 0; i < 3; ++i) host(i).kill();
    for (sim::Member* node : {first, second}) restart(*node, [&] { node->log().wipe(); });
    cluster.store().available = true;
    for (sim::Member* each : cluster.members(sim::Role::kHost)) cluster.start(*each);
    bool is_all_there = true;
    for (size_t i = 0; i < kDisks; ++i) {
      // Nobody can know that no later write went to those two.
      ASSERT_TRUE(eventually([&] { return !record(name(i)).loss().empty(); }, 1min));
      pb::AcceptLossRequest request;
      request.set_name(name(i));
      command(admin::kAcceptLoss, request);
      pb::AttachRequest attachment;
      attachment.add_names(name(i));
      attachment.set_host(host(0).name());
      attachment.set_force(true);
      *attachment.add_requesters() = meta::to_record(sim::kOldProgram);
      const std::string token = command(admin::kAttach, attachment).outcomes(0).export_name();
      const std::unique_ptr<Client> reader = open(0, token.empty() ? name(i) : token);
      for (uint64_t at = 0; at < written[i]; at += kWriteBlocks)
        is_all_there &= reader->read(at) == 1;
    }
    EXPECT_TRUE(is_all_there);
  }

  // Where in its pool the spare has begun batches, and with `and_copies` repeated those blocks.
  std::vector<uint64_t> batches_of_spare(bool and_copies = false) {
    const std::vector<pb::Node> all = cluster.store().records(meta::nodes());
    const logstore::Layout layout{.secret =
                                      std::ranges::find(all, spare->name(), &pb::Node::name)->id()};
    std::vector<uint64_t> offsets;
    std::set<std::string> seen;
    for (const auto& [number, block] : spare->pool().save().blocks) {
      if (!block.empty() && logstore::Window(layout, 0, block).batch_header(0) &&
          (seen.emplace(block.text()).second || and_copies))
        offsets.push_back(number * kBlockBytes);
    }
    return offsets;
  }

  void expect_destage_to_free_the_pools() {
    cluster.store().available = true;
    EXPECT_TRUE(eventually([&] { return erased() == overflowed(); }, 2min));
    for (size_t i = 0; i < kDisks; ++i) {
      for (uint64_t at = 0; at < written[i]; at += kWriteBlocks) ASSERT_EQ(guests[i]->read(at), 1);
      guests[i]->write(0, 2);
    }
  }

  std::vector<std::unique_ptr<Client>> guests;
  std::vector<uint64_t> written = std::vector<uint64_t>(kDisks);
  const ProbeCount overflowed{"log.overflowed"};
  const ProbeCount erased{"poolstore.overflow_erased"};
};
INSTANTIATE_TEST_SUITE_P(Seeds, FullStuckLogs, testing::Values(1));

TEST_P(FullStuckLogs, HaveRoomForTheRecordsOfOneThatIsLost) {
  fill_logs_and_lose_one();
  expect_every_write_in_the_spare();
}

TEST_P(FullStuckLogs, KeepThoseRecordsThroughAPowerCut) {
  fill_logs_and_lose_one();
  for (size_t i = 0; i < 3; ++i) host(i).kill();
  spare->process.cut_power();
  cluster.start(*spare);
  expect_every_write_in_the_spare();
}

TEST_P(FullStuckLogs, GiveThePoolsTheirRoomBackOnceDisksDestage) {
  fill_logs_and_lose_one();
  EXPECT_EQ(erased(), 0);
  expect_destage_to_free_the_pools();
}

TEST_P(FullStuckLogs, KeepThoseRecordsThoughAStartsFirstReadsGoWrong) {
  fill_logs_and_lose_one();
  for (size_t i = 0; i < 3; ++i) host(i).kill();
  restart(*spare, [&] {
    spare->pool().misread_byte = batches_of_spare().at(0) + 100;
    spare->pool().read_error_rate = 0.2;
  });
  world.run_for(kPatience);
  spare->pool().read_error_rate = 0;
  expect_every_write_in_the_spare();
}

TEST_P(FullStuckLogs, KeepThoseRecordsThoughTheirTablesAreBadForGood) {
  fill_logs_and_lose_one();
  for (size_t i = 0; i < 3; ++i) host(i).kill();
  const std::vector<uint64_t> batches = batches_of_spare();
  spare->pool().flip_bit(batches.at(0) + 100);
  for (const uint64_t at : batches | std::views::drop(1))
    spare->pool().bad_blocks.insert(at / kBlockBytes);
  restart(*spare);
  expect_every_write_in_the_spare();
}

TEST_P(FullStuckLogs, KeepBatchesThatCannotBeReadUntilTheyCan) {
  fill_logs_and_lose_one();
  for (size_t i = 0; i < 3; ++i) host(i).kill();
  for (const uint64_t at : batches_of_spare(/*and_copies=*/true))
    spare->pool().bad_blocks.insert(at / kBlockBytes);
  restart(*spare);
  world.run_for(2min);
  EXPECT_EQ(erased(), 0);
  spare->pool().bad_blocks.clear();
  world.run_for(1min);
  expect_every_write_in_the_spare();
}

TEST_P(FullStuckLogs, EraseBatchesThatNeverCanOnceDisksDestage) {
  fill_logs_and_lose_one();
  for (const uint64_t at : batches_of_spare(/*and_copies=*/true)) spare->pool().flip_bit(at + 100);
  restart(*spare);
  expect_destage_to_free_the_pools();
}

TEST_P(FullStuckLogs, GiveTheRoomBackThoughBatchesHaveRottedOrCannotBeRead) {
  fill_logs_and_lose_one();
  const std::vector<uint64_t> batches = batches_of_spare();
  spare->pool().bad_blocks.insert(batches.at(0) / kBlockBytes);
  spare->pool().flip_bit(batches.at(1) + 100);
  spare->pool().flip_bit(batches.at(2) + 2 * kBlockBytes);
  restart(*spare);
  expect_destage_to_free_the_pools();
}

}  // namespace
}  // namespace millpond::host
