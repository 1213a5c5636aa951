// A site with so many hosts that they rest between heartbeats, and are sent differences.
#include "protocol/cluster/methods.h"
#include "unit/manager/site.h"

namespace millpond::manager {
namespace {

class LargeSite : public Site {
 protected:
  static constexpr int kHosts = 600;

  LargeSite() {
    start(2, 3, kHosts);
    world.run_for(2s);
  }

  ptrdiff_t hosts_up() {
    const pb::ClusterStatus status = ask(admin::kStatus);
    return std::ranges::count(status.hosts(), true, &pb::HostStatus::up);
  }
};

TEST_F(LargeSite, RestingHostsAreUpKeepTheirNamesAndFailOverAsQuickly) {
  const Duration asked = world.now();
  EXPECT_EQ(hosts_up(), kHosts);
  EXPECT_LT(world.now() - asked, 600ms);

  // At any point of their rest.
  for (int i = 10; i < 20; ++i, world.run_for(250ms)) {
    start_host(fmt::format("twin{}", i), fmt::format("h{}", i));
  }
  world.run_for(3s);
  for (int i = 10; i < 20; ++i) EXPECT_TRUE(hosts[fmt::format("twin{}", i)].refusal) << i;

  desktops(30, "h0");
  process("h0").cut_power();
  world.run_for(1900ms);
  EXPECT_EQ(owned("h0"), 0);
  EXPECT_EQ(hosts_up(), kHosts - 1);

  process("m0").kill();
  start_manager("m0");
  world.run_for(3100ms);
  process("m1").kill();
  EXPECT_EQ(hosts_up(), kHosts - 1);
}

using Differences = Site;

TEST_F(Differences, AProcessWithARecentListOfNodesIsSentUsageAndThoseThatChanged) {
  start(1, 12, 1);
  world.run_for(5s);
  pb::Pulse pulse;
  pulse.set_want_view(true);
  const pb::PulseReply first = ask(cluster::kPulse, pulse);
  pulse.set_nodes_tag(first.nodes_tag());
  for (auto& [name, node] : nodes) node.used_bytes = node.id * kGiB;
  process("n3").kill();
  world.run_for(5s);

  // A process of the first release does not say that it takes changes.
  const pb::PulseReply whole = ask(cluster::kPulse, pulse);
  ASSERT_EQ(whole.view().nodes_size(), 12);
  pulse.set_takes_changed_nodes(true);
  const pb::PulseReply changes = ask(cluster::kPulse, pulse);
  ASSERT_EQ(changes.view().nodes_size(), 1);
  EXPECT_EQ(changes.view().nodes(0).node().name(), "n3");

  const pb::ClusterView& followed = hosts["h0"].uplink->directory().view();
  ASSERT_EQ(followed.nodes_size(), 12);
  for (int i = 0; i < 12; ++i) {
    EXPECT_EQ(followed.nodes(i).SerializeAsString(), whole.view().nodes(i).SerializeAsString());
  }
  start_node("n12", "n12");
  world.run_for(1s);
  EXPECT_EQ(ask(cluster::kPulse, pulse).view().nodes_size(), 13);
}

TEST_F(Differences, AManagerNoticesARemovalThatComesWithAnArrival) {
  start(2, 3, 3);
  pb::Host arrival;
  arrival.set_name("new");
  process("h1").kill();
  meta::Transaction transaction({process("operator").env(), store});
  transaction.erase(meta::hosts() / "h1");
  transaction.put(meta::hosts() / "new", arrival);
  world.run(process("operator"), transaction.commit());
  const pb::ClusterStatus status = ask(admin::kStatus);
  std::string names;
  for (const pb::HostStatus& host : status.hosts()) names += host.name() + " ";
  EXPECT_EQ(names, "h0 h2 new ");
}

}  // namespace
}  // namespace millpond::manager
