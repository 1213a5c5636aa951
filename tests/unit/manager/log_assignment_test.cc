#include "manager/placement/log_assignment.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "manager/membership/absences.h"
#include "manager/placement/peaks.h"
#include "sim/world/random.h"

namespace millpond::manager {
namespace {

using State = LogAssignment::State;

struct Table {
  Table(int host_count, int nodes, int domains = 1000, NodeId first_id = 1) {
    for (int i = 0; i < host_count; ++i) hosts.push_back({.name = fmt::format("host{}", i)});
    for (int i = 0; i < nodes; ++i) {
      logs.push_back({.node = first_id + i, .domain = fmt::format("rack{}", i % domains)});
    }
  }

  void make_groups(std::initializer_list<NodeId> steps) {
    for (NodeId node = 0; node < logs.size(); ++node) {
      for (const NodeId step : steps) groups.insert({node + 1, (node + step) % logs.size() + 1});
    }
  }
  // Returns how many hosts had logs, and now have others.
  int amend(const std::function<void(LogAssignment&)>& how = &LogAssignment::mend) {
    LogAssignment assignment(copies, logs, groups, hosts);
    how(assignment);
    int moved = 0;
    for (size_t i = 0; i < hosts.size(); ++i) {
      const std::vector<NodeId> before = std::exchange(hosts[i].logs, assignment.logs_of(i));
      moved += !before.empty() && before != hosts[i].logs ? 1 : 0;
    }
    return moved;
  }
  int even_out() {
    int moves = 0;
    while (moves < 1000 && amend(&LogAssignment::relieve) > 0) ++moves;
    return moves;
  }
  std::map<NodeId, double> loads(int count = 2) const {
    std::map<NodeId, double> all;
    for (const LogAssignment::Host& host : hosts) {
      for (const NodeId node : host.logs | std::views::take(count)) all[node] += host.weight;
    }
    return all;
  }
  double most(int count = 2) const { return std::ranges::max(loads(count) | std::views::values); }
  double most_over_mean() const {
    const auto open = std::ranges::count(logs, State::kOpen, &LogAssignment::Log::state);
    return most() * static_cast<double>(open) /
           absl::c_accumulate(loads() | std::views::values, 0.0);
  }
  int users_of(NodeId node) const {
    return static_cast<int>(std::ranges::count_if(hosts, [&](const LogAssignment::Host& host) {
      return absl::c_linear_search(host.logs, node);
    }));
  }

  size_t copies = 2;
  std::vector<LogAssignment::Log> logs;
  std::set<std::set<NodeId>> groups;
  std::vector<LogAssignment::Host> hosts;
};

Table dealt(Table table) {
  table.amend();
  return table;
}

// 400 hosts, and 40 nodes in four racks, each in 16 groups.
Table full_site() {
  Table table(400, 40, 4);
  table.make_groups({1, 2, 3, 5, 7, 10, 13, 18});
  return dealt(table);
}

TEST(LogAssignment, NoLogGetsMoreThanOneHostAboveItsShare) {
  for (const int nodes : {3, 6, 24, 100, 1000}) {
    const Table table = dealt({4 * nodes, nodes});
    EXPECT_LE(table.most(), 9) << nodes << " nodes";
    EXPECT_LE(table.most(3), 13) << nodes << " nodes";
  }
}

TEST(LogAssignment, TheLastHostIsNotLeftWithOneFreeLog) {
  for (NodeId draw = 0; draw < 100; ++draw) {
    ASSERT_EQ(dealt({3, 3, 3, 1 + 3 * draw}).most(), 2) << draw;
  }
}

TEST(LogAssignment, TheHostsOfALogThatFailsGoToDifferentSpares) {
  size_t doubled = 0;
  for (NodeId draw = 0; draw < 100; ++draw) {
    std::set<std::pair<NodeId, NodeId>> heirs;
    for (const LogAssignment::Host& host : dealt({16, 8, 8, 1 + 8 * draw}).hosts) {
      for (const size_t i : {0, 1}) {
        doubled += heirs.emplace(host.logs.at(i), host.logs.at(2)).second ? 0 : 1;
      }
    }
  }
  EXPECT_EQ(doubled, 0U);
}

TEST(LogAssignment, FirstChoicesAreAGroupAndStayEven) {
  constexpr int kNodes = 132;
  Table table(4 * kNodes, kNodes);
  table.make_groups({1, 3, 7, 12, 20, 33, 47, 61});
  table.amend();
  size_t fits = 0;
  for (const LogAssignment::Host& host : table.hosts) {
    const std::vector<NodeId>& hand = host.logs;
    EXPECT_TRUE(table.groups.contains({hand.at(0), hand.at(1)})) << host.name;
    fits += table.groups.count({hand[0], hand.at(2)}) + table.groups.count({hand[1], hand[2]});
  }
  // A spare drawn at random would make a group with one first choice in eight.
  EXPECT_GT(fits, table.hosts.size() * 3 / 4);
  EXPECT_LE(table.most(), 9);
}

TEST(LogAssignment, CopiesGoToDifferentDomainsEvenIfThatOverloadsOne) {
  Table table = dealt({30, 3, 2});
  EXPECT_EQ(table.loads().at(2), 30);
  EXPECT_EQ(table.even_out(), 0);
}

TEST(LogAssignment, GivesWhatThereIs) {
  EXPECT_TRUE(dealt({1, 0}).hosts[0].logs.empty());
  EXPECT_EQ(dealt({1, 1}).hosts[0].logs, std::vector<NodeId>{1});
}

TEST(LogAssignment, AnAbsentLogKeepsItsPlaceIfNoOtherWillDo) {
  Table table = dealt({6, 3});
  table.logs[0].state = State::kAbsent;
  EXPECT_EQ(table.amend(), 0);
  table.logs.erase(table.logs.begin());
  EXPECT_EQ(table.amend(), 6);
  EXPECT_EQ(table.users_of(1), 0);
}

TEST(LogAssignment, NewHostsNodesAndGroupsMoveNobody) {
  Table table = full_site();
  for (int i = 0; i < 40; ++i) {
    table.hosts.push_back({.name = fmt::format("a{}", i)});
    ASSERT_EQ(table.amend() + table.even_out(), 0) << i;
  }
  EXPECT_LE(table.most_over_mean(), 1.1);
  table.groups.clear();
  table.make_groups({6, 9, 11});
  table.logs.push_back({.node = 41, .domain = "rack0"});
  EXPECT_EQ(table.amend() + table.even_out(), 0);
}

TEST(LogAssignment, AFailureMovesOnlyTheHostsThatItTouches) {
  for (const size_t copies : {2, 3}) {
    for (const size_t step : {40, 4}) {
      Table table(400, 40, 5);
      table.copies = copies;
      table.amend();
      const std::vector<LogAssignment::Host> before = table.hosts;
      for (size_t i = 0; i < 40; i += step) table.logs[i].state = State::kAbsent;
      table.amend();
      for (size_t i = 0; i < before.size(); ++i) {
        std::set<std::string> domains;
        for (const NodeId node : table.hosts[i].logs) domains.insert(table.logs[node - 1].domain);
        ASSERT_EQ(domains.size(), copies + 1);
        for (const NodeId node : before[i].logs) {
          ASSERT_EQ(absl::c_linear_search(table.hosts[i].logs, node), (node - 1) % step != 0);
        }
      }
      EXPECT_EQ(table.even_out(), 0);
    }
  }
}

TEST(LogAssignment, ARackThatReturnsTakesHostsOnlyOnceItIsOpen) {
  Table table = full_site();
  const auto set_rack = [&](State state) {
    for (size_t i = 0; i < 40; i += 4) table.logs[i].state = state;
  };
  set_rack(State::kAbsent);
  table.amend();
  EXPECT_LE(table.most_over_mean(), 1.1);
  set_rack(State::kClosed);
  EXPECT_EQ(table.amend() + table.even_out(), 0);
  set_rack(State::kOpen);
  const int moves = table.even_out();
  EXPECT_LE(moves, 100);
  EXPECT_LE(table.most_over_mean(), 1.2);
  RecordProperty("moves", moves);
}

// A third of the hosts are idle, and twelve are ten times as busy as the rest.
TEST(LogAssignment, UnevenHostsAreEvenedOutBeforeAndAfterADeath) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Table table = full_site();
    sim::Random random(seed);
    for (int i = 0; i < 133; ++i) table.hosts[random.below(400)].weight = 0.01;
    for (int i = 0; i < 12; ++i) table.hosts[random.below(400)].weight = 10;
    const double at_first = table.most_over_mean();
    const int moves = table.even_out();
    EXPECT_LE(moves, 50);
    EXPECT_LE(table.most_over_mean(), 1.2);

    const std::map<NodeId, double> loads = table.loads();
    const NodeId busiest =
        std::ranges::max_element(loads, {}, [](auto& each) { return each.second; })->first;
    const int users = table.users_of(busiest);
    table.logs[busiest - 1].state = State::kAbsent;
    EXPECT_EQ(table.amend(), users);
    const double at_death = table.most_over_mean();
    const int more_moves = table.even_out();
    EXPECT_LE(more_moves, users / 5);
    EXPECT_LE(table.most_over_mean(), 1.2);
    RecordProperty(fmt::format("seed{}", seed),
                   fmt::format("{:.2f}, {} moves; {} users, {:.2f}, {} moves", at_first, moves,
                               users, at_death, more_moves));
  }
}

class Peaks : public testing::Test {
 protected:
  static constexpr int64_t kDay = int64_t{24} * 3600;

  std::vector<double> weights_after(std::vector<Traffic> traffic, int64_t day = 1000) {
    while (assignment_.hands_size() < std::ssize(traffic)) assignment_.add_hands();
    note_peaks(assignment_, traffic, day * kDay);
    return weights_of(assignment_, traffic);
  }

 private:
  pb::Assignment assignment_;
};

TEST_F(Peaks, HostsCountForTheirDisksWhileAllAreIdle) {
  const std::vector<double> weights = weights_after({{30, 100}, {10, 5000}, {0, 0}});
  EXPECT_EQ(weights[0], 3 * weights[1]);
  EXPECT_EQ(weights[2], 0);
}

TEST_F(Peaks, OutlastIdleDaysButNotWeeks) {
  weights_after({{10, 9e6}, {10, 1e6}});
  for (int day = 1000; day <= 1004; ++day) {
    EXPECT_EQ(weights_after({{0, 0}, {10, 0}}, day), (std::vector{9e6, 1e6}));
  }
  for (int day = 1005; day < 1008; ++day) weights_after({{10, 2e6}, {10, 3e6}}, day);
  EXPECT_EQ(weights_after({{10, 0}, {10, 0}}, 1008), (std::vector{2e6, 3e6}));
}

TEST_F(Peaks, AHostThatJoinsAtNightCountsForItsDisksUntilTheMorning) {
  weights_after({{10, 4e6}});
  EXPECT_EQ(weights_after({{10, 5e4}, {20, 1e5}})[1], 8e6);
  EXPECT_EQ(weights_after({{10, 4e6}, {20, 1e5}})[1], 1e5);
}

TEST(Absences, EachDoublesTheWaitUntilTheNodeHasStayedLong) {
  pb::ClusterView view;
  for (NodeId id = 1; id <= 3; ++id) {
    view.add_nodes()->mutable_node()->set_id(id);
    view.mutable_nodes()->rbegin()->set_up(true);
  }
  Absences absences;
  Time now;
  absences.note(view, now);
  const auto wait_after_absence = [&] {
    for (const bool is_up : {false, true}) {
      view.mutable_nodes(0)->set_up(is_up);
      absences.note(view, now += 2s);
    }
    return absences.of(1).trusted_at - now;
  };
  for (const Duration wait : {15s, 30s, 60s, 120s}) {
    EXPECT_EQ(wait_after_absence(), wait);
    EXPECT_EQ(absences.of(1).flaps(now), wait >= 60s);
  }
  now += 15min;
  EXPECT_FALSE(absences.of(1).flaps(now));
  EXPECT_EQ(wait_after_absence(), 15s);
}

}  // namespace
}  // namespace millpond::manager
