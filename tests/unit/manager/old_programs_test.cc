// Real managers among stand-ins for programs of older releases.
#include <gmock/gmock.h>

#include "manager/role/manager.h"
#include "protocol/cluster/level.h"
#include "protocol/cluster/methods.h"
#include "protocol/cluster/uplink.h"
#include "protocol/meta/keys.h"
#include "protocol/meta/value.h"
#include "sim/world/memory_store.h"
#include "sim/world/open_handshake.h"

namespace millpond::manager {
namespace {

using testing::HasSubstr;

class OldReleases : public testing::Test {
 protected:
  static constexpr uint32_t kTooLow = cluster::kOldestLevel - 1;

  ~OldReleases() override { world.shut_down(); }

  Task<> run_manager(std::string name) {
    rpc::Network own(world.process(name).env(), handshake);
    const auto served = co_await attempt(serve(
        own, store,
        {.address = name + ":1", .managers = managers, .master_key = [] { return MasterKey(); }}));
    manager_failure = served.error().what();
  }
  void start_manager() {
    world.process("m0").spawn(run_manager("m0"));
    world.run_for(5s);
  }
  // It says that all is well, and that its level and the cluster's are too low.
  Task<> run_old_manager(std::string name) {
    rpc::Network own(world.process(name).env(), handshake);
    rpc::Router router;
    router.on(cluster::kPulse, [](const pb::Pulse& /*pulse*/) -> Task<pb::PulseReply> {
      pb::PulseReply reply;
      reply.set_level(kTooLow);
      reply.set_reaches_store(true);
      reply.set_informed(true);
      reply.mutable_view()->set_level(kTooLow);
      reply.mutable_view()->set_cluster(1);
      reply.mutable_view()->set_revision(1000);
      co_return reply;
    });
    router.on(cluster::kRead, std::bind_front(&meta::Store::read, &store));
    router.on(cluster::kCommit, std::bind_front(&meta::Store::commit, &store));
    const rpc::Server server(own, own.env().listen(name + ":1"), router);
    co_await own.env().sleep_until(kNever);
  }

  template <class Request, class Reply>
  Result<Reply> call(rpc::Method<Request, Reply> method, const Request& request) {
    return world.run(client, attempt(network.peer("m0:1").call(method, request, 10s)));
  }
  // The error, if any.
  template <class Record>
  std::string put(const meta::Key<Record>& key, const Record& record) {
    pb::CommitRequest commit;
    commit.add_puts()->set_key(key.text);
    commit.mutable_puts(0)->set_value(meta::encode_value(1, record));
    const auto reply = call(cluster::kCommit, commit);
    world.run_for(1s);
    return reply ? "" : reply.error().what();
  }
  template <class Record>
  void store_now(const meta::Key<Record>& key, const Record& record) {
    pb::CommitRequest commit;
    commit.add_puts()->set_key(key.text);
    commit.mutable_puts(0)->set_value(meta::encode_value(1, record));
    store.commit_now(commit);
  }
  // With the node "old", whose boot is "old" too, and the host "old", of session 9.
  void store_cluster(uint32_t level) {
    pb::Cluster record;
    record.set_id(1);
    record.set_copies(2);
    record.set_level(level);
    record.set_store_id(store.read_now({}).store_id());
    store_now(meta::cluster_key(), record);
    pb::Host host;
    host.set_name("old");
    host.set_session(9);
    host.set_level(level);
    store_now(meta::hosts() / "old", host);
    pb::Node node;
    node.set_name("old");
    node.set_id(99);
    node.set_boot("old");
    node.set_level(level);
    store_now(meta::nodes() / "old", node);
  }
  uint32_t recorded_level() const {
    return store.records(meta::Prefix<pb::Cluster>{meta::cluster_key().text}).front().level();
  }
  // The manager must exit with the step to take, and have changed nothing.
  void expect_refusal_of(const std::string& program, const std::function<void()>& meanwhile) {
    store_cluster(kTooLow);
    const int64_t revision = store.read_now({}).revision();
    world.process("m0").spawn(run_manager("m0"));
    world.run_for(1s);
    meanwhile();
    world.run_for(10s);
    EXPECT_THAT(manager_failure, HasSubstr(program + " runs a millpond that is too old"));
    EXPECT_THAT(manager_failure, HasSubstr(cluster::kUpgradeStep));
    EXPECT_EQ(store.read_now({}).revision(), revision);
  }
  std::string register_host(const std::string& name, SessionId session, uint32_t level) {
    pb::Host host;
    host.set_name(name);
    host.set_address(name + ":1");
    host.set_session(session);
    host.set_level(level);
    return put(meta::hosts() / name, host);
  }
  std::string register_node(const std::string& name, uint32_t level) {
    pb::Node node;
    node.set_name(name);
    node.set_id(level + 1);
    node.set_log_address(name + ":1");
    node.set_boot(name);
    node.set_level(level);
    return put(meta::nodes() / name, node);
  }
  std::string pulse(SessionId session, const std::string& boot = "") {
    pb::Pulse pulse;
    if (session != 0) {
      pulse.mutable_heartbeat()->mutable_host()->set_session(session);
      pulse.mutable_heartbeat()->mutable_host()->set_name("old");
    }
    if (!boot.empty()) pulse.mutable_heartbeat()->mutable_log()->set_boot(boot);
    const auto reply = call(cluster::kPulse, pulse);
    return reply ? "" : reply.error().what();
  }
  std::string take_disk(SessionId session) {
    pb::Disk disk;
    disk.set_owner_session(session);
    return put(meta::disks() / 1, disk);
  }

  sim::World world;
  sim::MemoryStore store{world};
  sim::OpenHandshake handshake;
  sim::Process& client = world.process("client");
  rpc::Network network{client.env(), handshake};
  std::vector<std::string> managers{"m0:1"};
  std::string manager_failure;
};

TEST_F(OldReleases, AsARunningHostStopANewManager) {
  expect_refusal_of("host old", [this] { pulse(9); });
}

TEST_F(OldReleases, AsARunningNodeStopANewManager) {
  expect_refusal_of("node old", [this] { pulse(0, "old"); });
}

TEST_F(OldReleases, AsARunningManagerStopANewOne) {
  managers = {"m0:1", "m1:1", "m2:1"};
  expect_refusal_of("the manager at m1:1",
                    [this] { world.process("m1").spawn(run_old_manager("m1")); });
}

TEST_F(OldReleases, AsManagersStopANewHost) {
  world.process("m0").spawn(run_old_manager("m0"));
  const auto join = [](rpc::Network& from, std::vector<std::string> to) -> Task<> {
    cluster::Uplink uplink(from, to, [] { return pb::Heartbeat(); });
    pb::Host host;
    host.set_name("h");
    co_await uplink.register_host(host);
  };
  const Result<> joined = world.run(client, attempt(join(network, managers)));
  ASSERT_FALSE(joined);
  EXPECT_THAT(joined.error().what(), HasSubstr(cluster::kUpgradeStep));
}

TEST_F(OldReleases, ThatWereAllStoppedLeaveAClusterThatOpensAndKeepsThemOut) {
  store_cluster(0);
  start_manager();
  world.run_for(15s);
  EXPECT_EQ(manager_failure, "");
  EXPECT_EQ(recorded_level(), cluster::kOldestLevel);
  EXPECT_THAT(register_host("h", 1, kTooLow), HasSubstr("upgrade it"));
  EXPECT_THAT(register_node("n", 0), HasSubstr("upgrade it"));
  EXPECT_THAT(pulse(9), HasSubstr("host old runs an older millpond"));
  EXPECT_THAT(pulse(0, "old"), HasSubstr("node old runs an older millpond"));
  EXPECT_THAT(take_disk(9), HasSubstr("upgrade it"));

  EXPECT_EQ(register_host("old", 10, cluster::kOwnLevel), "");
  EXPECT_EQ(pulse(10), "");
  EXPECT_EQ(take_disk(10), "");
}

TEST_F(OldReleases, TheLastKeepsTheLevelDownWhileAHostIsOnRecord) {
  store_cluster(cluster::kOldestLevel);
  start_manager();
  ASSERT_EQ(register_node("old", cluster::kOwnLevel), "");
  world.run_for(15s);
  EXPECT_EQ(pulse(9), "");
  EXPECT_EQ(register_host("old", 2, cluster::kOldestLevel), "");
  ASSERT_EQ(register_host("old", 3, cluster::kOwnLevel), "");
  world.run_for(15s);
  EXPECT_THAT(register_host("old", 4, cluster::kOldestLevel), HasSubstr("upgrade it"));
}

TEST_F(OldReleases, CannotLowerTheLevelOfAnUpgradedCluster) {
  start_manager();
  EXPECT_EQ(register_node("new", cluster::kOwnLevel), "");
  EXPECT_THAT(register_host("h", 1, cluster::kOldestLevel), HasSubstr("upgrade it"));
  EXPECT_THAT(register_node("n", cluster::kOldestLevel), HasSubstr("upgrade it"));
}

}  // namespace
}  // namespace millpond::manager
