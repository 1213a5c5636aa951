// When the acknowledgement of a log's kernel may confirm a read.
#include "protocol/log/protocol.h"
#include "protocol/log/tripwire.h"
#include "protocol/meta/keys.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class Tripwired : public Site {
 protected:
  Tripwired() { client->write(0, 1); }

  // How many of a hundred reads needed no notice, once there has been time to lay tripwires.
  uint64_t reads_by_tripwire(Client& reader) {
    for (int i = 0; i < 20; ++i, world.run_for(20ms)) reader.read(0);
    const ProbeCount confirmed("appender.reads_by_tripwire");
    for (int i = 0; i < 100; ++i) reader.read(0);
    return confirmed();
  }
  void lay_tripwires() {
    ASSERT_GE(reads_by_tripwire(*client), 98U);
    world.run_for(1ms);
  }

  void stop_with_its_clock() {
    host(0).pause();
    host(0).set_drift(-0.999);
    wires.isolate(host(0));
  }
  void write_elsewhere() {
    attach(1, /*force=*/true);
    open(1)->write(0, 2);
  }
  void fence(const std::string& disk) {
    pb::SurveyRequest survey;
    survey.mutable_successor()->set_disk(record(disk).id());
    survey.mutable_successor()->set_term(record(disk).term() + 1);
    for (const pb::Node& node : cluster.store().records(meta::nodes()))
      world.run(stage.process,
                stage.network.peer(node.log_address()).call(log::kSurvey, survey, 5s));
  }
  // Only the nodes' kernels can tell it anything, so no notice or renewal gives the loss away.
  void wake_before_stopped_nodes() {
    for (sim::Member* node : nodes()) node->process.pause();
    wires.cut(host(0), manager());
    host(0).set_drift(0);
    host(0).resume();
    wires.rejoin(host(0));
  }
  void expect_no_old_bytes() {
    wake_before_stopped_nodes();
    std::vector<Client::Ticket> reads;
    for (; reads.size() < 100; world.run_for(10ms)) reads.push_back(client->send_read(0));
    world.run_for(2s);
    EXPECT_TRUE(std::ranges::none_of(reads, std::bind_front(&Client::has_succeeded, client.get())));
  }

  sim::Tripwires& tripwires = wires.tripwires;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Tripwired, kSeeds);

TEST_P(Tripwired, ReadsWakeNoLog) {
  lay_tripwires();
  for (sim::Member* node : nodes()) node->process.pause();
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(client->succeeds(client->send_read(0), 2ms));
}

TEST_P(Tripwired, TheyRenewNoLease) {
  lay_tripwires();
  for (sim::Member* node : nodes()) node->process.pause();
  for (int i = 0; i < 100; ++i, world.run_for(10ms)) client->send_read(0);
  EXPECT_FALSE(client->succeeds(client->send_read(0), 1s));
}

TEST_P(Tripwired, AFenceCutsThemThoughItsResetIsLost) {
  lay_tripwires();
  tripwires.reset_loss = 1;
  stop_with_its_clock();
  write_elsewhere();
  expect_no_old_bytes();
}

TEST_P(Tripwired, ARestartOutlastsTheAnchorsOfTheFormerProcess) {
  lay_tripwires();
  tripwires.outlive_by = 12s;
  stop_with_its_clock();
  for (sim::Member* node : nodes()) node->process.kill();
  for (sim::Member* node : nodes()) restart(*node);
  write_elsewhere();
  expect_no_old_bytes();
}

TEST_P(Tripwired, AnAcknowledgementCountsOnlyForTheReadsBeforeItsBytes) {
  lay_tripwires();
  wires.latency = {200us, 200us};
  for (const sim::Member* node : nodes()) wires.cut_one_way(node->process, host(0));
  const Client::Ticket before = client->send_read(0);
  world.run_for(500us);
  stop_with_its_clock();
  tripwires.reset_loss = 1;
  write_elsewhere();
  for (const sim::Member* node : nodes()) wires.cut_one_way(host(0), node->process);
  wake_before_stopped_nodes();
  const Client::Ticket after = client->send_read(0);
  world.run_for(30ms);
  for (const sim::Member* node : nodes()) wires.heal_one_way(node->process, host(0));
  EXPECT_TRUE(client->succeeds(before));
  EXPECT_FALSE(client->succeeds(after, 3s));
}

TEST_P(Tripwired, BytesThatNeverArriveConfirmNothing) {
  lay_tripwires();
  for (const sim::Member* node : nodes()) wires.cut_one_way(host(0), node->process);
  EXPECT_FALSE(client->succeeds(client->send_read(0), 3s));
}

// The second disk has not been read, and so its fence cuts nothing.
TEST_P(Tripwired, TheyConfirmOnlyTheDisksThatAreTied) {
  lay_tripwires();
  create("other");
  const std::unique_ptr<Client> other = open(0, "other");
  other->write(0, 1);
  stop_with_its_clock();
  fence("other");
  wake_before_stopped_nodes();
  EXPECT_TRUE(client->succeeds(client->send_read(0), 5ms));
  EXPECT_FALSE(other->succeeds(other->send_read(0), 3s));
}

TEST_P(Tripwired, ALogTiesNoTermThatItHasFenced) {
  const pb::Node node = cluster.store().records(meta::nodes())[0];
  rpc::Caller& log = stage.network.peer(node.log_address());
  const auto wire =
      world.run(stage.process, TripwireEnv::of(stage.env).lay_tripwire(node.log_address()));
  pb::AnchorRequest anchor;
  anchor.set_node(node.id());
  anchor.set_name(wire->name());
  anchor.set_key(std::string(kTripwireKeyBytes, 'k'));
  pb::TieRequest tie;
  tie.set_anchor(world.run(stage.process, log.call(log::kAnchor, anchor, 1s)).anchor());
  pb::SurveyRequest survey;
  survey.mutable_successor()->set_disk(7);
  survey.mutable_successor()->set_term(2);
  world.run(stage.process, log.call(log::kSurvey, survey, 5s));
  *tie.add_disks() = survey.successor();
  EXPECT_EQ(world.run(stage.process, log.call(log::kTie, tie, 1s)).tied_size(), 1);
  tie.mutable_disks(0)->set_term(1);
  EXPECT_EQ(world.run(stage.process, log.call(log::kTie, tie, 1s)).tied_size(), 0);
}

TEST_P(Tripwired, AnotherDisksTakeoverOnlyInterruptsThem) {
  create("other");
  const std::unique_ptr<Client> other = open(0, "other");
  other->write(0, 1);
  lay_tripwires();
  const ProbeCount cuts("log.tripwire_cut");
  tripwires.reset_loss = 1;
  stop_with_its_clock();
  fence("other");
  EXPECT_GE(cuts(), 2U);
  host(0).set_drift(0);
  host(0).resume();
  wires.rejoin(host(0));
  for (int i = 0; i < 100; ++i, world.run_for(50ms))
    ASSERT_TRUE(client->succeeds(client->send_read(0), 10ms));
  lay_tripwires();
}

TEST_P(Tripwired, BehindAProxyReadsGetNotices) {
  tripwires.proxied.insert(&host(0));
  const ProbeCount tries("appender.tripwire_failed");
  EXPECT_EQ(reads_by_tripwire(*client), 0U);
  for (int i = 0; i < 600; ++i, world.run_for(100ms))
    ASSERT_TRUE(client->succeeds(client->send_read(0), 2ms));
  EXPECT_LE(tries(), 2U * 12);
}

TEST_P(Tripwired, AProxyThatComesLaterCannotAcknowledge) {
  lay_tripwires();
  stop_with_its_clock();
  tripwires.proxied.insert(&host(0));
  write_elsewhere();
  expect_no_old_bytes();
}

TEST_P(Tripwired, AProxyIsFoundOutThoughTheHostsStackDoesNotSign) {
  tripwires.proxied.insert(&host(0));
  tripwires.unsigning.insert(&host(0));
  EXPECT_EQ(reads_by_tripwire(*client), 0U);
}

TEST_P(Tripwired, LogsThatAreFarAwayGetNone) {
  wires.latency = {5ms, 5ms};
  host(0).kill();
  world.run_for(10s);
  attach(1, /*force=*/true);
  EXPECT_EQ(reads_by_tripwire(*open(1)), 0U);
}

class TripwiredAtRandom : public Tripwired {};
INSTANTIATE_TEST_SUITE_P(Seeds, TripwiredAtRandom, testing::Range(1, 25));

TEST_P(TripwiredAtRandom, AHostThatStoodStillGivesNoOldBytes) {
  sim::Random& random = world.random();
  lay_tripwires();
  tripwires.reset_loss = random.one_of({0.0, 0.5, 1.0});
  tripwires.outlive_by = random.one_of<Duration>({0s, 2s, 8s});
  for (uint64_t left = random.below(4); left > 0; --left) {
    client->send_read(0);
    world.run_for(random.between(0us, 300us));
  }
  stop_with_its_clock();
  if (random.chance(0.3)) tripwires.proxied.insert(&host(0));
  // A takeover does without one log, whose tripwire then holds.
  const std::array<sim::Member*, 3> all = nodes();
  const sim::Member* spared = random.chance(0.5) ? random.pick(all) : nullptr;
  for (sim::Member* node : all) {
    if (node == spared) {
      node->process.pause();
    } else if (spared == nullptr && random.chance(0.5)) {
      if (random.chance(0.3)) node->process.cut_power();
      restart(*node);
    }
  }
  write_elsewhere();
  expect_no_old_bytes();
}

}  // namespace
}  // namespace millpond::host
