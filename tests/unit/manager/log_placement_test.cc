// The stored assignment of logs, as real managers keep it.
#include <absl/algorithm/container.h>
#include <ranges>

#include "protocol/cluster/methods.h"
#include "unit/manager/site.h"
#include "unit/probe_count.h"

namespace millpond::manager {
namespace {

class Dealing : public Site {
 protected:
  using Hands = std::map<std::string, std::vector<NodeId>>;
  static constexpr int kNodes = 8;

  explicit Dealing(int host_count = 32) {
    start(3, kNodes, host_count);
    for (auto& [name, host] : hosts) host.report.set_disks(10);
    world.run_for(3s);
  }

  // As the hosts were last told.
  Hands hands() {
    Hands all;
    for (const auto& [name, host] : hosts) {
      const auto& logs = host.uplink->directory().view().logs();
      all[name].assign(logs.begin(), logs.end());
    }
    return all;
  }
  ptrdiff_t moved_since(const Hands& before) {
    const Hands now = hands();
    return std::ranges::count_if(before,
                                 [&](auto& each) { return now.at(each.first) != each.second; });
  }
  // What `rates` says, in MB/s.
  void write_for(Duration time) {
    for (; time > 0s; time -= 1s) {
      world.run_for(1s);
      for (auto& [name, host] : hosts) {
        host.report.set_written_bytes(host.report.written_bytes() +
                                      rates[name] * uint64_t{1'000'000});
        host.report.set_clock_ns(world.now().count());
      }
    }
  }
  double most_over_mean() {
    std::map<NodeId, double> loads;
    for (const auto& [name, logs] : hands()) {
      for (const NodeId node : logs | std::views::take(2)) loads[node] += rates[name];
    }
    const auto values = loads | std::views::values;
    return std::ranges::max(values) * kNodes / absl::c_accumulate(values, 0.0);
  }

  std::map<std::string, uint32_t> rates;
};

TEST_F(Dealing, OutlastsEveryManagerAndEtcdAndNewHosts) {
  const Hands before = hands();
  for (const char* name : {"m0", "m1", "m2"}) process(name).kill();
  start_manager("m2");
  start_host("a", "a");
  world.run_for(25s);
  EXPECT_EQ(moved_since(before), 0);
  EXPECT_EQ(hands().at("a").size(), 3);

  start_manager("m0");
  world.run_for(5s);
  store.available = false;
  process("m2").kill();
  process("n0").kill();
  world.run_for(10s);
  EXPECT_EQ(nodes_up(), "n1 n2 n3 n4 n5 n6 n7");
  EXPECT_EQ(moved_since(before), 0);
}

TEST_F(Dealing, ADrainingNodeLosesItsHostsAndNoOtherDoes) {
  const Hands before = hands();
  ask(admin::kDrainNode, about<pb::MemberRequest>("n3"));
  world.run_for(25s);
  for (const auto& [name, logs] : hands()) {
    EXPECT_FALSE(absl::c_linear_search(logs, nodes["n3"].id));
    EXPECT_EQ(logs != before.at(name), absl::c_linear_search(before.at(name), nodes["n3"].id));
  }
}

TEST_F(Dealing, FollowsPeaksAFewHostsAMinuteAndKeepsThemWhileAllAreIdle) {
  for (const auto& [name, logs] : hands()) {
    rates[name] = logs[0] == 1 || logs[1] == 1 ? 4 : 1;
  }
  ASSERT_GT(most_over_mean(), 2);
  write_for(1min);
  const ProbeCount moves("manager.log_relieved");
  world.run_for(1min);
  EXPECT_LE(moves(), 6);
  world.run_for(1min);
  EXPECT_LE(most_over_mean(), 1.2);
  const Hands even = hands();
  world.run_for(30s);
  EXPECT_EQ(moved_since(even), 0);
}

class DealingToMany : public Dealing {
 protected:
  DealingToMany() : Dealing(128) {}
};

TEST_F(DealingToMany, AQuarterOfTheLogsTakeTheirShareWithinTwoMinutesOfTheirReturn) {
  for (const auto& [name, logs] : hands()) rates[name] = 1;
  for (const char* name : {"n0", "n1"}) process(name).kill();
  world.run_for(10s);
  ASSERT_GT(most_over_mean(), 1.3);
  for (const char* name : {"n0", "n1"}) start_node(name, name);
  world.run_for(2min);
  EXPECT_LE(most_over_mean(), 1.2);
}

TEST_F(Dealing, APairThatAHostUsesGetsAGroup) {
  for (int i = kNodes; i < 40; ++i) start_node(fmt::format("n{}", i), fmt::format("n{}", i));
  const auto pairs = [&] {
    std::set<std::set<NodeId>> all;
    for (const pb::Group& group : records(meta::groups()))
      all.emplace(group.nodes().begin(), group.nodes().end());
    return all;
  };
  world.run_for(5s);
  NodeId stranger = 3;
  while (pairs().contains({1, stranger})) ++stranger;
  Host& host = hosts["h0"];
  host.report.set_hand(host.uplink->directory().view().hand());
  for (const NodeId node : {NodeId{1}, stranger, NodeId{2}}) host.report.add_own_logs(node);
  world.run_for(4s);
  EXPECT_EQ(hands().at("h0"), (std::vector<NodeId>{1, stranger, 2}));
  EXPECT_TRUE(pairs().contains({1, stranger}));
}

}  // namespace
}  // namespace millpond::manager
