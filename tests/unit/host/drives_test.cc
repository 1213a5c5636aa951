// Nodes with several drives, and with threads that get stuck.
#include <gmock/gmock.h>

#include <set>

#include "protocol/meta/keys.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

using testing::HasSubstr;

class Drives : public Site {
 protected:
  pb::ClusterStatus status() { return command(admin::kStatus, pb::StatusRequest()); }
  bool is_up(const std::string& name) {
    return std::ranges::any_of(status().nodes(), [&](const pb::NodeStatus& node) {
      return node.name() == name && node.up();
    });
  }
  bool becomes(const std::function<bool()>& done) {
    for (int i = 0; i < 200 && !done(); ++i) world.run_for(500ms);
    return done();
  }
  bool becomes_ok() {
    world.run_for(3s);
    return becomes([&] { return status().health() == "ok"; });
  }
  std::map<std::string, std::string> boots() {
    std::map<std::string, std::string> all;
    for (const pb::Node& node : cluster.store().records(meta::nodes())) {
      all[node.name()] = node.boot();
    }
    return all;
  }
  void add_drives(int count) {
    for (sim::Member* node : nodes()) {
      for (int i = 0; i < count; ++i) cluster.add_drive(*node);
    }
    ASSERT_TRUE(becomes_ok());
    ASSERT_EQ(boots().size(), 3 + 3 * count);
  }
  // Each in a segment of its own.
  void store_blocks(uint8_t count) {
    for (uint8_t block = 0; block < count; ++block) {
      client->write(block, block + 1);
      snapshot(fmt::format("d@{}", block));
    }
    world.run_for(1s);
  }
};
INSTANTIATE_TEST_SUITE_P(, Drives, kSeeds);

TEST_P(Drives, AreAddedWithoutRestartingTheOthers) {
  const auto before = boots();
  add_drives(2);
  EXPECT_THAT(boots(), testing::IsSupersetOf(before));
  store_blocks(4);
  EXPECT_EQ(client->read(3), 4);
}

TEST_P(Drives, ANewOneTakesThePortsOfOneThatHasLeft) {
  const auto add_one = [&] {
    cluster.add_drive(*first);
    const std::string name = first->drives.back().name += fmt::format("-{}", boots().size());
    EXPECT_TRUE(becomes([&] { return is_up(name); }));
    const auto records = cluster.store().records(meta::nodes());
    const auto found = std::ranges::find(records, name, &pb::Node::name);
    return found == records.end() ? name : found->pool_address();
  };
  const std::string address = add_one();
  const std::array files{&first->log(1), &first->pool(1)};
  first->drives.pop_back();
  first->reconfigured.notify_all();
  world.run_for(5s);
  for (sim::Drive* file : files) file->wipe();
  EXPECT_EQ(add_one(), address);
}

TEST_P(Drives, OfOneMachineAreNeverTwoCopies) {
  add_drives(3);
  store_blocks(4);
  std::map<NodeId, std::string> machines;
  for (const pb::Node& node : cluster.store().records(meta::nodes())) {
    machines[node.id()] = node.name().substr(0, node.name().find('.'));
    EXPECT_EQ(node.domain(), machines[node.id()]);
  }
  std::set<NodeId> in_groups;
  for (const pb::Group& group : cluster.store().records(meta::groups())) {
    EXPECT_NE(machines[group.nodes(0)], machines[group.nodes(1)]);
    in_groups.insert(group.nodes().begin(), group.nodes().end());
  }
  EXPECT_EQ(in_groups.size(), machines.size());
  const pb::Disk disk = record();
  for (const pb::Epoch& epoch : disk.epochs()) {
    std::set<std::string> used;
    for (const pb::Member& member : epoch.members()) used.insert(machines[member.node()]);
    EXPECT_EQ(std::ssize(used), epoch.members_size());
  }
}

TEST_P(Drives, OneThatDiesIsNamedAndReplacedWhileTheOthersServe) {
  add_drives(1);
  store_blocks(8);
  auto before = boots();
  const std::string name = first->drives[1].name;
  for (sim::Drive* file : {&first->log(1), &first->pool(1)}) {
    file->read_error_rate = file->write_error_rate = 1;
  }
  ASSERT_TRUE(becomes([&] { return !is_up(name); }));
  EXPECT_THAT(status().DebugString(), HasSubstr(name + " is down: its drive has failed"));
  EXPECT_TRUE(is_up(first->name()));
  client->write(100, 7);

  cluster.replace_drive(*first, 1);
  ASSERT_TRUE(becomes([&] { return is_up(name); }));
  ASSERT_TRUE(becomes_ok());
  EXPECT_NE(boots()[name], before[name]);
  before.erase(name);
  EXPECT_THAT(boots(), testing::IsSupersetOf(before));

  second->process.kill();
  const auto reader = open(1, "d@7");
  for (int block = 0; block < 8; ++block) EXPECT_EQ(reader->read(block), block + 1);
}

TEST_P(Drives, OneIsDrainedAndTakenOutWhileTheOthersServe) {
  add_drives(1);
  store_blocks(8);
  auto others = boots();
  pb::MemberRequest request;
  request.set_name(first->drives[1].name);
  others.erase(request.name());
  command(admin::kDrainNode, request);
  ASSERT_TRUE(becomes([&] { return status().DebugString().contains("is drained"); }));

  const sim::Drive& pool = first->pool(1);
  first->drives.pop_back();
  ASSERT_TRUE(becomes([&] { return !is_up(request.name()); }));
  EXPECT_FALSE(pool.is_open());
  command(admin::kRemoveNode, request);
  EXPECT_TRUE(becomes_ok());
  EXPECT_EQ(boots(), others);
  const auto reader = open(1, "d@7");
  for (int block = 0; block < 8; ++block) EXPECT_EQ(reader->read(block), block + 1);
}

TEST_P(Drives, OneThatCannotOpenKeepsNoOtherFromStarting) {
  add_drives(1);
  first->damaged = true;
  restart(*first, [&] { first->pool(0).read_error_rate = 1; });
  world.run_for(5s);
  EXPECT_TRUE(is_up(first->drives[1].name));
  EXPECT_THAT(status().DebugString(), HasSubstr("pool: a read failed"));
  first->pool(0).read_error_rate = 0;
  EXPECT_TRUE(becomes([&] { return is_up(first->name()); }));
}

TEST_P(Drives, OfTwoMachinesLeaveNoneToSpare) {
  add_drives(1);
  spare->process.kill();
  world.run_for(5s);
  EXPECT_THAT(status().DebugString(), HasSubstr("no further node may stop"));
  second->process.kill();
  world.run_for(5s);
  EXPECT_THAT(status().DebugString(), HasSubstr("writes are waiting"));
}

TEST_P(Drives, AreDownWhileAThreadThatServesThemIsStuck) {
  for (const char* thread : {"log0", "pool0", "shard0"}) {
    first->process.stuck_thread = thread;
    world.run_for(4s);
    EXPECT_FALSE(is_up(first->name())) << thread;
    client->write(0, 1);
    first->process.stuck_thread.clear();
    EXPECT_TRUE(becomes([&] { return is_up(first->name()); })) << thread;
  }
}

}  // namespace
}  // namespace millpond::host
