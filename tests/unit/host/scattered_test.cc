// Destage by reference: a clone's blocks stay in the logs, and are there whatever befalls them.
#include "sim/cluster/audit.h"
#include "sim/cluster/stored_tables.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class Scattered : public Site {
 protected:
  static constexpr uint64_t kBlocks = 64;
  static uint8_t value_of(uint64_t block) { return block % 250 + 1; }

  Scattered() {
    snapshot("d@gold");
    make_clone("d@gold", "c");
    clone = open(0, "c");
  }

  void write_clone() {
    for (uint64_t block = 0; block < kBlocks; ++block) clone->write(3 * block, value_of(block));
  }
  // A snapshot has what came before it destaged.
  void destage() {
    snapshot("c@written");
    ASSERT_TRUE(eventually([&] { return record("c").destaged() == kBlocks; }));
  }
  // Until the test ends or it is cancelled, the logs are too busy for settling, and wrap.
  Task<> keep_logs_busy() {
    for (uint8_t round = 0;; ++round) {
      client->send_write(0, round | 1, 64);
      co_await stage.env.sleep(20ms);
    }
  }
  void wrap_logs() {
    world.run_for(20ms * static_cast<int64_t>(3 * plan.log_bytes / (256 * kKiB)));
  }
  // From a host that has nothing cached.
  void expect_written(size_t host) {
    const std::unique_ptr<Client> reader = open(host, "c@written");
    for (uint64_t block = 0; block < kBlocks; ++block) {
      ASSERT_EQ(reader->read(3 * block), value_of(block));
    }
  }
  void expect_a_whole_copy_on(sim::Member& node) {
    world.run_for(5s);
    world.run(stage.process, sim::await_health(stage));
    (&node == first ? second : first)->process.kill();
    expect_written(1);
  }
  // Gives the time that it took.
  Duration prepare_to_stop(sim::Member& node) {
    const Time start = stage.env.now();
    const auto prepare = [](node::Controls& controls) { return controls.prepare_to_stop(); };
    world.run(stage.process, node.controls.call(stage.env, prepare), 2min);
    return stage.env.now() - start;
  }
  void replace_both_logs() {
    for (sim::Member* node : {first, second}) restart(*node, [&] { node->log().wipe(); });
    world.run_for(10s);
  }

  // Where in the pool of `first` the table of the clone's segment begins.
  uint64_t table_offset() {
    const std::vector<sim::StoredTable> tables = sim::tables_in(first->pool());
    return std::ranges::find(tables, kBlocks, &sim::StoredTable::slots)->offset;
  }
  // In the position of the first slot's second piece, which it does not have.
  void rot_table() { first->pool().flip_bit(table_offset() + 20 * kBlocks); }
  // Until the logs have wrapped, `first` has the only copy.
  void lose_the_partner_and_restart(const std::function<void()>& meanwhile) {
    second->process.kill();
    restart(*first, meanwhile);
    world.run_for(3s);
    load.spawn(keep_logs_busy());
    wrap_logs();
    load.cancel();
    world.run_for(5s);
  }
  uint64_t count_readable() {
    wipe(*second);
    world.run_for(1min);
    const std::unique_ptr<Client> reader = open(1, "c@written");
    std::vector<Client::Ticket> reads(kBlocks);
    for (uint64_t block = 0; block < kBlocks; ++block) reads[block] = reader->send_read(3 * block);
    world.run_for(2min);
    return std::ranges::count_if(reads, std::bind_front(&Client::has_succeeded, reader.get()));
  }

  void remove_clone() {
    clone.reset();
    world.run_for(1s);
    pb::RemoveRequest request;
    request.add_names("c@written");
    admin::require_success(command(admin::kRemoveSnapshots, request));
    request.set_names(0, "c");
    admin::require_success(command(admin::kRemoveDisks, request));
  }
  bool reports_a_loss() {
    return std::ranges::count(command(admin::kStatus, {}).problems(),
                              "some of the pool's data has no copy left", &pb::Problem::what) > 0;
  }

  std::unique_ptr<Client> clone;
  const ProbeCount scattered{"poolstore.scattered"};
  const ProbeCount settled{"poolstore.settled"};
  const ProbeCount incomplete{"poolstore.incomplete_found"};
  TaskGroup load{stage.env};
};

TEST_P(Scattered, TheBlocksAreWrittenOnceAndSettledWhenTheLogIsQuiet) {
  write_clone();
  const auto pool_bytes = [&] { return first->pool().counts().bytes_written; };
  const uint64_t before = pool_bytes();
  destage();
  EXPECT_EQ(scattered(), 2);
  EXPECT_LT(pool_bytes() - before, kBlocks * kBlockBytes / 2);
  expect_written(1);
  EXPECT_EQ(settled(), 0);

  ASSERT_TRUE(eventually([&] { return settled() == 2; }));
  EXPECT_GT(pool_bytes() - before, kBlocks * kBlockBytes);
  load.spawn(keep_logs_busy());
  wrap_logs();
  expect_written(2);
}

class ScatteredInALargerLog : public Site {
 protected:
  ScatteredInALargerLog() : Site(256 * kMiB, 16 * kMiB) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, ScatteredInALargerLog, kSeeds);

TEST_P(ScatteredInALargerLog, AQuietLogSettlesInTimeToGoOnLending) {
  create("e", 16 * kDiskBlocks);
  snapshot("e@gold");
  make_clone("e@gold", "c");
  const std::unique_ptr<Client> clone = open(0, "c");
  const ProbeCount scattered("poolstore.scattered");
  const ProbeCount refused("log.loan_refused");
  // 3.6 MiB/s, for longer than the log holds.
  for (uint64_t i = 0; i < 400; ++i) {
    clone->send_write(32 * i, 1, 32);
    world.run_for(35ms);
  }
  EXPECT_GT(scattered(), 0U);
  EXPECT_EQ(refused(), 0U);
}

TEST_P(Scattered, TheirChunksOutlastWrapsAndRestarts) {
  write_clone();
  destage();
  load.spawn(keep_logs_busy());
  wrap_logs();
  expect_written(1);
  for (sim::Member* node : {first, second}) {
    restart(*node);
    world.run_for(1s);
  }
  wrap_logs();
  ASSERT_GE(scattered(), 2);
  ASSERT_EQ(settled(), 0);
  EXPECT_EQ(incomplete(), 0);
  expect_written(2);
}

TEST_P(Scattered, WhatWentToTheSpareIsAttachedAtTheFirstTry) {
  const ProbeCount lacking("pool.references_lacking");
  first->process.network_delay = 20ms;
  for (uint64_t block = 0; block < kBlocks; ++block) {
    if (block == 10) first->process.network_delay = {};
    if (block == 20) world.run_for(2s);
    clone->write(3 * block, value_of(block));
  }
  destage();
  EXPECT_EQ(scattered(), 2);
  EXPECT_EQ(lacking(), 0);
  expect_a_whole_copy_on(*first);
}

TEST_P(Scattered, WhatALogLacksIsSent) {
  const ProbeCount lacking("pool.references_lacking");
  for (uint64_t block = 0; block < kBlocks; ++block) {
    if (block == kBlocks - 10) wires.cut_one_way(host(0), first->process);
    clone->write(3 * block, value_of(block));
  }
  wires.heal_all();
  destage();
  world.run_for(1s);
  expect_a_whole_copy_on(*first);
  EXPECT_GE(scattered() + lacking(), 2);
}

TEST_P(Scattered, AWipedLogLeavesNoIncompleteCopy) {
  write_clone();
  destage();
  restart(*first, [&] { first->log().wipe(); });
  // Settling would find the holes, and have them mended.
  load.spawn(keep_logs_busy());
  expect_a_whole_copy_on(*first);
  EXPECT_EQ(incomplete(), 1);
}

TEST_P(Scattered, NorDoesAnOldLog) {
  clone->write(3 * kBlocks, 1);
  sim::Drive::Image old = first->log().save();
  write_clone();
  snapshot("c@written");
  ASSERT_TRUE(eventually([&] { return record("c").cuts().empty(); }));
  restart(*first, [&] { first->log().restore(std::move(old)); });
  load.spawn(keep_logs_busy());
  expect_a_whole_copy_on(*first);
  EXPECT_EQ(incomplete(), 1);
}

TEST_P(Scattered, NorAnOldPoolWhoseChunksHaveBeenReused) {
  write_clone();
  destage();
  sim::Drive::Image old = first->pool().save();
  ASSERT_TRUE(eventually([&] { return settled() == 2; }));
  load.spawn(keep_logs_busy());
  wrap_logs();
  restart(*first, [&] { first->pool().restore(std::move(old)); });
  expect_a_whole_copy_on(*first);
  EXPECT_EQ(incomplete(), 1);
}

TEST_P(Scattered, PowerCutsDuringSettlingLoseNothing) {
  write_clone();
  destage();
  // Each cut comes one write of the pool later than the one before.
  for (uint64_t writes = 1; writes <= 6; ++writes) {
    const uint64_t before = first->pool().counts().writes;
    const bool settling =
        eventually([&] { return first->pool().counts().writes >= before + writes; });
    ASSERT_TRUE(settling || writes > 2);
    for (sim::Member* node : {first, second}) {
      node->process.cut_power();
      node->process.restore_power();
      cluster.start(*node);
    }
    world.run_for(1s);
  }
  load.spawn(keep_logs_busy());
  wrap_logs();
  expect_written(1);
  EXPECT_EQ(incomplete(), 0);
}

TEST_P(Scattered, AQuietNodeSettlesBeforeItStops) {
  write_clone();
  destage();
  for (sim::Member* node : {first, second}) EXPECT_LT(prepare_to_stop(*node), 1s);
  replace_both_logs();
  expect_written(1);
  EXPECT_EQ(incomplete(), 0);
}

TEST_P(Scattered, SoDoesOneThatHasReachedNoManagerSinceItsStart) {
  write_clone();
  destage();
  manager().kill();
  for (sim::Member* node : {first, second}) restart(*node);
  world.run_for(8s);
  for (sim::Member* node : {first, second}) EXPECT_LT(prepare_to_stop(*node), 5s);
  EXPECT_EQ(settled(), 2);
  cluster.start(*cluster.members(sim::Role::kManager)[0]);
  replace_both_logs();
  expect_written(1);
}

TEST_P(Scattered, AStuckPoolDoesNotHoldUpAStopForLong) {
  write_clone();
  destage();
  delay_destage(1min);
  EXPECT_LT(prepare_to_stop(*first), 21s);
  EXPECT_EQ(settled(), 0);
}

TEST_P(Scattered, ANodeWithASlowPoolSettlesBeforeItStops) {
  write_clone();
  destage();
  delay_writes(first->pool(), 2s);
  prepare_to_stop(*first);
  replace_both_logs();
  expect_written(1);
}

TEST_P(Scattered, ABusyNodeSettlesBeforeItStops) {
  write_clone();
  destage();
  load.spawn(keep_logs_busy());
  delay_writes(first->pool(), 500ms);
  EXPECT_LT(prepare_to_stop(*first), 10s);
  load.cancel();
  delay_writes(first->pool(), 1ms);
  replace_both_logs();
  expect_written(1);
}

TEST_P(Scattered, TheLossOfEveryLogShowsUntilNoDiskNeedsTheData) {
  write_clone();
  destage();
  replace_both_logs();
  EXPECT_TRUE(reports_a_loss());
  EXPECT_FALSE(command(admin::kCheck, {}).faults().empty());
  EXPECT_TRUE(reports_a_loss());
  restart(*first);
  world.run_for(2min);
  EXPECT_TRUE(reports_a_loss());
  remove_clone();
  world.run(stage.process, sim::await_health(stage));
}

TEST_P(Scattered, LogsThatAreMountedLateBringTheirDataBack) {
  write_clone();
  destage();
  std::vector<sim::Drive::Image> unmounted;
  for (sim::Member* node : nodes()) {
    restart(*node, [&] {
      unmounted.push_back(node->log().save());
      node->log().wipe();
    });
  }
  world.run_for(2min);
  for (size_t i = 0; i < unmounted.size(); ++i) {
    restart(*nodes()[i], [&] { nodes()[i]->log().restore(unmounted[i]); });
  }
  expect_a_whole_copy_on(*first);
}

TEST_P(Scattered, ReadErrorsAtAStartDoNotCostTheLastCopy) {
  write_clone();
  destage();
  const uint64_t reads = first->log().counts().reads;
  wipe(*second);
  restart(*first);
  first->damaged = true;  // so it may stop, and be started again
  // The superblock is let through.
  world.run_until([&] { return first->log().counts().reads > reads + 3; });
  first->log().read_error_rate = 1;
  world.run_for(GetParam() == 1 ? 40s : 1s);
  first->log().read_error_rate = 0;
  load.spawn(keep_logs_busy());
  world.run_for(10s);
  wrap_logs();
  expect_written(1);
  EXPECT_EQ(incomplete(), 0);
}

TEST_P(Scattered, ALogFreesNothingWhileItsPoolCannotReadItsIndexOrATable) {
  write_clone();
  destage();
  const uint64_t index = poolstore::kFirstIndexBlock;
  lose_the_partner_and_restart([&] {
    first->pool().bad_blocks = {index, index + 1};
    if (GetParam() == 1) first->pool().bad_blocks = {table_offset() / kBlockBytes};
  });
  restart(*first, [&] { first->pool().bad_blocks.clear(); });
  EXPECT_EQ(count_readable(), kBlocks);
  EXPECT_EQ(incomplete(), 0);
}

TEST_P(Scattered, CheckMendsRotInATableThatSpoilsNoBlock) {
  write_clone();
  destage();
  rot_table();
  EXPECT_EQ(command(admin::kCheck, {}).mended(), 1);
}

TEST_P(Scattered, AStartKeepsTheBlocksOfASegmentWhoseTableHasRotted) {
  write_clone();
  destage();
  lose_the_partner_and_restart([&] { rot_table(); });
  EXPECT_EQ(count_readable(), kBlocks);
}

TEST_P(Scattered, ARottenSealInTheLastCopyCostsOneBlockAndNoRoomInTheLog) {
  write_clone();
  destage();
  lose_the_partner_and_restart([&] { first->pool().flip_bit(table_offset() + 8); });
  EXPECT_TRUE(client->succeeds(client->send_write(0, 1, 64)));
  EXPECT_EQ(count_readable(), kBlocks - 1);
}

TEST_P(Scattered, ADamagedChunkIsKeptForTheSoundBlocksInIt) {
  write_clone();
  const Bytes last = as_stored(3 * (kBlocks - 1), clone->read_bytes(3 * (kBlocks - 1)), "c");
  destage();
  lose_the_partner_and_restart([&] {
    const size_t at = first->log().peek(0, plan.log_bytes).text().find(last.text());
    ASSERT_NE(at, std::string::npos);
    // Its record, and the header of its batch.
    first->log().flip_bit(at + 20);
    const auto begins_batch = [&](uint64_t block) {
      return millpond::load<logstore::Header>(first->log().peek(block, kBlockBytes)).position ==
             block;
    };
    uint64_t batch = round_down(at, kBlockBytes);
    while (!begins_batch(batch)) batch -= kBlockBytes;
    first->log().flip_bit(batch);
  });
  ASSERT_EQ(incomplete(), 1);
  EXPECT_EQ(count_readable(), kBlocks - 1);
}

TEST_P(Scattered, ADriveStartsWithABadSectorInItsLog) {
  write_clone();
  destage();
  first->damaged = true;  // so it may stop, and be started again
  restart(*first, [&] { first->log().bad_byte = 32 * kKiB; });
  world.run_for(3min);
  const pb::ClusterStatus status = command(admin::kStatus, {});
  EXPECT_TRUE(std::ranges::all_of(status.nodes(), &pb::NodeStatus::up));
  expect_written(1);
}

TEST_P(Scattered, ANodeThatWasTakenForGoneFillsTheHolesOfItsGroups) {
  write_clone();
  destage();
  second->process.kill();
  const std::array hidden{second->log().save(), second->pool().save()};
  restart(*first, [&] { first->log().wipe(); });
  wipe(*second);
  world.run_for(3min);
  restart(*second, [&] {
    second->log().restore(hidden[0]);
    second->pool().restore(hidden[1]);
  });
  world.run_for(1min);
  expect_written(1);
  world.run(stage.process, sim::await_health(stage));
}

TEST_P(Scattered, ADeletedSegmentInOldPoolsIsNoLoss) {
  write_clone();
  destage();
  const std::array old{first->pool().save(), second->pool().save()};
  remove_clone();
  load.spawn(keep_logs_busy());
  world.run_for(20s);
  load.cancel();
  world.run_for(20s);
  for (size_t i = 0; i < old.size(); ++i) {
    restart(*nodes()[i], [&] { nodes()[i]->pool().restore(old[i]); });
    world.run_for(5s);
    EXPECT_EQ(command(admin::kStatus, {}).health(), "ok");
  }
  EXPECT_EQ(incomplete(), 2);
}

TEST_P(Scattered, FormerMembersWithoutTheirLogsAreNoLoss) {
  write_clone();
  destage();
  for (int i = 0; i < 2; ++i) cluster.add(sim::Role::kNode);
  const std::array unsettled{first->pool().save(), second->pool().save()};
  for (sim::Member* node : {first, second}) {
    node->process.kill();
    world.run_for(2min);
  }
  for (size_t i = 0; i < unsettled.size(); ++i) {
    restart(*nodes()[i], [&] {
      nodes()[i]->log().wipe();
      nodes()[i]->pool().restore(unsettled[i]);
    });
  }
  world.run_for(5s);
  EXPECT_EQ(command(admin::kStatus, {}).health(), "ok");
  EXPECT_EQ(incomplete(), 2);
  expect_written(1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Scattered, kSeeds);

}  // namespace
}  // namespace millpond::host
