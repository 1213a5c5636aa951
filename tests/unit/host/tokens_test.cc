// Clients that a host cannot know by their processes: behind proxies, or remote.
#include "unit/host/holding.h"
#include "unit/known_bug.h"

namespace millpond::host {
namespace {

// The disk has no client, and `name` has a token.
class Tokens : public Holding {
 protected:
  Tokens() {
    stop_vm();
    name = name_with_token(0);
  }

  const ProcessName& proxy() { return newcomer({.program = "socat"}); }
  const ProcessName& qemu() { return newcomer({.program = "qemu-system-x86"}); }
  const ProcessName& remote() { return newcomer({.address = "10.0.0.9"}); }

  Task<sim::NbdClient> connect_as(ProcessName process) {
    const std::string socket = sim::Cluster::socket_of(host(0).name());
    co_return co_await sim::NbdClient::open(co_await wires.connect(stage.process, socket, process),
                                            name, /*structured=*/true);
  }

  std::string name;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Tokens, kSeeds);

TEST_P(Tokens, AnOldTunnelDeliversNothingOnceThereIsANewOne) {
  const auto old = open(0, name, proxy());
  old->write(0, 3);
  client = open(0, name, proxy());
  client->write(0, 4);
  EXPECT_FALSE(old->succeeds(old->send_write(0, 3)));
  EXPECT_EQ(client->read(0), 4);
}

TEST_P(Tokens, ANewTunnelWaitsOutTheOldOnesWrites) {
  const auto old = open(0, name, proxy());
  old->write(0, 3);
  for (const sim::Member* node : nodes()) delay_writes(node->log(), 100ms);
  old->send_write(0, 4);
  world.run_for(10ms);
  client = open(0, name, proxy());
  const int first_read = client->read(0);
  world.run_for(5s);
  EXPECT_EQ(client->read(0), first_read);
}

TEST_P(Tokens, ARemoteConnectionDeliversNothingOnceThereIsALocalOne) {
  for (const ProcessName& local : {qemu(), proxy()}) {
    const auto old = open(0, name, remote());
    old->write(0, 3);
    client = open(0, name, local);
    client->write(0, 4);
    EXPECT_FALSE(old->succeeds(old->send_write(0, 3)));
    EXPECT_EQ(client->read(0), 4);
    client->say_goodbye();
    world.run_for(1s);
  }
}

TEST_P(Tokens, ARemoteVmComesBackPastALocalReaderButNotPastAWriter) {
  client = open(0, name, remote());
  client->write(0, 3);
  const auto reader = open(0, name, qemu());
  client = open(0, name, remote());
  EXPECT_FALSE(reader->succeeds(reader->send_write(0, 9)));
  const auto writer = open(0, name, qemu());
  writer->write(0, 4);
  EXPECT_FALSE(try_open(0, name, remote()));
  writer->write(0, 5);
}

TEST_P(Tokens, AToolLeavesAVmItsConnectionAndItsDisk) {
  for (const ProcessName& runs : {remote(), proxy()}) {
    client = open(0, name, runs);
    client->write(0, 3);
    for (const char* program : {"qemu-io", "qemu-img", "qemu-nbd", "nbdinfo", "nbddump", "nbdcopy",
                                "nbdfuse", "nbdublk", "fio"}) {
      const auto tool = open(0, name, newcomer({.program = program}));
      EXPECT_FALSE(tool->succeeds(tool->send_write(0, 9))) << program;
      EXPECT_EQ(tool->read(0), 3);
      tool->flush();
      tool->say_goodbye();
      ASSERT_THAT(reset(), HasSubstr("in use on host0")) << program;
      ASSERT_TRUE(client->succeeds(client->send_write(0, 3))) << program;
    }
  }
}

TEST_P(Tokens, AToolsFlushDoesNotFreeTheDiskOfAVmThatIsAway) {
  for (const ProcessName& away : {remote(), proxy()}) {
    open(0, name, away)->write(0, 3);
    world.run_for(1s);
    const auto tool = open(0, name, newcomer({.program = "qemu-io"}));
    tool->flush();
    tool->say_goodbye();
    ASSERT_THAT(reset(), HasSubstr("in use on host0"));
  }
}

TEST_P(Tokens, AToolsGoodbyeDoesNotFreeTheDiskOfAVmThatLeftMeanwhile) {
  client = open(0, name, remote());
  client->write(0, 3);
  const auto tool = open(0, name, newcomer({.program = "nbdfuse"}));
  client.reset();
  world.run_for(1s);
  tool->flush();
  tool->say_goodbye();
  EXPECT_THAT(reset(), HasSubstr("in use on host0"));
}

TEST_P(Tokens, AVmThatReconnectsLeavesAReadingToolItsConnection) {
  open(0, name, remote())->write(0, 3);
  const auto tool = open(0, name, newcomer({.program = "nbdcopy"}));
  client = open(0, name, remote());
  client->write(0, 4);
  ASSERT_TRUE(tool->is_open());
  EXPECT_EQ(tool->read(0), 4);
}

TEST_P(Tokens, AToolThatWasRefusedAWriteStaysRefused) {
  client = open(0, name, remote());
  const auto tool = open(0, name, newcomer({.program = "qemu-io"}));
  EXPECT_FALSE(tool->succeeds(tool->send_write(0, 9)));
  client->say_goodbye();
  world.run_for(1s);
  EXPECT_FALSE(tool->succeeds(tool->send_write(0, 9)));
  open(0, name, newcomer({.program = "qemu-io"}))->write(0, 4);
}

TEST_P(Tokens, AToolWaitsOutTheWritesOfAToolThatHasJustDied) {
  client = open(0, name, newcomer({.program = "nbdcopy"}));
  client->write(0, 3);
  const auto tool = open(0, name, newcomer({.program = "qemu-io"}));
  for (const sim::Member* node : nodes()) delay_writes(node->log(), 100ms);
  client->send_write(0, 4);
  world.run_for(10ms);
  client.reset();
  tool->write(0, 5);
  world.run_for(5s);
  EXPECT_EQ(tool->read(0), 5);
}

TEST_P(Tokens, ARemoteConnectionEndsBeforeALocalRestartHasWritten) {
  const auto old = open(0, name, remote());
  old->write(0, 3);
  client = open(0, name, qemu());
  EXPECT_FALSE(old->succeeds(old->send_write(0, 4)));
  EXPECT_EQ(client->read(0), 3);
}

TEST_P(Tokens, AToolThatIsWritingWithOneKeepsOtherWritersOut) {
  for (const char* program : {"nbdcopy", "fio"}) {
    const auto tool = open(0, name, newcomer({.program = program}));
    tool->write(0, 3);
    EXPECT_FALSE(try_open(0, name, proxy()));
    for (const char* other : {"nbdcopy", "python3", "qemu-system-x86"}) {
      const Process process = start({.program = other});
      const auto second = open(0, name, process->name());
      EXPECT_FALSE(second->succeeds(second->send_write(0, 4))) << program << " and " << other;
      second->say_goodbye();
      tool->write(0, 3);
    }
    tool->say_goodbye();
    world.run_for(1s);
  }
}

TEST_P(Tokens, AToolThatIsWritingKeepsItOnAllItsConnections) {
  const ProcessName& tool = newcomer({.program = "nbdfuse"});
  const auto busy = open(0, name, tool);
  busy->write(0, 3);
  const auto idle = open(0, name, tool);
  client = open(0, name, qemu());
  EXPECT_FALSE(try_open(0, name, proxy()));
  EXPECT_THAT(refusal, HasSubstr("is in use by nbdfuse"));
  idle->write(0, 4);
  open(0, name, tool)->write(0, 5);
  EXPECT_FALSE(client->succeeds(client->send_write(0, 9)));
}

TEST_P(Tokens, AQemuThatAToolKeptOutStaysOutWhenItReconnects) {
  const auto tool = open(0, name, newcomer({.program = "nbdcopy"}));
  tool->write(0, 3);
  const ProcessName& late = qemu();
  client = open(0, name, late);
  EXPECT_FALSE(client->succeeds(client->send_write(0, 9)));
  tool->say_goodbye();
  world.run_for(1s);
  restart_host(0);
  client = open(0, name, late);
  EXPECT_FALSE(client->succeeds(client->send_write(0, 9)));
}

// Both came before either wrote, so the record has one client, and only a connection was refused.
TEST_P(Tokens, ASecondQemuOnAProxysHoldShouldStayOutWhenItReconnects) {
  open(0, name, proxy())->write(0, 3);
  vm = start({.program = "qemu-system-x86"});
  client = open(0, name, vm->name());
  const ProcessName& second = qemu();
  auto twin = open(0, name, second);
  client->write(0, 4);
  EXPECT_FALSE(twin->succeeds(twin->send_write(0, 9)));
  stop_vm();
  restart_host(0);
  twin = open(0, name, second);
  expect_to_fail("it is refused still", !twin->succeeds(twin->send_write(0, 9)));
}

TEST_P(Tokens, NoOtherClientWritesWithThatOfALocalQemu) {
  client = open(0, name, qemu());
  client->write(0, 3);
  for (const ProcessName& nameless : {proxy(), remote(), ProcessName()}) {
    EXPECT_FALSE(try_open(0, name, nameless));
    EXPECT_THAT(refusal, HasSubstr("is in use by a QEMU"));
  }
  for (const ProcessName& other : {newcomer({.program = "python3"}), qemu()}) {
    const auto borrower = open(0, name, other);
    EXPECT_EQ(borrower->read(0), 3);
    EXPECT_FALSE(borrower->succeeds(borrower->send_write(0, 9)));
    borrower->say_goodbye();
  }
  client->write(0, 4);
}

TEST_P(Tokens, ATunnelThatHasBorrowedOneStillHasOneConnection) {
  vm = start({.program = "qemu-system-x86"});
  client = open(0, name, vm->name());
  const ProcessName& tunnel = newcomer({.program = "tunnel"});
  const auto old = open(0, name, tunnel);
  stop_vm();
  open(0, name, tunnel)->write(0, 4);
  EXPECT_FALSE(old->succeeds(old->send_write(0, 3)));
}

TEST_P(Tokens, AnInterruptedToolLeavesTheNextQemuItsProtection) {
  open(0, name, newcomer({.program = "nbdcopy"}))->write(0, 3);
  world.run_for(1s);
  client = open(0, name, qemu());
  client->write(0, 4);
  const auto twin = open(0, name, qemu());
  EXPECT_FALSE(twin->succeeds(twin->send_write(0, 9)));
}

TEST_P(Tokens, OneThatAProxyLeftProtectsTheNextQemuThatWrites) {
  open(0, name, proxy())->write(0, 3);
  vm = start({.program = "qemu-system-x86"});
  client = open(0, name, vm->name());
  cluster.store().latency = {100ms, 100ms};
  auto twin = open(0, name, qemu());
  client->write(0, 4);
  EXPECT_FALSE(twin->succeeds(twin->send_write(0, 9)));
  restart_host(0);
  twin = open(0, name, qemu());
  EXPECT_FALSE(twin->succeeds(twin->send_write(0, 9)));
  open(0, name, vm->name())->write(0, 5);
}

TEST_P(Tokens, AQemuThatOnlyReadsAndExitsLeavesAProxiedVmItsHold) {
  open(0, name, proxy())->write(0, 3);
  vm = start({.program = "qemu-system-x86"});
  EXPECT_EQ(open(0, name, vm->name())->read(0), 3);
  stop_vm();
  world.run_for(1s);
  EXPECT_THAT(reset(), HasSubstr("in use on host0"));
}

TEST_P(Tokens, AToolDoesNotWriteWithThatOfAVmThatIsAway) {
  for (const ProcessName& away : {remote(), proxy()}) {
    client = open(0, name, away);
    const auto early = open(0, name, newcomer({.program = "qemu-io"}));
    client.reset();
    EXPECT_FALSE(early->succeeds(early->send_write(0, 9)));
    restart_host(0);
    const auto late = open(0, name, newcomer({.program = "nbdcopy"}));
    EXPECT_FALSE(late->succeeds(late->send_write(0, 9)));
    open(0, name, away)->write(0, 3);
  }
}

TEST_P(Tokens, NorDoesOneThatHadItBeforeTheVm) {
  const auto tool = open(0, name, newcomer({.program = "nbdfuse"}));
  open(0, name, remote())->write(0, 3);
  world.run_for(1s);
  EXPECT_FALSE(tool->succeeds(tool->send_write(0, 9)));
  EXPECT_EQ(open(0, name, remote())->read(0), 3);
}

TEST_P(Tokens, AToolWaitsOutTheWritesOfAVmThatHasJustClosed) {
  client = open(0, name, remote());
  client->write(0, 3);
  const auto tool = open(0, name, newcomer({.program = "qemu-io"}));
  for (const sim::Member* node : nodes()) delay_writes(node->log(), 100ms);
  client->send_write(0, 4);
  world.run_for(10ms);
  client->say_goodbye();
  tool->write(0, 5);
  world.run_for(5s);
  EXPECT_EQ(tool->read(0), 5);
}

TEST_P(Tokens, AToolOnAnotherHostIsNotTakenForARemoteVmsRestart) {
  open(0, name, remote())->write(0, 3);
  world.run_for(1s);
  EXPECT_FALSE(try_open(1, name, newcomer({.program = "nbdinfo"})));
  open(0, name, remote())->write(0, 4);
}

TEST_P(Tokens, AKilledRemoteVmStartsElsewhereThoughAToolHasLooked) {
  open(0, name, remote())->write(0, 3);
  world.run_for(1s);
  open(0, name, newcomer({.program = "nbdinfo"}))->say_goodbye();
  open(1, name, remote())->write(0, 4);
}

TEST_P(Tokens, AToolThatLooksDoesNotUndoAForcedDetach) {
  open(0, name, remote())->write(0, 3);
  detach(/*force=*/true);
  open(0, name, newcomer({.program = "nbdinfo"}))->say_goodbye();
  EXPECT_EQ(reset(), "");
}

TEST_P(Tokens, AToolThatWritesAfterAForcedDetachKeepsTheVmOut) {
  open(0, name, remote())->write(0, 3);
  detach(/*force=*/true);
  const auto tool = open(0, name, newcomer({.program = "nbdcopy"}));
  tool->write(0, 4);
  tool->say_goodbye();
  EXPECT_FALSE(try_open(0, name, remote()));
}

TEST_P(Tokens, ARefusedRemoteClientLeavesAWritingToolItsConnections) {
  const ProcessName& nbdcopy = newcomer({.program = "nbdcopy"});
  const auto busy = open(0, name, nbdcopy);
  const auto idle = open(0, name, nbdcopy);
  busy->write(0, 3);
  EXPECT_FALSE(try_open(0, name, remote()));
  busy->write(0, 4);
  idle->write(0, 5);
}

TEST_P(Tokens, ALocalVmBecomesARemoteOneThroughAnotherHost) {
  client = open(0, name, qemu());
  client->write(0, 3);
  ASSERT_EQ(migrate(1), "");
  open(1, name, remote())->write(0, 4);
}

// One writer stays, since a host tells a destination from a second start only by a leave.
TEST_P(Tokens, ALocalVmShouldBecomeARemoteOneOfTheSameHost) {
  client = open(0, name, qemu());
  client->write(0, 3);
  ASSERT_EQ(migrate(0), "");
  expect_to_fail("the destination is let in", static_cast<bool>(try_open(0, name, remote())));
  client->write(0, 4);
}

TEST_P(Tokens, AToolLetsGoThoughAnEarlierOneWasInterrupted) {
  open(0, name, newcomer({.program = "nbdcopy"}))->read(0);
  world.run_for(1s);
  open(0, name, newcomer({.program = "nbdcopy"}))->say_goodbye();
  EXPECT_EQ(reset(), "");
}

TEST_P(Tokens, AVmThatFollowedAnInterruptedToolKeepsItsHoldThroughOthers) {
  open(0, name, newcomer({.program = "nbdcopy"}))->read(0);
  world.run_for(1s);
  client = open(0, name, proxy());
  for (const char* tool : {"nbdcopy", "qemu-img"}) {
    open(0, name, start({.program = tool})->name())->say_goodbye();
    EXPECT_THAT(reset(), HasSubstr("in use on host0")) << tool;
  }
}

TEST_P(Tokens, ARemoteVmThatAnOlderReleaseLetInWithNoneOutlastsItsConnection) {
  detach();
  pb::Disk disk = record();
  pb::Hold& hold = *disk.add_holds();
  hold.mutable_client()->set_host(host(0).name());
  hold.mutable_client()->set_address("10.0.0.9");
  hold.set_role(pb::Hold::WRITER);
  hold.set_incarnation(disk.intent());
  plant(disk);
  open(0, "d", remote())->write(0, 3);
  world.run_for(10s);
  client = open(0, "d", remote());
  client->write(0, 4);
  client->say_goodbye();
  EXPECT_EQ(reset(), "");
}

// It looks like a second start of the VM after a migration that failed.
TEST_P(Tokens, ARemoteDestinationShouldOutlastItsConnection) {
  client = open(0, name, remote());
  client->write(0, 3);
  ASSERT_EQ(migrate(1), "");
  open(1, name, remote());
  world.run_for(2s);
  expect_to_fail("it is let in again", static_cast<bool>(try_open(1, name, remote())));
  ASSERT_EQ(migrate(1), "");
  open(1, name, remote())->write(0, 4);
}

TEST_P(Tokens, AToolReadsBesideAProxiedVmOnceItsMigrationIsCancelled) {
  client = open(0, name, proxy());
  client->write(0, 3);
  ASSERT_EQ(migrate(1), "");
  open(1, name, proxy());
  world.run_for(2s);
  ASSERT_EQ(run(admin::kMigrate, {}), "");
  const auto tool = try_open(0, "d", newcomer({.program = "qemu-io"}));
  ASSERT_TRUE(tool) << refusal;
  EXPECT_EQ(tool->read(0), 3);
  client->write(0, 4);
}

TEST_P(Tokens, AHoldOutlastsItsProxy) {
  open(0, name, proxy())->write(0, 3);
  world.run_for(10min);
  EXPECT_THAT(reset(), HasSubstr("detach d --force"));
  client = open(0, name, proxy());
  client->write(0, 4);
  client->say_goodbye();
  EXPECT_EQ(reset(), "");
}

TEST_P(Tokens, AClientBehindAProxyNeedsOne) {
  EXPECT_FALSE(try_open(0, "d", proxy()));
  EXPECT_THAT(refusal, HasSubstr("disk attach d --host host0 --token"));
  EXPECT_FALSE(try_open(0, "d", ProcessName()));
  EXPECT_THAT(refusal, HasSubstr("needs a token"));
  EXPECT_EQ(open(0, "d@s", proxy())->read(0), 1);
}

TEST_P(Tokens, OneThatAnOlderReleaseLetInWithNoneGoesOn) {
  detach();
  pb::Disk disk = record();
  pb::Hold& hold = *disk.add_holds();
  hold.mutable_client()->set_host(host(0).name());
  hold.set_role(pb::Hold::WRITER);
  hold.set_incarnation(disk.intent());
  plant(disk);
  open(0, "d", proxy())->write(0, 3);
}

TEST_P(Tokens, OneThatWasTakenIsRefusedOnEveryHost) {
  client = open(0, name, proxy());
  client->write(0, 3);
  attach(1, /*force=*/true);
  open(1, "d", newcomer())->write(0, 4);
  for (const size_t index : {0, 1, 2}) {
    EXPECT_FALSE(try_open(index, name, proxy()));
    EXPECT_THAT(refusal, HasSubstr("taken from it"));
  }
}

TEST_P(Tokens, OneFollowsItsVmFromADeadMachine) {
  client = open(0, name, newcomer());
  client->write(0, 3);
  host(0).kill();
  for (const size_t index : {1, 2}) {
    client = open(index, name, newcomer());
    client->write(0, 4);
    client->say_goodbye();
  }
  restart_host(0);
  attach(0);
  EXPECT_FALSE(try_open(0, name, newcomer()));
}

TEST_P(Tokens, OneMigratesBackHoweverItsSourceEnded) {
  client = open(0, name, newcomer());
  client->write(0, 3);
  for (const size_t to : {1, 0, 2, 0}) {
    ASSERT_EQ(migrate(to), "");
    auto moved = open(to, name, newcomer());
    moved->write(0, 4);
    client = std::move(moved);
  }
}

TEST_P(Tokens, AKilledSourceLetsNobodyInBesideTheVmThatMoved) {
  client = open(0, name, newcomer());
  client->write(0, 3);
  ASSERT_EQ(migrate(1), "");
  const auto moved = open(1, name, newcomer());
  client.reset();
  world.run_for(5s);
  EXPECT_FALSE(try_open(0, "d", newcomer()));
  EXPECT_THAT(refusal, HasSubstr("in use on host1"));
  // It may only have lost its connection.
  open(0, name, newcomer())->write(0, 4);
}

TEST_P(Tokens, ALocalQemuThatExitsUnseenLetsGo) {
  vm = start({.program = "qemu-system-x86"});
  client = open(0, name, vm->name());
  client->write(0, 3);
  restart_host(0);
  EXPECT_THAT(reset(), HasSubstr("in use on host0"));
  stop_vm();
  open(1, "d", newcomer())->write(0, 4);
}

TEST_P(Tokens, ALeaveDoesNotLetAReplacedVmBack) {
  for (const bool is_local : {true, false}) {
    vm = start({.program = is_local ? "qemu-system-x86" : "socat"});
    ASSERT_EQ(reset(/*force=*/true), "");
    name = name_with_token(0);
    client = open(0, name, vm->name());
    client->write(0, 3);
    host(0).kill();
    client = open(1, name, newcomer());
    client->write(0, 4);
    restart_host(0);
    ASSERT_EQ(migrate(0), "");
    EXPECT_FALSE(try_open(0, name, vm->name()));
    client->write(0, 5);
    if (!is_local) continue;
    vm.reset();
    open(0, name, qemu())->write(0, 6);
  }
}

TEST_P(Tokens, AToolThatIsGivenOneLeavesItsQemuTheHold) {
  client = open(0, name, qemu());
  client->write(0, 3);
  for (int look = 0; look < 2; ++look) {
    const Process tool = start({.program = "qemu-img"});
    open(0, name, tool->name())->say_goodbye();
  }
  restart_host(0);
  EXPECT_THAT(reset(), HasSubstr("in use on host0"));
}

TEST_P(Tokens, AToolBehindItsProxyLeavesAVmTheHold) {
  client = open(0, name, proxy());
  client->write(0, 3);
  for (int look = 0; look < 2; ++look) {
    open(0, name, proxy())->say_goodbye();
    EXPECT_THAT(reset(), HasSubstr("in use on host0"));
  }
}

TEST_P(Tokens, AVmThatHasNotWrittenKeepsItsHoldThroughAnyTools) {
  client = open(0, name, proxy());
  for (const char* tool : {"socat", "socat", "qemu-img", "nbdinfo"}) {
    open(0, name, start({.program = tool})->name())->say_goodbye();
    EXPECT_THAT(reset(), HasSubstr("in use on host0")) << tool;
  }
  client = open(0, name, proxy());
  client->flush();
  client->say_goodbye();
  EXPECT_EQ(reset(), "");
}

TEST_P(Tokens, AReaderBehindAProxyLetsGoIfItsConnectionNeverBroke) {
  open(0, name, proxy())->say_goodbye();
  EXPECT_EQ(reset(), "");
}

// It looks like a tool that has borrowed the token of a VM that is away.
TEST_P(Tokens, AReaderThatCameBackBehindAProxyShouldLetGo) {
  client = open(0, name, proxy());
  restart_host(0);
  open(0, name, proxy())->say_goodbye();
  expect_to_fail("the disk is free", reset().empty());
}

TEST_P(Tokens, ARemoteVmThatLostItsDiskShouldBarItsMachine) {
  client = open(0, name, remote());
  client->write(0, 3);
  const std::string next = name_with_token(0);
  attach(1, /*force=*/true);
  open(1, "d", newcomer())->say_goodbye();
  ASSERT_FALSE(try_open(0, name, remote()));
  expect_to_fail("a new client there is refused", !try_open(0, next, remote()));
}

TEST_P(Tokens, AnyProcessThatIsNotKnownMayBeATunnel) {
  for (const char* program : {"", "tunnel"}) {
    const ProcessName& tunnel = newcomer({.program = program});
    const auto old = open(0, name, tunnel);
    old->write(0, 3);
    client = open(0, name, tunnel);
    client->write(0, 4);
    EXPECT_FALSE(old->succeeds(old->send_write(0, 3)));
    EXPECT_EQ(client->read(0), 4);
    client.reset();
    world.run_for(10min);
    EXPECT_THAT(reset(), HasSubstr("in use on host0"));
  }
}

TEST_P(Tokens, AClientThatLeavesBeforeItIsAnsweredHoldsNothing) {
  cluster.store().latency = {100ms, 100ms};
  for (const ProcessName& process : {proxy(), remote()}) {
    EXPECT_FALSE(
        world.run(stage.process, attempt(with_timeout(stage.env, 150ms, connect_as(process)))));
    world.run_for(5s);
    EXPECT_THAT(record().holds(), testing::IsEmpty());
  }
}

TEST_P(Tokens, NorDoesItUndoAForcedDetach) {
  open(0, name, proxy())->write(0, 3);
  detach(/*force=*/true);
  cluster.store().latency = {100ms, 100ms};
  EXPECT_FALSE(
      world.run(stage.process, attempt(with_timeout(stage.env, 150ms, connect_as(proxy())))));
  world.run_for(5s);
  open(0, "d", newcomer())->write(0, 4);
}

TEST_P(Tokens, AKnownToolsProcessesShareOne) {
  const auto one = open(0, name, newcomer({.program = "fio"}));
  const auto other = open(0, name, newcomer({.program = "fio"}));
  other->write(0, 3);
  one->write(0, 4);
}

// Its requests are those of a program with two connections, which must both write.
TEST_P(Tokens, AProxyThatIsNotKnownShouldBeSafeWithNone) {
  const ProcessName& tunnel = newcomer({.program = "tunnel"});
  const auto old = open(0, "d", tunnel);
  open(0, "d", tunnel)->write(0, 4);
  expect_to_fail("the older connection is refused", !old->succeeds(old->send_write(0, 3)));
}

// The second looks like the first, reconnecting.
TEST_P(Tokens, OfTwoVmsThatShareOneBehindAProxyOnlyOneShouldWrite) {
  client = open(0, name, proxy());
  client->write(0, 3);
  const auto twin = open(0, name, proxy());
  expect_to_fail("the second is refused", !twin->succeeds(twin->send_write(0, 4)));
}

// It looks like the VM, which has come back and then shut down.
TEST_P(Tokens, AToolThatIsNotKnownShouldLeaveARemoteVmItsDisk) {
  client = open(0, name, remote());
  client->write(0, 3);
  const auto tool = open(0, name, newcomer({.program = "python3"}));
  tool->flush();
  tool->say_goodbye();
  expect_to_fail("the VM keeps its connection", client->succeeds(client->send_read(0)));
  expect_to_fail("the disk is in use", !reset().empty());
}

TEST_P(Tokens, AProcessThatIsHiddenOrMadeToBeSharedNeedsOne) {
  for (const char* program : {"", "qemu-storage-da"}) {
    const ProcessName& process = newcomer({.program = program});
    EXPECT_FALSE(try_open(0, "d", process));
    EXPECT_THAT(refusal, HasSubstr("disk attach d --host host0 --token"));
    client = open(0, name, process);
    client->write(0, 3);
    const auto second = open(0, name_with_token(0), process);
    EXPECT_FALSE(second->succeeds(second->send_write(0, 4)));
    second->say_goodbye();
    client->say_goodbye();
  }
}

TEST_P(Tokens, AQemuRetriesAMigrationThatFailed) {
  client = open(0, name, qemu());
  client->write(0, 3);
  ASSERT_EQ(migrate(1), "");
  vm = start({.program = "qemu-system-x86"});
  open(1, name, vm->name());
  vm.reset();
  world.run_for(2s);
  EXPECT_FALSE(try_open(1, name, qemu()));
  ASSERT_EQ(migrate(1), "");
  open(1, name, qemu())->write(0, 4);
}

TEST_P(Tokens, OneOutlastsItsQemusCrashAndAReaderElsewhere) {
  vm = start({.program = "qemu-system-x86"});
  client = open(0, name, vm->name());
  client->write(0, 3);
  stop_vm();
  world.run_for(1s);
  open(1, "d", newcomer())->say_goodbye();
  open(1, name, qemu())->write(0, 4);
}

TEST_P(Tokens, ADiskFollowsItsVmFromAQemuThatIsKilled) {
  vm = start({.program = "qemu-system-x86"});
  client = open(0, name, vm->name());
  client->write(0, 3);
  ASSERT_EQ(migrate(1), "");
  const auto moved = open(1, name, qemu());
  stop_vm();
  EXPECT_TRUE(eventually([&] { return record().owner() == host(1).name(); }));
}

TEST_P(Tokens, ADiskFollowsItsVmFromARemoteSourceThatIsKilled) {
  client = open(0, name, remote());
  client->write(0, 3);
  ASSERT_EQ(migrate(1), "");
  const auto moved = open(1, name, remote());
  client.reset();
  ASSERT_TRUE(eventually([&] { return record().owner() == host(1).name(); }));
  world.run_for(1s);
  host(0).kill();
  manager().pause();
  EXPECT_EQ(moved->read(0), 3);
  manager().resume();
  moved->write(0, 4);
}

TEST_P(Tokens, ASourceWhoseProxyRestartsHasItsDiskBack) {
  client = open(0, name, proxy());
  client->write(0, 3);
  ASSERT_EQ(migrate(1), "");
  const auto moved = open(1, name, proxy());
  client.reset();
  ASSERT_TRUE(eventually([&] { return record().owner() == host(1).name(); }));
  client = open(0, name, proxy());
  client->write(0, 4);
  world.run_for(5s);
  client->write(0, 5);
  EXPECT_EQ(moved->read(0), 5);
  moved->write(0, 6);
}

TEST_P(Tokens, ARemoteVmRetriesAMigrationThatFailed) {
  client = open(0, name, remote());
  client->write(0, 3);
  for (const bool source_reconnects : {false, true, false}) {
    ASSERT_EQ(migrate(1), "");
    open(1, name, remote());
    world.run_for(2s);
    EXPECT_FALSE(try_open(1, name, remote()));
    if (!source_reconnects) continue;
    restart_host(0);
    client = open(0, name, remote());
    client->write(0, 4);
  }
  ASSERT_EQ(migrate(1), "");
  open(1, name, remote())->write(0, 5);
}

TEST_P(Tokens, ARemoteClientNeedsOne) {
  EXPECT_FALSE(try_open(0, "d", remote()));
  EXPECT_THAT(refusal, HasSubstr("disk attach d --host host0 --token"));
  EXPECT_EQ(open(0, "d@s", remote())->read(0), 1);
}

TEST_P(Tokens, ARemoteClientThatHangsUpKeepsItsHoldForItsToken) {
  open(0, name, remote())->write(0, 3);
  world.run_for(10min);
  EXPECT_THAT(reset(), HasSubstr("detach d --force"));
  EXPECT_FALSE(try_open(1, "d", newcomer()));
  client = open(1, name, remote());
  client->write(0, 4);
  EXPECT_FALSE(try_open(0, name, remote()));
}

TEST_P(Tokens, ARemoteVmThatHasComeBackIsNotReplacedByASecondStart) {
  open(0, name, remote())->write(0, 3);
  world.run_for(1s);
  client = open(0, name, remote());
  restart_host(0);
  EXPECT_FALSE(try_open(1, name, remote()));
  EXPECT_THAT(refusal, HasSubstr("in use on host0"));
}

TEST_P(Tokens, ASecondQemuThatIsGivenOneNeverWrites) {
  vm = start({.program = "qemu-system-x86"});
  client = open(0, name, vm->name());
  client->write(0, 3);
  restart_host(0);
  const ProcessName& second = qemu();
  auto twin = open(0, name, second);
  EXPECT_EQ(twin->read(0), 3);
  EXPECT_FALSE(twin->succeeds(twin->send_write(0, 9)));
  open(0, name, vm->name())->write(0, 4);
  stop_vm();
  restart_host(0);
  twin = open(0, name, second);
  EXPECT_FALSE(twin->succeeds(twin->send_write(0, 9)));
  open(0, name, qemu())->write(0, 5);
}

TEST_P(Tokens, OfTwoQemusThatStartAtOnceWithOneOnlyOneWrites) {
  cluster.store().latency = {20ms, 20ms};
  std::optional<Result<sim::NbdClient>> early;
  Condition opened;
  TaskGroup opening(stage.env);
  opening.spawn(deliver(connect_as(qemu()), early, opened));
  client = open(0, name, qemu());
  ASSERT_TRUE(eventually([&] { return early.has_value(); }));
  Client twin(stage, unwrap(std::move(*early)));
  client->write(0, 3);
  EXPECT_FALSE(twin.succeeds(twin.send_write(0, 9)));
}

TEST_P(Tokens, AVmThatMigratesBackIsToldToQuitItsOldSource) {
  vm = start({.program = "qemu-system-x86"});
  client = open(0, name, vm->name());
  client->write(0, 3);
  ASSERT_EQ(migrate(1), "");
  const auto moved = open(1, name, qemu());
  moved->write(0, 4);
  ASSERT_EQ(migrate(0), "");
  EXPECT_FALSE(try_open(0, name, qemu()));
  EXPECT_THAT(refusal, HasSubstr(fmt::format("(pid {}) still runs. Quit", vm->name().pid)));
  stop_vm();
  open(0, name, qemu())->write(0, 5);
}

TEST_P(Tokens, AnImportNeedsNoneThoughItsProcessCannotBeSeen) {
  pb::CreateDiskRequest request;
  request.set_name("importing-1");
  request.set_size(record().size());
  request.set_temporary(true);
  command(admin::kCreateDisk, request);
  open(0, "importing-1", ProcessName())->write(0, 3);
  world.run_for(1s);
  ASSERT_EQ(rename("importing-1", "e"), "");
  EXPECT_FALSE(try_open(0, "e", ProcessName()));
}

TEST_P(Tokens, ARemoteWriterTakesItsSeatBack) {
  const std::string other = name_with_token(0);
  client = open(0, name, remote());
  client->write(0, 3);
  EXPECT_FALSE(try_open(0, other, remote()));
  EXPECT_FALSE(try_open(0, name, remote()));
  restart_host(0);
  const auto second = open(0, other, remote());
  EXPECT_FALSE(second->succeeds(second->send_write(0, 9)));
  client = open(0, name, remote());
  client->write(0, 4);
  EXPECT_FALSE(second->is_open());
  EXPECT_FALSE(try_open(0, other, remote()));
}

}  // namespace
}  // namespace millpond::host
