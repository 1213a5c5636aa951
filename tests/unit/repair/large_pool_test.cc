// The plans for forty nodes of 6 TiB, over months. Only the sizes of the groups are kept.
#include <gmock/gmock.h>

#include "manager/repair/group_size.h"
#include "manager/repair/plan.h"
#include "protocol/pool/passed_over.h"
#include "protocol/pool/space.h"
#include "sim/world/random.h"

namespace millpond::repair {
namespace {

class LargePool : public testing::Test {
 protected:
  static constexpr uint64_t kCapacity = 6 * kGiB * 1024;
  static constexpr uint64_t kLimit = kCapacity / 64;
  static constexpr uint64_t kStep = kLimit / 4;

  explicit LargePool(NodeId count = 40) : node_count(count) {
    view.set_copies(2);
    for (NodeId id = 1; id <= node_count; ++id) {
      pb::NodeView& node = *view.add_nodes();
      node.mutable_node()->set_id(id);
      node.mutable_node()->set_name(std::to_string(id));
      node.mutable_node()->set_domain(std::to_string(id));
      node.mutable_node()->set_boot("boot");
      node.set_up(true);
      node.set_pool_capacity_bytes(kCapacity);
    }
    carry_out_plans();
  }

  Reports reports() const {
    Reports all;
    for (NodeId id = 1; id <= node_count; ++id) all[id];
    for (const pb::GroupView& listed : view.groups()) {
      const GroupId id = listed.group().id();
      for (const NodeId node : listed.group().nodes()) {
        (*all[node].mutable_group_bytes())[id] = bytes[id - 1];
        all[node].set_used_bytes(all[node].used_bytes() + bytes[id - 1]);
      }
    }
    return all;
  }
  void set_members(pb::Group& group, const std::vector<NodeId>& members) {
    group.mutable_nodes()->Assign(members.begin(), members.end());
    group.clear_boots();
    while (group.boots_size() < group.nodes_size()) group.add_boots("boot");
  }
  void add_group(const std::vector<NodeId>& members) {
    pb::Group& group = *view.add_groups()->mutable_group();
    group.set_id(view.groups_size());
    set_members(group, members);
    bytes.push_back(0);
  }
  // Moves finish at once.
  void carry_out_plans() {
    while (true) {
      const Picture picture(view, reports(), lost);
      const Plan plan = make_plan(picture, false);
      view.set_passed_over(groups_to_pass_over(picture));
      if (plan.new_groups.empty() && plan.changes.empty()) return;
      for (const pb::Group& group : plan.new_groups) {
        add_group({group.nodes().begin(), group.nodes().end()});
      }
      for (const Change& change : plan.changes) {
        set_members(*view.mutable_groups(static_cast<int>(change.record.id()) - 1)->mutable_group(),
                    GroupState{.record = change.record}.final_nodes());
      }
    }
  }

  void lose(NodeId node) {
    lost.insert(node);
    view.mutable_nodes(static_cast<int>(node) - 1)->set_up(false);
    carry_out_plans();
  }

  // Each node is in one pair of first-choice logs, which has a group.
  void deal() {
    std::vector<NodeId> nodes;
    for (NodeId id = 1; id <= node_count; ++id) {
      nodes.insert(nodes.begin() + static_cast<ptrdiff_t>(random.below(id)), id);
    }
    pairs.clear();
    for (size_t i = 0; i < nodes.size(); i += 2) {
      pairs.push_back({nodes[i], nodes[i + 1]});
      if (open_group_of(pairs.back()) == 0) add_group(pairs.back());
    }
  }
  GroupId open_group_of(const std::vector<NodeId>& pair) const {
    for (const pb::GroupView& listed : view.groups()) {
      const pb::Group& group = listed.group();
      if (std::ranges::is_permutation(group.nodes(), pair) &&
          !pool::is_passed_over(view, group.id())) {
        return group.id();
      }
    }
    return 0;
  }
  void fill_to(double share) {
    const auto most = static_cast<uint64_t>(
        share * static_cast<double>(pool::fill_limit(kCapacity, pool::Purpose::kDestage)));
    while (reports()[1].used_bytes() + kStep <= most) {
      for (const std::vector<NodeId>& pair : pairs) bytes.at(open_group_of(pair) - 1) += kStep;
      carry_out_plans();
    }
  }

  NodeId node_count;
  sim::Random random{1};
  pb::ClusterView view;
  std::vector<uint64_t> bytes;  // of each group
  std::vector<std::vector<NodeId>> pairs;
  std::set<NodeId> lost;
};

TEST_F(LargePool, AllNodesButItsPartnerRebuildOneOfANearlyFullPool) {
  deal();
  fill_to(0.96);
  EXPECT_EQ(std::ranges::max(bytes), kLimit);
  EXPECT_THAT(assess(view, reports()).shortfalls, testing::IsEmpty());
  Reports before = reports();
  lose(1);
  EXPECT_TRUE(assess(view, reports()).whole);
  const auto has_gained = [&](const auto& each) {
    return each.second.used_bytes() > before[each.first].used_bytes();
  };
  EXPECT_EQ(std::ranges::count_if(reports(), has_gained), node_count - 2);
}

class FourLargeNodes : public LargePool {
 protected:
  FourLargeNodes() : LargePool(4) {}
};

// The partner cannot take the lost copies, and the other two have room only up to two thirds.
TEST_F(FourLargeNodes, OtherGroupsMoveToALostNodesPartnerToMakeRoom) {
  deal();
  fill_to(0.7);
  lose(1);
  EXPECT_THAT(assess(view, reports()).problems, testing::IsEmpty());
}

// All the data is written afresh to other pairs, time after time.
TEST_F(LargePool, GroupsAreUsedAgainOnceThereAreAsManyAsThereMayBe) {
  for (const double fill : {0.9, 0.9, 0.1}) {
    std::ranges::fill(bytes, 0);
    carry_out_plans();
    deal();
    fill_to(fill);
    EXPECT_EQ(std::ranges::max(bytes), kLimit);
  }
  EXPECT_GE(view.groups_size(), 64 * node_count);
  // But for those that deal() has added.
  EXPECT_LE(view.groups_size(), 65 * node_count);
}

}  // namespace
}  // namespace millpond::repair
