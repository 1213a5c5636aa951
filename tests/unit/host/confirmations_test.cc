// What confirming a read costs, and which answers of the logs count for it.
#include "protocol/cluster/level.h"
#include "protocol/log/confirmation.h"
#include "protocol/meta/keys.h"
#include "sim/cluster/audit.h"
#include "sim/cluster/tool.h"
#include "unit/host/site.h"
#include "unit/keys/plan.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

using log::Confirmation;

std::optional<Confirmation> as_confirmation(const Bytes& message) {
  try {
    return Confirmation::decode(message);
  } catch (const Error&) {
    return std::nullopt;
  }
}

class Confirming : public Site {
 protected:
  Confirming() {
    client->write(0, 1);
    EXPECT_EQ(client->read(0), 1);
    world.run_for(1s);
  }

  void count_notices() {
    for (sim::Member* node : nodes()) {
      node->process.on_received = [this, node](const Bytes& message) {
        if (as_confirmation(message)) ++notices[node];
      };
    }
  }

  // The host's clock stands still meanwhile, and nothing reaches it afterwards but the logs.
  void lose_the_disk() {
    host(0).pause();
    host(0).set_drift(-0.999);
    wires.isolate(host(0));
    attach(1, /*force=*/true);
    open(1)->write(0, 2);
    wires.cut(host(0), manager());
    host(0).set_drift(0);
    host(0).resume();
    wires.rejoin(host(0));
  }

  // Each answer comes as if no log had fenced the disk, and is then changed further.
  void expect_no_read_by(const std::function<void(Confirmation&)>& change, bool is_intact = true) {
    lose_the_disk();
    int changed = 0;
    host(0).on_received = [&](Bytes message) {
      std::optional<Confirmation> answer = as_confirmation(message);
      if (!answer) return;
      ++changed;
      answer->disks[0].is_fenced = 0;
      change(*answer);
      const size_t size = message.size() - (is_intact ? 0 : sizeof(uint32_t));
      std::copy_n(answer->encode().data(), size, message.mutable_data());
    };
    EXPECT_FALSE(client->succeeds(client->send_read(0)));
    host(0).on_received = nullptr;
    EXPECT_GT(changed, 0);
  }

  std::map<const sim::Member*, int> notices;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Confirming, kSeeds);

TEST_P(Confirming, AReadSendsOneNoticeToEachOfTwoLogs) {
  count_notices();
  for (int i = 0; i < 100; ++i) client->read(0);
  // A regular renewal may answer a read before its round begins.
  EXPECT_NEAR(notices[first], 100, 1);
  EXPECT_NEAR(notices[second], 100, 1);
  EXPECT_EQ(notices[spare], 0);
}

TEST_P(Confirming, TheReadsOfManyDisksShareANotice) {
  std::vector<std::unique_ptr<Client>> clients;
  for (int i = 0; i < 16; ++i) {
    create(fmt::format("other{}", i));
    clients.push_back(open(0, fmt::format("other{}", i)));
    clients.back()->read(0);
  }
  wires.latency = {300us, 300us};
  count_notices();
  std::vector<Client::Ticket> reads;
  reads.reserve(clients.size());
  for (const auto& each : clients) reads.push_back(each->send_read(0));
  for (size_t i = 0; i < reads.size(); ++i) EXPECT_TRUE(clients[i]->succeeds(reads[i], 3ms));
  EXPECT_LE(notices[first], 2);
}

TEST_P(Confirming, AReadWaitsForOneRoundTripToLogsThatAreFarAway) {
  wires.latency = {2ms, 2ms};
  host(0).kill();
  world.run_for(10s);
  attach(1, /*force=*/true);
  const std::unique_ptr<Client> far = open(1);
  for (int i = 0; i < 100; ++i) far->read(0);
  const Duration began = world.now();
  far->read(0);
  const Duration alone = world.now() - began;

  const Client::Ticket ahead = far->send_read(0);
  world.run_for(1ms);
  EXPECT_TRUE(far->succeeds(far->send_read(0), alone + 500us));
  EXPECT_TRUE(far->has_succeeded(ahead));

  count_notices();
  for (int i = 0; i < 400; ++i, world.run_for(100us)) far->send_read(0);
  for (const auto& [log, count] : notices) EXPECT_LE(count, 62) << "six in a round trip";
}

TEST_P(Confirming, ASilentLogDelaysFewReads) {
  const ProbeCount late("appender.confirmation_late");
  first->process.pause();
  for (int i = 0; i < 500; ++i) ASSERT_TRUE(client->succeeds(client->send_read(0), 5ms));
  EXPECT_GE(late(), 1U);
  EXPECT_LE(late(), 5U);
}

TEST_P(Confirming, ALogThatHasFencedTheDiskSaysSo) {
  lose_the_disk();
  EXPECT_FALSE(client->succeeds(client->send_read(0)));
  EXPECT_FALSE(client->is_open());
}

TEST_P(Confirming, AnAnswerCountsOnlyForTheReadsBeforeItsNotice) {
  for (const sim::Member* node : nodes()) wires.cut_one_way(node->process, host(0));
  const Client::Ticket before = client->send_read(0);
  world.run_for(1ms);
  for (const sim::Member* node : nodes()) wires.cut_one_way(host(0), node->process);
  lose_the_disk();
  const Client::Ticket after = client->send_read(0);
  world.run_for(30ms);
  for (const sim::Member* node : nodes()) wires.heal_one_way(node->process, host(0));
  EXPECT_TRUE(client->succeeds(before));
  EXPECT_FALSE(client->succeeds(after));
}

TEST_P(Confirming, ADamagedAnswerConfirmsNothing) {
  expect_no_read_by([](Confirmation& /*answer*/) {}, /*is_intact=*/false);
}

TEST_P(Confirming, ALogThatHasRestartedConfirmsNothing) {
  expect_no_read_by([](Confirmation& answer) { answer.head.boot[0] ^= 1; });
}

TEST_P(Confirming, AnAnswerToAnotherLoopConfirmsNothing) {
  expect_no_read_by([](Confirmation& answer) { ++answer.head.requester; });
}

TEST_P(Confirming, AnAnswerForAnotherTermConfirmsNothing) {
  expect_no_read_by([](Confirmation& answer) { ++answer.disks[0].term; });
}

// A node of 0.8.4 would ignore the notice, and each read would wait for a regular renewal.
TEST(ConfirmingInAnUpgrade, IsByACallThatNamesOnlyTheDisksThatWait) {
  sim::World world(1);
  sim::Plan plan = keys::make_plan(/*nodes=*/3, /*managers=*/1);
  plan.confirm_reads = true;
  sim::Stage stage(world, plan);
  sim::hold_back_upgrade(stage, cluster::kOldestLevel);
  world.run_for(10s);
  std::vector<std::unique_ptr<Client>> clients;
  const auto add_disk = [&] {
    pb::CreateDiskRequest request;
    request.set_name(fmt::format("d{}", clients.size()));
    request.set_size(kMiB);
    world.run(stage.process, stage.admin.call(admin::kCreateDisk, request));
    const std::string host = sim::Cluster::host_name(0);
    const std::string name =
        world.run(stage.process, sim::name_for_tool(stage, request.name(), host, sim::kOldProgram));
    auto stream = world.run(stage.process,
                            world.wires().connect(stage.process, sim::Cluster::socket_of(host)));
    clients.push_back(std::make_unique<Client>(
        stage, world.run(stage.process, sim::NbdClient::open(std::move(stream), name, true))));
    clients.back()->write(0, 1);
  };
  const auto bytes_for_reads = [&] {
    uint64_t bytes = 0;
    const std::vector<sim::Member*> nodes = stage.cluster.members(sim::Role::kNode);
    for (sim::Member* node : nodes) {
      node->process.on_received = [&](const Bytes& message) {
        EXPECT_FALSE(as_confirmation(message));
        bytes += message.size();
      };
    }
    for (int i = 0; i < 200; ++i) EXPECT_TRUE(clients[0]->succeeds(clients[0]->send_read(0), 5ms));
    for (sim::Member* node : nodes) node->process.on_received = nullptr;
    return bytes;
  };
  add_disk();
  const uint64_t alone = bytes_for_reads();
  while (clients.size() < 30) add_disk();
  EXPECT_LT(bytes_for_reads(), 2 * alone);

  // The logs alone tell the host that it has lost the disk.
  sim::Process& host = stage.cluster.members(sim::Role::kHost)[0]->process;
  host.pause();
  host.set_drift(-0.999);
  pb::SurveyRequest survey;
  for (const pb::Disk& disk : stage.cluster.store().records(meta::disks())) {
    survey.mutable_successor()->set_disk(disk.id());
    survey.mutable_successor()->set_term(disk.term() + 1);
    if (disk.name() != "d0") continue;
    for (const pb::Node& node : stage.cluster.store().records(meta::nodes()))
      world.run(stage.process,
                stage.network.peer(node.log_address()).call(log::kSurvey, survey, 5s));
  }
  host.set_drift(0);
  host.resume();
  EXPECT_FALSE(clients[0]->succeeds(clients[0]->send_read(0), 1s));
}

}  // namespace
}  // namespace millpond::host
