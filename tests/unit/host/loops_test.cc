// A host with several loops.
#include "protocol/cluster/figures.h"
#include "protocol/meta/marks.h"
#include "sim/cluster/audit.h"
#include "unit/host/clients_site.h"
#include "unit/host/own_options.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

// Host 0 has three loops, of which each takes one disk before the next is used. The disk "d" is on
// the first.
class SeveralLoops : public ClientsSite {
 protected:
  SeveralLoops() {
    host(0).kill();
    host(0).spawn(serve_with_loops());
    world.run_for(3s);
    client = open(0, vms_name, vm->name());
  }

  Task<> serve_with_loops() {
    const auto steer = [this, id = record().id()](DiskId disk) {
      return disk == id ? wanted : std::nullopt;
    };
    return serve_with(stage, host(0),
                      {.loops = {.most = 3, .disks = 1, .calm = 2s, .steer = steer}});
  }
  bool moves_to(size_t loop, Duration within = 1s) {
    const ProbeCount moved("host.disk_changed_loop");
    wanted = loop;
    return eventually([&] { return moved() == 1; }, within);
  }
  pb::Figures figures() {
    rpc::Network network(stage.env, cluster.handshake());
    pb::FiguresRequest request;
    request.set_disks(true);
    rpc::Caller& peer = network.peer(sim::Cluster::address_of(host(0).name()));
    return world.run(stage.process, peer.call(cluster::kFigures, request, 5s));
  }
  void fill(uint8_t value, uint64_t from, uint64_t to) {
    std::vector<Client::Ticket> tickets;
    for (uint64_t block = from; block < to; block += 64)
      tickets.push_back(client->send_write(block, value, 64));
    for (const Client::Ticket ticket : tickets) ASSERT_TRUE(client->succeeds(ticket));
  }
  // With nothing cached, and once the cleaner has swept.
  std::unique_ptr<Client> reopen_elsewhere() {
    stop_vm();
    detach(/*force=*/true);
    world.run_for(50s);
    world.run(stage.process, sim::check_copies(stage));
    return open_as_tool(2, "d", newcomer());
  }

  std::optional<size_t> wanted;  // for "d"
};
INSTANTIATE_TEST_SUITE_P(Seeds, SeveralLoops, kSeeds);

TEST_P(SeveralLoops, ADiskMovesUnderItsClientInOneTerm) {
  const pb::Disk before = record();
  const ProbeCount moved("host.disk_changed_loop");
  std::vector<Client::Ticket> tickets;
  for (uint64_t block = 0; block < 1000; ++block) {
    wanted = block / 100 % 3;
    tickets.push_back(client->send_write(block, 1 + block % 200));
    world.run_for(5ms);
  }
  EXPECT_EQ(moved(), 9);
  for (const Client::Ticket ticket : tickets) ASSERT_TRUE(client->succeeds(ticket));
  EXPECT_EQ(record().term(), before.term());
  EXPECT_EQ(figures().disks(0).writes(), 1000);
  const auto reader = reopen_elsewhere();
  for (uint64_t block = 0; block < 1000; ++block) ASSERT_EQ(reader->read(block), 1 + block % 200);
}

TEST_P(SeveralLoops, TheMarksOfEveryLoopReachTheMetadata) {
  client->write(5, 7);
  ASSERT_TRUE(moves_to(1));
  EXPECT_EQ(client->read(5), 7);
  world.run_for(1s);
  client->write(6, 8);
  world.run_for(1s);
  EXPECT_EQ(cluster.store().records(meta::marks()).at(0).marks(0).acknowledged(),
            record().destaged() + 1);
}

TEST_P(SeveralLoops, AMigrationsSourceStaysRefusedWhenItsDiskComesBackAndMoves) {
  client->write(0, 1);
  const auto destination = open(1, name_of_next(1), newcomer());
  destination->write(0, 3);
  destination->say_goodbye();
  attach(0);
  wanted = 1;
  world.run_for(1s);
  EXPECT_FALSE(client->succeeds(client->send_write(0, 4)));
  client->say_goodbye();
  ASSERT_TRUE(moves_to(2));
  EXPECT_EQ(open_as_tool(0, "d", newcomer())->read(0), 3);
}

TEST_P(SeveralLoops, AStreamNamesNoSegmentTwice) {
  const ProbeCount segments("straight.pointer");
  for (int round = 0; round < 8; ++round) {
    world.run_for(700ms);
    fill(9, 0, kDiskBlocks);
  }
  ASSERT_TRUE(moves_to(1));
  const ProbeCount pointers("straight.pointer");
  const ProbeCount failures("straight.failed");
  for (int round = 0; round < 8; ++round) fill(8, 0, kDiskBlocks / 2);
  EXPECT_GT(pointers(), 0);
  EXPECT_EQ(failures(), 0);
  EXPECT_GT(segments(), pointers());
  // That destages all, so the floor is the next name.
  ASSERT_TRUE(moves_to(2));
  fill(8, 0, 64);
  ASSERT_TRUE(moves_to(1));
  world.run_for(1s);
  const std::vector<pb::Layer> layers = cluster.store().records(meta::layers());
  EXPECT_GE(std::ranges::find(layers, record().layer(), &pb::Layer::id)->straight_floor(),
            segments());
  const auto reader = reopen_elsewhere();
  for (uint64_t block = 0; block < kDiskBlocks; block += 64)
    ASSERT_EQ(reader->read(block), block < kDiskBlocks / 2 ? 8 : 9);
}

TEST_P(SeveralLoops, NoEpochIsNamedTwice) {
  const auto epoch_after_a_restart = [&] {
    restart(*spare);
    world.run_for(5s);
    client->write(1, 1);
    return record().epochs().rbegin()->id();
  };
  const uint64_t before = epoch_after_a_restart();
  ASSERT_TRUE(moves_to(1));
  EXPECT_GT(epoch_after_a_restart(), before);
}

TEST_P(SeveralLoops, AnAttachmentHoldsAfterAMove) {
  ASSERT_TRUE(moves_to(2));
  const auto twin = open_as_tool(0, "d", newcomer());
  ASSERT_TRUE(moves_to(1));
  EXPECT_FALSE(twin->succeeds(twin->send_write(0, 3)));
  EXPECT_THAT(reset(), HasSubstr("in use on host0"));
  client->write(0, 4);
  twin->say_goodbye();
  client->say_goodbye();
  EXPECT_EQ(reset(), "");
}

TEST_P(SeveralLoops, ADiskStaysWhileAnOrderWaitsForItsClient) {
  ASSERT_TRUE(moves_to(1));
  const pb::Disk before = record();
  for (const size_t loop : {2, 0, 1}) {
    wanted = loop;
    EXPECT_THAT(rename("d", "other"), HasSubstr("in use on host0"));
    EXPECT_FALSE(try_open(1, vms_name, vm->name()));
    world.run_for(1s);
    wanted = (loop + 2) % 3;
    EXPECT_FALSE(try_open(1, vms_name, vm->name()));
    client->write(0, 5);
  }
  EXPECT_EQ(record().term(), before.term());
}

TEST_P(SeveralLoops, WithoutManagersADiskStaysServesAndOpensAgain) {
  ASSERT_TRUE(moves_to(1));
  manager().kill();
  EXPECT_EQ(client->read(0), 2);
  wanted = 2;
  client->write(1, 3);
  for (int i = 0; i < 600; ++i) {
    ASSERT_TRUE(client->succeeds(client->send_read(0), 20ms));
    world.run_for(10ms);
  }
  wires.reset_connections(host(0));
  world.run_for(1s);
  EXPECT_EQ(open(0, vms_name, vm->name())->read(1), 3);
}

TEST_P(SeveralLoops, AStuckLoopIsNotHiddenFromFailover) {
  create("sound");
  const auto neighbour = open_as_tool(0, "sound", newcomer());
  ASSERT_TRUE(moves_to(2));
  client->write(0, 6);
  world.run_for(3s);
  host(0).stuck_thread = "loop2";
  const Duration deadline = world.now() + 3s;
  while (world.now() < deadline && record().owner() == "host0") {
    neighbour->send_write(0, 1);
    world.run_for(5ms);
  }
  EXPECT_NE(record().owner(), "host0");
  const Client::Ticket late = client->send_write(0, 7);
  const auto successor = open(1, attach(1, /*force=*/true), newcomer());
  host(0).stuck_thread.clear();
  EXPECT_FALSE(client->succeeds(late));
  EXPECT_EQ(successor->read(0), 6);
}

TEST_P(SeveralLoops, ALoopThatStallsBrieflyDisturbsNoOther) {
  create("other");
  const auto other = open_as_tool(0, "other", newcomer());
  world.run_for(3s);
  host(0).stuck_thread = "loop1";
  for (int i = 0; i < 100; ++i) {
    ASSERT_TRUE(client->succeeds(client->send_read(9), 5ms));
    world.run_for(10ms);
  }
  host(0).stuck_thread.clear();
  world.run_for(3s);
  other->write(0, 1);
}

TEST_P(SeveralLoops, ClonesOnAllLoopsFetchTheirImageOnce) {
  create("golden");
  const auto builder = open_as_tool(2, "golden", newcomer());
  ASSERT_TRUE(builder->succeeds(builder->send_write(0, 4, 32)));
  snapshot("golden@v1");
  std::vector<std::unique_ptr<Client>> clones;
  for (const std::string name : {"a", "b", "c"}) {
    make_clone("golden@v1", name);
    clones.push_back(open_as_tool(0, name, newcomer()));
  }
  const pb::CacheReport before = figures().host().cache();
  for (const auto& clone : clones) clone->send_read(0, 32 * kBlockBytes);
  for (const auto& clone : clones) ASSERT_TRUE(clone->succeeds(1));
  const pb::HostReport after = figures().host();
  EXPECT_EQ(after.disks(), 4);
  EXPECT_EQ(after.cache().read_bytes() - before.read_bytes(), 96 * kBlockBytes);
  EXPECT_EQ(after.cache().node_read_bytes() - before.node_read_bytes(), 32 * kBlockBytes);
  EXPECT_EQ(after.cache().memory_bytes() - before.memory_bytes(), 32 * kBlockBytes);
}

TEST_P(SeveralLoops, ACloneOnAFurtherLoopReadsItsImageWithoutAManager) {
  create("golden");
  open_as_tool(2, "golden", newcomer())->write(5, 4);
  snapshot("golden@v1");
  make_clone("golden@v1", "a");
  const auto clone = open_as_tool(0, "a", newcomer());
  manager().kill();
  const ProbeCount passed_on("cache.read_through_first_loop");
  EXPECT_EQ(clone->read(5), 4);
  EXPECT_EQ(passed_on(), 1);
}

TEST_P(SeveralLoops, ALoopWithNoDisksRestsAndItsCountsRemain) {
  ASSERT_TRUE(moves_to(1));
  client->write(0, 1);
  const uint64_t written = figures().host().written_bytes();
  ASSERT_TRUE(moves_to(0));
  const ProbeCount rested("host.loop_rested");
  world.run_for(3s);
  EXPECT_EQ(rested(), 1);
  EXPECT_EQ(figures().host().written_bytes(), written);
  ASSERT_TRUE(moves_to(1));
  EXPECT_EQ(client->read(0), 1);
}

}  // namespace
}  // namespace millpond::host
