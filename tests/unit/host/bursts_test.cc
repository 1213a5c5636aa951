// Moments at which every host wants the same thing. None may cost more because of what it sets off.
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class AfterAPowerCut : public Site {
 protected:
  // Host 0 is then the last to reach the nodes.
  void restart_all_with_etcd_late_by(Duration delay) {
    for (sim::Member* member : cluster.members()) member->process.cut_power();
    wires.isolate(cluster.store_process());
    for (const sim::Member* node : nodes()) wires.cut(host(0), node->process);
    world.run_for(1s);
    for (sim::Member* member : cluster.members()) cluster.start(*member);
    world.run_for(delay);
    wires.rejoin(cluster.store_process());
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, AfterAPowerCut, kSeeds);

TEST_P(AfterAPowerCut, AHostKeepsItsDisksHoweverLateEtcdIs) {
  client->write(0, 1);
  const ProbeCount moves("manager.failover");
  for (const Duration delay : {0s, 6s, 60s}) {
    restart_all_with_etcd_late_by(delay);
    world.run_for(20s);
    wires.heal_all();
    world.run_for(40s);
    ASSERT_EQ(moves(), 0) << delay / 1s;
  }
  EXPECT_EQ(open(0)->read(0), 1);
}

TEST_P(AfterAPowerCut, AHostThatNeverReachesTheNodesLosesThemInTheEnd) {
  restart_all_with_etcd_late_by(6s);
  EXPECT_TRUE(eventually([&] { return record().owner() != host(0).name(); }, 35s));
}

class ManyHosts : public Site {
 protected:
  static constexpr size_t kNodes = 16;
  static constexpr size_t kHosts = 40;

  ManyHosts() {
    for (size_t i = 3; i < kNodes; ++i) cluster.add(sim::Role::kNode);
    for (size_t i = 3; i < kHosts; ++i) cluster.add(sim::Role::kHost);
    world.run_for(15s);
  }
  uint64_t connections() const { return cluster.handshake().greetings; }
};
INSTANTIATE_TEST_SUITE_P(Seeds, ManyHosts, testing::Values(1));

TEST_P(ManyHosts, OpenTheirDisksWithoutConnectingToEveryPool) {
  const uint64_t before = connections();
  for (size_t i = 0; i < kHosts; ++i) {
    create(fmt::format("d{}", i));
    open(i, fmt::format("d{}", i));
  }
  world.run_for(1s);
  EXPECT_LT(connections() - before, 7 * kHosts);
}

TEST_P(ManyHosts, TryTheirLinksInTurnAndOnConnectionsThatTheyHave) {
  const uint64_t connections_before = connections();
  std::vector<uint64_t> sent;  // so far, in each millisecond
  bool answered = false;
  const std::function<void()> sample = [&] {
    sent.push_back(wires.bytes_sent());
    if (!answered) world.after(1ms, sample);
  };
  sample();
  EXPECT_EQ(command(admin::kStatus, {}).health(), "ok");
  answered = true;
  world.run_for(2ms);
  EXPECT_LT(connections() - connections_before, 100);
  uint64_t peak = 0;
  for (size_t i = 1; i < sent.size(); ++i) peak = std::max(peak, sent[i] - sent[i - 1]);
  EXPECT_LT(peak, (sent.back() - sent.front()) / 8);
}

class LateAnswers : public Site {
 protected:
  uint64_t hurried_after_a_pause_of(const std::vector<sim::Member*>& members) {
    const ProbeCount hurried("cluster.probe_hurried");
    for (const sim::Member* member : members) member->process.pause();
    world.run_for(600ms);
    for (const sim::Member* member : members) member->process.resume();
    world.run_for(12s);
    return hurried();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LateAnswers, kSeeds);

TEST_P(LateAnswers, HurryProbesOnlyToANodeThatIsLaterThanTheOthers) {
  EXPECT_EQ(hurried_after_a_pause_of({first, second, spare}), 0);
  EXPECT_GT(hurried_after_a_pause_of({spare}), 1000);
}

}  // namespace
}  // namespace millpond::host
