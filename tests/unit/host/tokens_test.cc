// Clients that a host cannot know by their processes: behind proxies, or remote.
#include "protocol/meta/catalog.h"
#include "unit/host/clients_site.h"

namespace millpond::host {
namespace {

constexpr uint64_t kOldToken = 0x7'0000'0007;

// The disk has no client, and `name` is that of a relayed attachment.
class Tokens : public ClientsSite {
 protected:
  Tokens() {
    stop_vm();
    name = name_with_token(0);
  }

  // No host knows its name.
  const ProcessName& proxy() { return newcomer({.program = "tunnel"}); }
  const ProcessName& remote() { return newcomer({.address = "10.0.0.9"}); }

  Task<sim::NbdClient> connect_as(ProcessName process) {
    const std::string socket = sim::Cluster::socket_of(host(0).name());
    co_return co_await sim::NbdClient::open(co_await wires.connect(stage.process, socket, process),
                                            name, /*structured=*/true);
  }

  // As 0.6.0 recorded a client that had opened the disk with a token, and written.
  std::string plant_old_token() {
    detach(/*force=*/true);
    pb::Disk disk = record();
    pb::Attachment& old = *disk.add_attachments();
    old.mutable_client()->set_host(host(0).name());
    old.mutable_client()->set_token(kOldToken);
    old.set_role(pb::Attachment::WRITER);
    old.set_incarnation(disk.intent());
    plant(disk);
    return meta::export_name(disk, old);
  }

  std::string name;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Tokens, kSeeds);

TEST_P(Tokens, AProxyThatIsNotKnownGetsNothingWithNone) {
  EXPECT_FALSE(try_open(0, "d", proxy()));
  EXPECT_FALSE(try_open(0, "d@s", proxy()));
}

TEST_P(Tokens, AnOldTunnelKeepsANewOneOutUntilItIsDropped) {
  const auto old = open(0, name, proxy());
  old->write(0, 3);
  EXPECT_FALSE(try_open(0, name, proxy()));
  ASSERT_EQ(run(admin::kDisconnect), "");
  EXPECT_THAT(reset(), HasSubstr("in use on host0"));
  client = open(0, name, proxy());
  client->write(0, 4);
  EXPECT_FALSE(old->succeeds(old->send_write(0, 3)));
  EXPECT_EQ(client->read(0), 4);
}

TEST_P(Tokens, ANewTunnelWaitsOutTheOldOnesWrites) {
  auto old = open(0, name, proxy());
  old->write(0, 3);
  for (const sim::Member* node : nodes()) delay_writes(node->log(), 300ms);
  old->send_write(0, 4);
  TaskGroup closing(stage.env);
  closing.spawn(after(50ms, [&] { old.reset(); }));
  client = open(0, name, proxy());
  const int first_read = client->read(0);
  world.run_for(5s);
  EXPECT_EQ(client->read(0), first_read);
}

TEST_P(Tokens, NoSecondClientGetsInWithAVmsOne) {
  for (const bool is_remote : {true, false}) {
    name = name_with_token(0);
    client = open(0, name, is_remote ? remote() : proxy());
    for (const ProcessName& second : {remote(), proxy(), newcomer({.program = "qemu-system-x86"}),
                                      newcomer({.program = "python3"})}) {
      EXPECT_FALSE(try_open(0, name, second));
    }
    client->write(0, 3);
    EXPECT_THAT(reset(), HasSubstr("in use on host0"));
    client->say_goodbye();
  }
}

TEST_P(Tokens, OfTwoThatStartAtOnceWithOneOnlyOneOpens) {
  cluster.store().latency = {20ms, 20ms};
  std::optional<Result<sim::NbdClient>> early;
  Condition opened;
  TaskGroup opening(stage.env);
  opening.spawn(deliver(connect_as(proxy()), early, opened));
  client = try_open(0, name, proxy());
  ASSERT_TRUE(eventually([&] { return early.has_value(); }));
  EXPECT_NE(early->has_value(), static_cast<bool>(client));
}

TEST_P(Tokens, OneIsForTheWayByWhichItFirstCame) {
  open(0, name, remote())->write(0, 3);
  world.run_for(1s);
  EXPECT_FALSE(try_open(0, name, newcomer({.program = "qemu-io"})));
  EXPECT_THAT(refusal, HasSubstr("over TCP"));
  EXPECT_FALSE(try_open(1, name, remote()));
  open(0, name, remote())->write(0, 4);
}

TEST_P(Tokens, AnAttachmentOutlastsItsProxy) {
  open(0, name, proxy())->write(0, 3);
  world.run_for(10min);
  restart_host(0);
  EXPECT_THAT(reset(), HasSubstr("detach d --force"));
  EXPECT_THAT(reset(), testing::Not(HasSubstr(name.substr(2, 12))));
  client = open(0, name, proxy());
  client->write(0, 4);
  client->say_goodbye();
  EXPECT_EQ(reset(), "");
}

TEST_P(Tokens, OneThatHasLetGoReturnsUntilAnotherWrites) {
  open(0, name, remote())->say_goodbye();
  open(1, name_for(pb::Attachment::TOOL, 1), newcomer())->say_goodbye();
  open(0, name, remote())->say_goodbye();
  open(1, name_for(pb::Attachment::TOOL, 1), newcomer())->write(0, 3);
  EXPECT_FALSE(try_open(0, name, remote()));
}

TEST_P(Tokens, OneThatWasTakenIsRefusedOnEveryHost) {
  client = open(0, name, proxy());
  client->write(0, 3);
  attach(1, /*force=*/true);
  for (const size_t index : {0, 1, 2}) {
    EXPECT_FALSE(try_open(index, name, proxy()));
    EXPECT_THAT(refusal, HasSubstr("no attachment"));
  }
}

TEST_P(Tokens, AClientThatVanishesLetsGo) {
  client = open(0, name, remote());
  client->write(0, 3);
  wires.reset_connections(host(0));
  world.run_for(5s);
  EXPECT_EQ(reset(), "");
}

TEST_P(Tokens, NeitherSideOfAMigrationLosesTheDiskByAnOutageOfItsNetwork) {
  client = open(0, name, remote());
  const std::string next = name_of_next(1);
  const auto waiting = open(1, next, remote());
  wires.reset_connections(host(0));
  world.run_for(5s);
  client = open(0, name, remote());
  client->write(0, 3);
  wires.reset_connections(host(1));
  world.run_for(5s);
  open(1, next, remote())->write(0, 4);
}

TEST_P(Tokens, OneThatIsMadeBesideAWriterOnlyReads) {
  client = open(0, name, remote());
  const auto reader = open(0, name_with_token(0), remote());
  client->write(0, 3);
  EXPECT_EQ(reader->read(0), 3);
  client->say_goodbye();
  EXPECT_FALSE(reader->succeeds(reader->send_write(0, 4)));
}

TEST_P(Tokens, AClientThatLeavesBeforeItIsAnsweredIsInNobodysWay) {
  cluster.store().latency = {100ms, 100ms};
  for (Duration patience = 50ms; patience < 500ms; patience += 50ms) {
    name = name_with_token(0);
    if (world.run(stage.process, attempt(with_timeout(stage.env, patience, connect_as(proxy()))))) {
      break;
    }
    world.run_for(5s);
    EXPECT_EQ(run(admin::kDetach), "") << patience / 1ms;
  }
}

TEST_P(Tokens, ADestinationOutlastsItsConnection) {
  client = open(0, name, remote());
  const std::string next = name_of_next(1);
  open(1, next, remote());
  world.run_for(5s);
  client->write(0, 3);
  const auto moved = open(1, next, remote());
  EXPECT_EQ(moved->read(0), 3);
  moved->write(0, 4);
  EXPECT_FALSE(try_open(0, name, remote()));
}

TEST_P(Tokens, ASourceWhoseProxyRestartsKeepsItsDisk) {
  open(0, name, proxy())->write(0, 3);
  const auto moved = open(1, name_of_next(1), proxy());
  world.run_for(5s);
  client = open(0, name, proxy());
  client->write(0, 4);
  EXPECT_EQ(moved->read(0), 4);
  client->say_goodbye();
  EXPECT_TRUE(eventually([&] { return record().owner() == host(1).name(); }));
  moved->write(0, 5);
}

TEST_P(Tokens, AVmMigratesThereAndBackHoweverItsSourceEnds) {
  client = open(0, name, proxy());
  for (const size_t to : {1, 0, 2, 0}) {
    auto moved = open(to, name_of_next(to), proxy());
    moved->write(0, 4);
    client = std::move(moved);
  }
}

TEST_P(Tokens, OneOfTheLastReleaseServesItsRunningVm) {
  const std::string old = plant_old_token();
  client = open(0, old, remote());
  client->write(0, 3);
  EXPECT_FALSE(try_open(0, old, remote()));
  restart_host(0);
  open(0, old, remote())->write(0, 4);
  attach(1, /*force=*/true);
  for (const size_t index : {0, 1}) EXPECT_FALSE(try_open(index, old, remote()));
}

// A TCP client that has closed its connection seems to be there until its queued writes are read.
TEST_P(Tokens, OneOfTheLastReleaseWaitsForARelayedWriterToLetGo) {
  client = open(0, name, remote());
  client->write(0, 3);
  pb::Disk disk = record();
  pb::Attachment& old = *disk.add_attachments();
  old.mutable_client()->set_host(host(0).name());
  old.mutable_client()->set_token(kOldToken);
  old.set_state(pb::Attachment::IDLE);
  old.set_incarnation(disk.intent());
  plant(disk);
  EXPECT_FALSE(try_open(0, meta::export_name(disk, old), remote()));
  client->say_goodbye();
  open(0, meta::export_name(disk, old), remote())->write(0, 4);
}

TEST_P(Tokens, OneOfTheLastReleaseThatIsNotRecordedOpensNothing) {
  EXPECT_FALSE(try_open(0, meta::with_token("d", kOldToken), remote()));
}

}  // namespace
}  // namespace millpond::host
