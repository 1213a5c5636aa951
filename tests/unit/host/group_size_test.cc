// Whether a lost node's copies fit into the others, in clusters of more than a few nodes.
#include <gmock/gmock.h>

#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

constexpr uint32_t kPieceBlocks = 32;
constexpr uint64_t kPieceBytes = kPieceBlocks * kBlockBytes;

// Each host has one clone of an empty image.
class ClonePool {
 public:
  struct Shape {
    int nodes = 0;
    int hosts = 0;
    uint64_t pool_bytes = 0;
    int drives = 1;
  };

  explicit ClonePool(Shape shape) : plan(plan_for(shape)) {
    world.run_for(8s);
    pb::CreateDiskRequest disk;
    disk.set_name("gold");
    disk.set_size(kGiB);
    command(admin::kCreateDisk, disk);
    pb::SnapshotRequest snapshot;
    snapshot.set_snapshot("gold@v1");
    command(admin::kCreateSnapshot, snapshot);
    for (int host = 0; host < plan.hosts; ++host) {
      pb::CloneRequest clone;
      clone.set_snapshot("gold@v1");
      clone.set_name(name_of(host));
      command(admin::kClone, clone);
    }
  }

  std::unique_ptr<Client> open(int host) {
    return std::make_unique<Client>(stage, world.run(stage.process, connect(host)));
  }
  // Gently, since hosts spread their data while a log is nearly full.
  void write(uint64_t bytes) {
    pieces_ = bytes / plan.hosts / kPieceBytes;
    std::vector<std::unique_ptr<Client>> clients;
    pb::DetachRequest detach;
    for (int host = 0; host < plan.hosts; ++host) {
      clients.push_back(open(host));
      detach.add_names(name_of(host));
    }
    for (uint64_t piece = 0; piece < pieces_; ++piece, world.run_for(100ms)) {
      for (const auto& client : clients) {
        ASSERT_TRUE(client->succeeds(client->send_write(piece * kPieceBlocks, 7, kPieceBlocks)));
      }
    }
    clients.clear();
    admin::require_success(command(admin::kDetach, detach));
    world.run_for(5s);
  }
  void expect_contents() {
    for (int host = 0; host < plan.hosts; ++host) {
      const auto client = open(host);
      for (uint64_t i = 0; i < pieces_; ++i) ASSERT_EQ(client->read(i * kPieceBlocks), 7);
    }
    EXPECT_THAT(command(admin::kCheck, {}).faults(),
                testing::Each(testing::HasSubstr("could be checked: it is down")));
  }

  void add_nodes(int count, uint64_t pool_bytes) {
    plan.pool_bytes = pool_bytes;
    while (count-- > 0) stage.cluster.add(sim::Role::kNode);
  }
  void kill_fullest_node() {
    const pb::ClusterStatus now = status();
    const auto used = [](const pb::NodeStatus& node) { return node.pool().used_bytes(); };
    world.process(std::ranges::max(now.nodes(), {}, used).machine()).kill();
    world.run_for(plan.repair_delay);
  }

  pb::ClusterStatus status() { return command(admin::kStatus, {}); }
  std::string problems() {
    std::string all;
    for (const pb::Problem& problem : status().problems()) all += problem.what() + "; ";
    return all;
  }
  bool warns() { return problems().contains("could not all be rebuilt"); }
  bool eventually(const std::function<bool()>& done) {
    for (const Duration end = world.now() + 1min; world.now() < end; world.run_for(1s)) {
      if (done()) return true;
    }
    return false;
  }
  bool becomes_whole() {
    return eventually([this] { return status().degraded_bytes() == 0; });
  }

  sim::World world{1};
  sim::Plan plan;
  sim::Stage stage{world, plan};

 private:
  static sim::Plan plan_for(Shape shape) {
    sim::Plan made{};
    made.copies = 2;
    made.nodes = shape.nodes;
    made.more_drives = shape.drives - 1;
    made.hosts = shape.hosts;
    made.managers = 1;
    made.log_bytes = 8 * kMiB;
    made.pool_bytes = shape.pool_bytes;
    made.cache_bytes = kMiB;
    made.host_bytes = 16 * kMiB;
    made.repair_delay = 5s;
    return made;
  }
  static std::string name_of(int host) { return fmt::format("desk{}", host); }

  template <class Request, class Reply>
  Reply command(rpc::Method<Request, Reply> method, Request request) {
    return world.run(stage.process, stage.admin.call(method, std::move(request)), 1min);
  }
  Task<sim::NbdClient> connect(int host) {
    const std::string socket = sim::Cluster::socket_of(sim::Cluster::host_name(host));
    co_return co_await sim::NbdClient::open(
        co_await world.wires().connect(stage.process, socket, sim::kOldProgram), name_of(host),
        /*structured=*/true);
  }

  uint64_t pieces_ = 0;
};

TEST(GroupSize, ANodeOfAHalfEmptyPoolOfClonesIsRebuiltByManyOthers) {
  ClonePool pool({.nodes = 16, .hosts = 8, .pool_bytes = 48 * kMiB});
  const ProbeCount split("cleaner.group_split");
  const ProbeCount scattered("poolstore.scattered");
  pool.write(210 * kMiB);
  EXPECT_GT(scattered(), 100);
  EXPECT_FALSE(pool.warns());
  const pb::ClusterStatus before = pool.status();
  pool.kill_fullest_node();
  ASSERT_TRUE(pool.becomes_whole()) << pool.problems();
  const pb::ClusterStatus after = pool.status();
  int takers = 0;
  for (int i = 0; i < after.nodes_size(); ++i) {
    takers += after.nodes(i).pool().used_bytes() > before.nodes(i).pool().used_bytes() + kMiB;
  }
  EXPECT_GE(takers, 5);
  EXPECT_EQ(split(), 0);
  pool.expect_contents();
}

// To 71% of what guests may fill, where the manual allows 75%.
TEST(GroupSize, FourNodesMayBeFilledToNearlyThreeQuarters) {
  ClonePool pool({.nodes = 4, .hosts = 2, .pool_bytes = 128 * kMiB});
  pool.write(158 * kMiB);
  pool.kill_fullest_node();
  ASSERT_TRUE(pool.becomes_whole()) << pool.problems();
  pool.expect_contents();
}

// Two large nodes have four groups, each larger than any of the nodes that come later.
class LargeGroups : public testing::Test, protected ClonePool {
 protected:
  LargeGroups() : ClonePool({.nodes = 2, .hosts = 2, .pool_bytes = 512 * kMiB}) {
    write(120 * kMiB);
  }
  void add_small_nodes() { add_nodes(12, 24 * kMiB); }
};

TEST_F(LargeGroups, AreWarnedOfAndSplit) {
  const ProbeCount split("cleaner.group_split");
  // So one disk's segments are moved by its owner, and the other's by the manager.
  const std::unique_ptr<Client> client = open(0);
  add_small_nodes();
  ASSERT_TRUE(eventually([this] { return warns(); }));
  ASSERT_TRUE(eventually([this] { return !warns(); }));
  world.run_for(1min);
  const auto orders = split();
  EXPECT_GT(orders, 0);
  world.run_for(1min);
  EXPECT_EQ(split(), orders);
  kill_fullest_node();
  ASSERT_TRUE(becomes_whole()) << problems();
  expect_contents();
}

TEST_F(LargeGroups, AreRebuiltThoughAMemberIsLostAlready) {
  kill_fullest_node();
  add_small_nodes();
  ASSERT_TRUE(becomes_whole()) << problems();
  expect_contents();
}

TEST(GroupSize, AMachinesDrivesAreLostTogether) {
  ClonePool pool({.nodes = 3, .hosts = 3, .pool_bytes = 48 * kMiB, .drives = 3});
  pool.write(80 * kMiB);
  EXPECT_FALSE(pool.warns());
  pool.write(132 * kMiB);
  EXPECT_TRUE(pool.eventually([&] { return pool.warns(); })) << pool.problems();
  pool.kill_fullest_node();
  EXPECT_FALSE(pool.becomes_whole());
  EXPECT_THAT(pool.problems(), testing::HasSubstr("no other node has room"));
}

}  // namespace
}  // namespace millpond::host
