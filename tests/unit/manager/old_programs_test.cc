// Real managers among stand-ins that answer as 0.5.0 or 0.6.0 does.
#include <gmock/gmock.h>

#include "manager/role/manager.h"
#include "protocol/admin/client.h"
#include "protocol/admin/methods.h"
#include "protocol/cluster/level.h"
#include "protocol/cluster/methods.h"
#include "protocol/cluster/uplink.h"
#include "protocol/control/host_methods.h"
#include "protocol/log/protocol.h"
#include "protocol/meta/keys.h"
#include "protocol/meta/value.h"
#include "runtime/rpc/old_release.h"
#include "sim/world/memory_store.h"

namespace millpond::manager {
namespace {

using testing::HasSubstr;

// As if no server stated its age.
class AskingHandshake final : public rpc::Handshake {
 public:
  Task<rpc::Proved> as_client(std::unique_ptr<Stream> stream) const override {
    co_await rpc::refuse_old_release(*stream);
    co_return {std::move(stream)};
  }
  Task<rpc::Proved> as_server(std::unique_ptr<Stream> stream) const override {
    co_return {std::move(stream)};
  }
};

class OldReleases : public testing::Test {
 protected:
  static constexpr std::string_view kStep = "upgrade every machine to 0.6.0 first";
  // What each release answers to a request with a wrong checksum.
  static constexpr Code kAs050 = Code::kDamaged;
  static constexpr Code kAs060 = Code::kUnavailable;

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
  Task<> run_server(std::string name, uint16_t method, Code answer) {
    rpc::Network own(world.process(name).env(), handshake);
    rpc::Router router;
    router.on(rpc::Method<rpc::Raw, rpc::Raw>{method},
              [answer](const Bytes& /*request*/) -> Task<Rope> { throw Error(answer, "damaged"); });
    const rpc::Server server(own, own.env().listen(name + ":1"), router);
    co_await own.env().sleep_until(kNever);
  }
  void start_server(const std::string& name, uint16_t method, Code answer) {
    world.process(name).spawn(run_server(name, method, answer));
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
  void start_manager_of_an_older_cluster() {
    pb::Cluster record;
    record.set_id(1);
    record.set_copies(2);
    record.set_store_id(store.read_now({}).store_id());
    pb::CommitRequest commit;
    commit.add_puts()->set_key(meta::cluster_key().text);
    commit.mutable_puts(0)->set_value(meta::encode_value(1, record));
    store.commit_now(commit);
    start_manager();
    world.run_for(15s);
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
    if (session != 0) pulse.mutable_heartbeat()->mutable_host()->set_session(session);
    if (!boot.empty()) pulse.mutable_heartbeat()->mutable_log()->set_boot(boot);
    const auto reply = call(cluster::kPulse, pulse);
    return reply ? "" : reply.error().what();
  }
  std::string take_disk(SessionId session) {
    pb::Disk disk;
    disk.set_owner_session(session);
    return put(meta::disks() / 1, disk);
  }
  std::string problems() {
    std::string text;
    const pb::ClusterStatus status = unwrap(call(admin::kStatus, {}));
    for (const pb::Problem& problem : status.problems()) {
      text += fmt::format("{}: {}\n", problem.what(), problem.action());
    }
    return text;
  }

  sim::World world;
  sim::MemoryStore store{world};
  AskingHandshake handshake;
  sim::Process& client = world.process("client");
  rpc::Network network{client.env(), handshake};
  std::vector<std::string> managers{"m0:1"};
  std::string manager_failure;
};

TEST_F(OldReleases, OfALowLevelCannotRegister) {
  managers.emplace_back("absent:1");  // which keeps the cluster's level down
  start_manager_of_an_older_cluster();
  EXPECT_EQ(register_host("kept", 1, cluster::kOldestLevel), "");
  EXPECT_THAT(register_host("h", 2, cluster::kOldestLevel - 1), HasSubstr(kStep));
  EXPECT_THAT(register_node("n", 0), HasSubstr(kStep));
  EXPECT_EQ(store.records(meta::hosts()).size(), 1);
}

TEST_F(OldReleases, KeepTheLevelDownWhileAHostIsOnRecord) {
  managers.emplace_back("m1:1");
  start_manager_of_an_older_cluster();
  ASSERT_EQ(register_host("h", 1, cluster::kOldestLevel), "");
  world.process("m1").spawn(run_manager("m1"));
  world.run_for(15s);
  EXPECT_EQ(register_host("h", 2, cluster::kOldestLevel), "");
  ASSERT_EQ(register_host("h", 3, cluster::kOwnLevel), "");
  world.run_for(15s);
  EXPECT_THAT(register_host("h", 4, cluster::kOldestLevel), HasSubstr("upgrade it"));
}

TEST_F(OldReleases, CannotLowerTheLevelOfAnUpgradedCluster) {
  start_manager();
  EXPECT_EQ(register_node("new", cluster::kOwnLevel), "");
  EXPECT_THAT(register_host("h", 1, cluster::kOldestLevel), HasSubstr("upgrade it"));
  EXPECT_THAT(register_node("n", cluster::kOldestLevel), HasSubstr("upgrade it"));
  world.run_for(5s);
  EXPECT_THAT(register_node("n", cluster::kOwnLevel - 1), HasSubstr("upgrade it"));
}

TEST_F(OldReleases, AreToldFromTheLastOneThoughTheyStateItsLevel) {
  managers.emplace_back("absent:1");  // which keeps the cluster's level down
  start_manager_of_an_older_cluster();
  start_server("old", control::kRefresh.id, kAs050);
  start_server("recent", control::kRefresh.id, kAs060);
  start_server("node", log::kRenew.id, kAs050);
  EXPECT_EQ(register_host("old", 1, cluster::kOldestLevel), "");
  EXPECT_EQ(register_host("recent", 2, cluster::kOldestLevel), "");
  EXPECT_EQ(register_node("node", cluster::kOldestLevel), "");

  EXPECT_THAT(pulse(1), HasSubstr(kStep));
  EXPECT_THAT(pulse(0, "node"), HasSubstr(kStep));
  EXPECT_EQ(pulse(2), "");
  EXPECT_THAT(problems(), HasSubstr(fmt::format("host old is refused: {}", kStep)));
  EXPECT_THAT(take_disk(1), HasSubstr(kStep));

  EXPECT_EQ(register_host("old", 3, cluster::kOwnLevel), "");
  EXPECT_EQ(pulse(3), "");
  EXPECT_THAT(problems(), testing::Not(HasSubstr("host old is refused")));
  EXPECT_EQ(take_disk(2), "");
}

TEST_F(OldReleases, StopANewManagerOnlyIfTheyAreMostOfTheManagers) {
  managers = {"m0:1", "m1:1", "m2:1"};
  start_server("m1", cluster::kPulse.id, kAs050);
  start_manager();
  EXPECT_EQ(manager_failure, "");
  EXPECT_THAT(problems(), HasSubstr("the manager at m1:1 is refused"));
  start_server("m2", cluster::kPulse.id, kAs050);
  world.run_for(2s);
  EXPECT_THAT(manager_failure, HasSubstr(kStep));
}

TEST_F(OldReleases, AsManagersStopANewHostAndACommand) {
  start_server("m0", cluster::kPulse.id, kAs050);
  const auto join = [](rpc::Network& from, std::vector<std::string> to) -> Task<> {
    cluster::Uplink uplink(from, to, [] { return pb::Heartbeat(); });
    pb::Host host;
    host.set_name("h");
    co_await uplink.register_host(host);
  };
  const std::string refusal = world.run(client, attempt(join(network, managers))).error().what();
  EXPECT_THAT(refusal, HasSubstr(kStep));
  EXPECT_THAT(refusal, testing::Not(HasSubstr("key")));
  admin::Client command(network, managers);
  EXPECT_THAT(world.run(client, attempt(command.call(admin::kStatus, {}))).error().what(),
              HasSubstr(kStep));
}

}  // namespace
}  // namespace millpond::manager
