#include "manager/membership/log_deal.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>
#include <set>

namespace millpond::manager {
namespace {

Roster::Records site_of(int hosts, int nodes, int domains = 1000) {
  Roster::Records records;
  records.cluster.set_copies(2);
  for (int i = 0; i < hosts; ++i) records.hosts[fmt::format("host{}", i)] = {};
  for (int i = 0; i < nodes; ++i) {
    pb::Node& node = records.nodes.emplace_back();
    node.set_id(i + 1);
    node.set_domain(fmt::format("rack{}", i % domains));
  }
  return records;
}

std::map<NodeId, int> loads_of(const Roster::Records& records, int count = 2) {
  LogDeal deal;
  deal.update(records);
  std::map<NodeId, int> loads;
  for (const auto& [name, host] : records.hosts) {
    const std::vector<NodeId> hand = deal.of(name);
    for (const NodeId node : hand | std::views::take(count)) ++loads[node];
  }
  return loads;
}

int hosts_moved(const Roster::Records& before, const Roster::Records& after) {
  LogDeal deal;
  deal.update(before);
  const LogDeal old = deal;
  deal.update(after);
  return static_cast<int>(std::ranges::count_if(
      before.hosts, [&](const auto& host) { return old.of(host.first) != deal.of(host.first); }));
}

TEST(LogDeal, NoLogGetsMoreThanOneHostAboveItsShare) {
  for (const int nodes : {3, 6, 24, 100, 1000}) {
    const auto loads = loads_of(site_of(4 * nodes, nodes));
    EXPECT_LE(std::ranges::max(loads | std::views::values), 9) << nodes << " nodes";
    const auto with_spares = loads_of(site_of(4 * nodes, nodes), 3);
    EXPECT_LE(std::ranges::max(with_spares | std::views::values), 13) << nodes << " nodes";
  }
}

TEST(LogDeal, TheLastHostIsNotLeftWithOneFreeLog) {
  for (NodeId draw = 0; draw < 100; ++draw) {
    Roster::Records records = site_of(3, 3);
    for (pb::Node& node : records.nodes) node.set_id(node.id() + 3 * draw);
    ASSERT_EQ(std::ranges::max(loads_of(records) | std::views::values), 2) << draw;
  }
}

TEST(LogDeal, TheHostsOfALogThatFailsGoToDifferentSpares) {
  size_t doubled = 0;
  for (NodeId draw = 0; draw < 100; ++draw) {
    Roster::Records records = site_of(16, 8);
    for (pb::Node& node : records.nodes) node.set_id(node.id() + 8 * draw);
    LogDeal deal;
    deal.update(records);
    std::set<std::pair<NodeId, NodeId>> heirs;
    for (const auto& [name, host] : records.hosts) {
      const std::vector<NodeId> hand = deal.of(name);
      for (const size_t i : {0, 1}) doubled += heirs.emplace(hand.at(i), hand.at(2)).second ? 0 : 1;
    }
  }
  EXPECT_EQ(doubled, 0U);
}

TEST(LogDeal, FirstChoicesAreAGroupAndStayEven) {
  constexpr int kNodes = 132;
  Roster::Records records = site_of(4 * kNodes, kNodes);
  std::set<std::set<NodeId>> pairs;
  for (NodeId node = 0; node < kNodes; ++node) {
    for (const NodeId step : {1, 3, 7, 12, 20, 33, 47, 61}) {
      pb::Group& group = records.groups.emplace_back().record;
      group.add_nodes(node + 1);
      group.add_nodes((node + step) % kNodes + 1);
      pairs.emplace(group.nodes().begin(), group.nodes().end());
    }
  }
  LogDeal deal;
  deal.update(records);
  size_t fits = 0;
  for (const auto& [name, host] : records.hosts) {
    const std::vector<NodeId> hand = deal.of(name);
    EXPECT_TRUE(pairs.contains({hand.at(0), hand.at(1)})) << name;
    fits += pairs.count({hand.at(0), hand.at(2)}) + pairs.count({hand.at(1), hand.at(2)});
  }
  // A spare drawn at random would make a group with one first choice in eight.
  EXPECT_GT(fits, records.hosts.size() * 3 / 4);
  EXPECT_LE(std::ranges::max(loads_of(records) | std::views::values), 9);
}

TEST(LogDeal, CopiesGoToDifferentDomainsEvenIfThatOverloadsOne) {
  EXPECT_EQ(loads_of(site_of(30, 3, 2)).at(2), 30);
}

TEST(LogDeal, LeavesOutDrainingNodes) {
  Roster::Records records = site_of(30, 4);
  records.nodes[0].set_draining(true);
  EXPECT_FALSE(loads_of(records).contains(1));
}

TEST(LogDeal, MostHostsKeepTheirLogsWhenTheClusterGrows) {
  EXPECT_LT(hosts_moved(site_of(400, 90), site_of(401, 90)), 40);
  EXPECT_LT(hosts_moved(site_of(400, 90), site_of(400, 91)), 80);
}

TEST(LogDeal, GivesWhatThereIs) {
  LogDeal deal;
  deal.update(site_of(1, 0));
  EXPECT_TRUE(deal.of("host0").empty());
  deal.update(site_of(1, 1));
  EXPECT_EQ(deal.of("host0"), std::vector<NodeId>{1});
  EXPECT_TRUE(deal.of("stranger").empty());
}

}  // namespace
}  // namespace millpond::manager
