#include "protocol/pool/space.h"
#include "unit/pool/rig.h"

namespace millpond::pool {
namespace {

class ClientTest : public testing::Test, protected Rig {
 protected:
  ClientTest() {
    repair_delay = 1h;
    start_cluster(3);
  }

  Task<> write_one() { co_await try_write(3); }

  uint64_t device_reads() {
    uint64_t reads = 0;
    for (Node& node : nodes) reads += node.drive().counts().reads;
    return reads;
  }

  // Two of every three blocks of a segment.
  Task<> read_scattered_and_compare(Written written, uint64_t tag_error = 0) {
    std::vector<Client::Short> reads;
    for (uint32_t slot = 0; slot + 2 <= written.count; slot += 3) {
      reads.push_back({written.address + slot, 2, slot + tag_error});
    }
    const Rope blocks = co_await client.read_scattered(reads);
    EXPECT_EQ(blocks.size(), 2 * reads.size());
    for (size_t i = 0; i < blocks.size(); ++i) {
      EXPECT_TRUE(blocks[i] == content_of(written.seed, i / 2 * 3 + i % 2)) << i;
    }
  }

  // The longest that any block of the segments takes, read one at a time past the host's cache.
  Duration slowest_read() {
    Duration slowest{};
    for (const Written& written : committed) {
      for (uint32_t slot = 0; slot < written.count; ++slot) {
        const Duration start = world.now();
        world.run(host, read_and_compare(written, slot, 1, Purpose::kPage));
        slowest = std::max(slowest, world.now() - start);
      }
    }
    return slowest;
  }
};

TEST_F(ClientTest, ReadsWhatItWroteAtEverySize) {
  for (const uint32_t count : {1U, 2U, 3U, 64U, 341U, 342U, kMaxSegmentBlocks}) {
    const Written written = write(count);
    EXPECT_TRUE(read(written));
    world.run(host, read_and_compare(written, count / 2, (count + 1) / 2, Purpose::kGuest));
    world.run(host, read_and_compare(written, 0, count, Purpose::kGuest));
    const std::vector<Block> blocks = world.run(host, client.read_blocks(written.address, count));
    EXPECT_EQ(blocks.back().tag, count - 1);
  }
  expect_all_copies();
}

TEST_F(ClientTest, ABlockAndItsSealsAreReadOnceHoweverOftenTheyAreAskedFor) {
  const Written written = write(100);
  const uint64_t before = device_reads();
  std::vector<Task<>> reads;
  reads.reserve(50);
  for (int i = 0; i < 50; ++i) {
    reads.push_back(read_and_compare(written, 77, 1, i % 2 ? Purpose::kGuest : Purpose::kPage));
  }
  world.run(host, run_all(host.env(), std::move(reads)));
  world.run(host, read_and_compare(written, 77, 1, Purpose::kPage));
  EXPECT_EQ(device_reads() - before, 2);  // the block, and its segment's seals
}

TEST_F(ClientTest, ScatteredReadsTakeWhatIsCachedAndGetPastBadCopies) {
  const Written written = write(kMaxSegmentBlocks);
  world.run(host, read_and_compare(written, 4, 9, Purpose::kGuest));
  corrupt(*holders(written)[0], written, 30);
  corrupt(*holders(written)[1], written, 34);
  world.run(host, read_scattered_and_compare(written));
}

TEST_F(ClientTest, ScatteredReadsGetPastAFrozenNode) {
  for (int i = 0; i < 6; ++i) write(8);
  nodes[0].process.pause();
  for (const Written& written : committed) world.run(host, read_scattered_and_compare(written));
}

TEST_F(ClientTest, ScatteredReadsFailAsOthersDo) {
  Written written = write(8);
  const auto code = [&](uint64_t tag_error) {
    return world.run(host, attempt(read_scattered_and_compare(written, tag_error))).error().code();
  };
  EXPECT_EQ(code(1), Code::kDamaged);
  written = write(8);  // that no shard has cached
  world.run(host, client.erase({{written.address.segment, written.address.group}}));
  EXPECT_EQ(code(0), Code::kStale);
}

TEST_F(ClientTest, RefusesABlockWithAnotherTag) {
  const Written written = write(2);
  const auto result = world.run(host, attempt(client.read(written.address, 1, 1, Purpose::kGuest)));
  EXPECT_EQ(result.error().code(), Code::kDamaged);
}

TEST_F(ClientTest, PutsABlockTogetherFromDamagedCopiesAndHasThemMended) {
  const Written written = write(8);
  corrupt(*holders(written)[0], written, 2);
  corrupt(*holders(written)[1], written, 5);
  EXPECT_TRUE(read(written));
  world.run_for(3s);
  expect_all_copies();
}

TEST_F(ClientTest, ReportsABlockThatIsBadEverywhereAndServesTheRest) {
  const Written written = write(8);
  for (const Node* node : holders(written)) corrupt(*node, written, 2);
  EXPECT_EQ(read(written).error().code(), Code::kDamaged);
  world.run(host, read_and_compare(written, 3, 5, Purpose::kGuest));
}

TEST_F(ClientTest, FallsOverFromADeviceThatCannotRead) {
  for (int i = 0; i < 12; ++i) write(4);
  nodes[0].drive().read_error_rate = 1;
  EXPECT_LT(slowest_read(), 100ms);
}

TEST_F(ClientTest, ADeletedSegmentIsStaleEvenWhileACopyIsFrozen) {
  const Written written = write(8);
  world.run(host, client.erase({{written.address.segment, written.address.group}}));
  EXPECT_EQ(read(written).error().code(), Code::kStale);
  holders(written)[0]->process.pause();
  const Duration start = world.now();
  EXPECT_EQ(read(written).error().code(), Code::kStale);
  EXPECT_LT(world.now() - start, 100ms);
}

TEST_F(ClientTest, ADeletedSegmentIsStaleEvenIfABadCopyIsLeft) {
  const Written written = write(8);
  Node& faulty = *holders(written)[0];
  corrupt(faulty, written, 0);
  faulty.process.kill();
  world.run(host, client.erase({{written.address.segment, written.address.group}}));
  start(faulty);
  world.run_for(50ms);
  EXPECT_EQ(read(written).error().code(), Code::kStale);
}

TEST_F(ClientTest, AnOldDiskCannotSayThatASegmentIsGone) {
  const std::vector old{nodes[0].drive().save(), nodes[1].drive().save(), nodes[2].drive().save()};
  const Written written = write(8);
  Node& returning = *holders(written)[0];
  Node& partner = *holders(written)[1];
  partner.process.kill();
  returning.process.kill();
  returning.drive().restore(old[&returning == &nodes[0] ? 0 : 1]);
  start(returning);
  world.after(20s, [&] { start(partner); });
  EXPECT_TRUE(read(written));
  EXPECT_GT(world.now(), 20s);
}

TEST_F(ClientTest, FollowsAGroupThatMovedWithoutItsKnowing) {
  const Written written = write(8);
  add_node();
  world.run_for(1s);
  const std::vector<Node*> old = holders(written);
  host_hears_news = false;
  for (const Node* node : old) drain(*node);
  wait_until([&] { return used_bytes(*old[0]) + used_bytes(*old[1]) == 0; });
  const ProbeCount moved("pool.group_moved");
  EXPECT_TRUE(read(written));
  EXPECT_EQ(moved(), 1);
}

TEST_F(ClientTest, AFrozenNodeCostsReadsMilliseconds) {
  for (int i = 0; i < 30; ++i) write(20);
  const ProbeCount hedges("pool.hedged_read");
  nodes[0].process.pause();
  EXPECT_LT(slowest_read(), 10ms);
  EXPECT_THAT(hedges(), testing::AllOf(testing::Gt(0), testing::Lt(10)));
}

TEST_F(ClientTest, AStreamThatQueuesIsNotReadTwice) {
  std::vector<Task<>> reads;
  for (int i = 0; i < 8; ++i) {
    const Written written = write(kMaxSegmentBlocks);
    for (uint32_t slot = 0; slot < written.count; slot += 256) {
      reads.push_back(read_and_compare(written, slot, 256, Purpose::kGuest));
    }
  }
  for (Node& node : nodes) node.drive().read_latency = {12ms, 12ms};
  const ProbeCount hedges("pool.hedged_read");
  world.run(host, run_all(host.env(), std::move(reads), 16));
  // The first ones are sent before there is a queue.
  EXPECT_LE(hedges(), 3);
}

TEST_F(ClientTest, AClosedGroupTakesNoSegments) {
  const GroupId open = store.records(meta::groups()).front().id();
  meta::Transaction closing({host.env(), store});
  for (pb::Group group : store.records(meta::groups())) {
    group.set_closed(group.id() != open);
    closing.put(meta::groups() / group.id(), group);
  }
  ASSERT_TRUE(world.run(host, closing.commit()));
  world.run_for(1s);
  for (int i = 0; i < 20; ++i) EXPECT_EQ(write(3).address.group, open);
}

TEST_F(ClientTest, ASlowNodeIsAvoidedAndThenTrustedAgain) {
  for (int i = 0; i < 30; ++i) write(20);
  nodes[0].process.network_delay = 50ms;
  const Duration start = world.now();
  EXPECT_LT(slowest_read(), 10ms);
  EXPECT_LT(world.now() - start, 600 * 1ms);
  nodes[0].process.network_delay = 0ms;
  world.run_for(5s);
  const uint64_t before = nodes[0].drive().counts().reads;
  slowest_read();
  EXPECT_GT(nodes[0].drive().counts().reads - before, 50);
}

TEST_F(ClientTest, AReadDoesNotWaitForANodeThatIsDownThoughTheOtherIsAvoided) {
  const Written written = write(8);
  const std::vector<Node*> both = holders(written);
  both[0]->process.pause();
  wait_until([&] { return !node_view(*both[0])->up(); });
  Peers peers(network, directory);
  GroupRecords groups(directory, {host.env(), store});
  CopyReader reader(peers, groups);
  const auto time_a_read = [&] {
    const Duration start = world.now();
    EXPECT_EQ(world.run(host, reader.read(written.address, 1, Purpose::kGuest)).count(), 1);
    return world.now() - start;
  };
  time_a_read();
  ASSERT_TRUE(peers.health(both[1]->id).reads.failed(host.env().now()));
  EXPECT_LT(time_a_read(), 2ms);
}

TEST_F(ClientTest, ANodeThatIsCalledSlowRelievesOneThatKeepsReadsWaiting) {
  const Written written = write(8);
  const std::vector<Node*> both = holders(written);
  host_hears_news = false;
  pb::ClusterView view = directory.view();
  for (pb::NodeView& node : *view.mutable_nodes()) {
    if (node.node().id() == both[0]->id) node.set_impairment(pb::SLOW_LINK);
  }
  directory.update(std::move(view));
  Peers peers(network, directory);
  GroupRecords groups(directory, {host.env(), store});
  CopyReader reader(peers, groups);
  const auto times_first = [&] {
    int times = 0;
    for (int i = 0; i < 100; ++i)
      times += reader.choices(written.address)[0] == both[0]->id ? 1 : 0;
    return times;
  };
  peers.health(both[0]->id).read_latency = 10ms;
  EXPECT_EQ(times_first(), 0);
  peers.health(both[1]->id).read_latency = 40ms;
  peers.health(both[1]->id).queues_until.fill(kNever);
  EXPECT_NEAR(times_first(), 75, 20);
}

TEST_F(ClientTest, AWriterMovesOnFromAFrozenNode) {
  nodes[0].process.pause();
  const ProbeCount moved_on("pool.write_moved_on");
  const Duration start = world.now();
  for (int i = 0; i < 10; ++i) write(4);
  EXPECT_LT(world.now() - start, 2s);
  EXPECT_EQ(moved_on(), 1);
  for (const Written& written : committed) EXPECT_TRUE(read(written));
}

TEST_F(ClientTest, AWriterMovesOnFromAStalledDevice) {
  nodes[0].drive().write_latency = {1min, 1min};
  const Duration start = world.now();
  for (int i = 0; i < 10; ++i) write(4);
  EXPECT_LT(world.now() - start, 10s);
}

TEST_F(ClientTest, AWriterWaitsForASecondNode) {
  nodes[0].process.kill();
  nodes[1].process.kill();
  world.after(5s, [this] { start(nodes[1]); });
  EXPECT_THAT(holders(write(4)), testing::UnorderedElementsAre(&nodes[1], &nodes[2]));
}

TEST_F(ClientTest, ACommitFailsIfItsGroupHasChanged) {
  SegmentId next{.layer = 2, .term = 1};
  Writer writer(client, next, Purpose::kDestage);
  const Written written{world.run(host, writer.write(blocks_of(1, 4)))};
  drain(*holders(written)[0]);
  world.run_for(1s);
  EXPECT_FALSE(world.run(host, commit(writer)));
}

TEST_F(ClientTest, DestageStopsShortOfTheCleanersReserve) {
  EXPECT_THROW(write_mebibytes(100), Error);
  world.run_for(1s);
  EXPECT_LT(destage_room(directory.view()), kMiB);
  EXPECT_EQ(world.run(host, attempt(try_write(256))).error().code(), Code::kNoSpace);
  write(kMaxSegmentBlocks, Purpose::kUpkeep);
}

TEST_F(ClientTest, DataBorrowsAPartOfTheReserve) {
  EXPECT_THROW(write_mebibytes(100), Error);
  world.run_for(1s);
  const auto past_limit = [&](const Node& node) {
    const uint64_t limit = fill_limit(reports[node.id].capacity_bytes(), Purpose::kDestage);
    return used_bytes(node) > limit + kMiB;
  };
  EXPECT_GE(std::ranges::count_if(nodes, past_limit), 2);
}

TEST_F(ClientTest, AnEraseThatFindsItsConnectionDeadIsSentAgain) {
  const Written first = write(64);
  const Written second = write(64);
  const auto erase = [&](const Written& written) {
    const Address at = written.address;
    world.run(host, client.erase({{at.segment, at.group, written.count}}));
  };
  // This opens the connections, and their ends are never heard of.
  erase(first);
  for (Node& node : nodes) {
    node.process.cut_power();
    node.process.restore_power();
    start(node);
  }
  wait_until_whole();
  erase(second);
  world.run_for(1s);
  for (const Node& node : nodes) EXPECT_THAT(reports[node.id].group_bytes(), testing::IsEmpty());
}

TEST_F(ClientTest, PagesOfTheMapBorrowAPartOfTheReserveThatDataCannot) {
  SegmentId next{.layer = 2, .term = 1};
  const auto fill = [&](uint32_t blocks, Purpose purpose) {
    for (int count = 0;; ++count) {
      Writer writer(client, next, purpose);
      if (!world.run(host, attempt(writer.write(blocks_of(count, blocks))))) return count;
      world.run(host, commit(writer));
      world.run_for(300ms);
    }
  };
  fill(256, Purpose::kDestage);
  fill(8, Purpose::kDestage);
  EXPECT_GT(fill(8, Purpose::kPage), 4);
  EXPECT_GT(fill(256, Purpose::kUpkeep), 2);
}

TEST_F(ClientTest, ABatchThatDoesNotFitLeavesNothingBehind) {
  SegmentId next{.layer = 2, .term = 1};
  {
    Writer writer(client, next, Purpose::kDestage);
    std::vector<Task<Address>> writes;
    writes.reserve(100);
    for (int i = 0; i < 100; ++i) writes.push_back(writer.write(blocks_of(i, 256)));
    EXPECT_THROW(world.run(host, gather(host.env(), std::move(writes))), Error);
  }
  world.run_for(3s);
  for (const Node& node : nodes) EXPECT_EQ(used_bytes(node), 0);
}

TEST_F(ClientTest, KeepsToTheDestageLimit) {
  for (Node& node : nodes) {
    node.options.pace.limit = kMiB;
    restart(node);
  }
  wait_until_whole();
  std::vector<Task<std::optional<Written>>> writes;
  writes.reserve(48);
  for (int i = 0; i < 48; ++i) writes.push_back(try_write(128));
  const ProbeCount backlogged("pool.write_backlogged");
  const ProbeCount moved_on("pool.write_moved_on");
  const Duration start = world.now();
  world.run(host, gather(host.env(), std::move(writes)));
  const uint64_t most =
      std::max({used_bytes(nodes[0]), used_bytes(nodes[1]), used_bytes(nodes[2])});
  EXPECT_NEAR((world.now() - start) / 1.0s, static_cast<double>(most) / kMiB, 1.0);
  EXPECT_GT(backlogged(), 0);
  EXPECT_EQ(moved_on(), 0);
}

TEST_F(ClientTest, ListsWhatAnyCopyHolds) {
  const Written first = write(3);
  const StoredSegment stored{first.address.segment, first.address.group, 3};
  Node& absent = *holders(first)[0];
  absent.process.kill();
  world.run(host, client.erase({stored}));
  EXPECT_THAT(world.run(host, client.inventory(stored.group)), testing::IsEmpty());
  start(absent);
  world.run_for(1s);
  EXPECT_THAT(world.run(host, client.inventory(stored.group)), testing::ElementsAre(stored));
}

TEST_F(ClientTest, AListingWaitsForAcceptedWrites) {
  for (Node& node : nodes) node.drive().write_latency = {200ms, 200ms};
  host.spawn(write_one());
  world.run_for(20ms);
  // As one who copies a group asks.
  Peers peers(network, directory);
  std::vector<Task<Inventory>> listings;
  for (const pb::GroupView& view : directory.view().groups()) {
    listings.push_back(
        peers.inventory(view.group().nodes(0), view.group().id(), {}, kInventoryPage));
  }
  EXPECT_THAT(world.run(host, gather(host.env(), std::move(listings))),
              testing::Contains(testing::Field(&Inventory::segments, testing::SizeIs(1))));
  world.run_until([&] { return !committed.empty(); });
}

TEST(Space, RepairLeavesBothReserves) {
  const uint64_t for_destage = fill_limit(kGiB, Purpose::kDestage);
  EXPECT_LT(for_destage, fill_limit(kGiB, Purpose::kUpkeep));
  EXPECT_LE(repair_limit(kGiB, 5 * kMiB), for_destage - 5 * kMiB);
}

TEST(Space, RoomIsLimitedByWhereCopiesCanGo) {
  pb::ClusterView view;
  view.set_copies(2);
  const auto add = [&](const char* domain, uint64_t room) {
    pb::NodeView& node = *view.add_nodes();
    node.mutable_node()->set_domain(domain);
    node.set_up(true);
    node.set_pool_capacity_bytes(kGiB);
    node.set_pool_used_bytes(fill_limit(kGiB, Purpose::kDestage) - room);
  };
  add("a", 100);
  add("a", 100);
  EXPECT_EQ(destage_room(view), std::nullopt);
  add("b", 30);
  add("c", 40);
  EXPECT_EQ(destage_room(view), 70);
  add("d", 200);
  EXPECT_EQ(destage_room(view), 235);
}

}  // namespace
}  // namespace millpond::pool
