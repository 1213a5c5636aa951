// Clients with a tool's attachment, which keep their disks or stay out across their connections.
#include "unit/host/clients_site.h"

namespace millpond::host {
namespace {

class Tools : public ClientsSite {
 protected:
  Tools() : ClientsSite(pb::Attachment::TOOL) { given(0, "d", vm->name()) = vms_name; }

  // Another process, with a name of its own that it has yet to open.
  void start_vm_afresh() {
    vm = start();
    given(0, "d", vm->name()) = vms_name = attach(0);
  }
  bool has_attachment(const sim::Program& process) {
    return std::ranges::any_of(record().attachments(), [&](const pb::Attachment& each) {
      return each.client().process().pid() == process.name().pid;
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Tools, kSeeds);

TEST_P(Tools, OutlastsARestartOfTheHost) {
  restart_host(0);
  expect_in_use();
}

TEST_P(Tools, OutlastsAnOrderlyStop) {
  cluster.members(sim::Role::kHost)[0]->stop.set();
  ASSERT_TRUE(eventually([&] { return !client->is_open(); }));
  restart_host(0, 200ms);
  expect_in_use();
}

TEST_P(Tools, OutlastsAFailoverThatServedNobody) {
  restart_host(0, 10s);
  ASSERT_NE(record().owner(), host(0).name());
  expect_in_use();
}

TEST_P(Tools, EndsWithAProcessThatExitsUnseen) {
  restart_host(0);
  stop_vm();
  EXPECT_THAT(info().clients(), testing::IsEmpty());
  EXPECT_EQ(reset(), "");
  open_as_tool(0, "d", newcomer())->write(0, 3);
}

TEST_P(Tools, OfAToolAndAVmThatBeginToWriteAtOnceOnlyOneWins) {
  cluster.store().latency = {20ms, 20ms};
  for (Duration lead = 0ms; lead < 100ms; lead += 10ms) {
    stop_vm();
    // Beside an idle attachment, the tool's first write would wait for a commit anyway.
    detach(/*force=*/true);
    world.run_for(1s);
    const auto tool = open(0, name_for(pb::Attachment::TOOL, 0), newcomer());
    vm = start();
    client = open_as_tool(0, "d", vm->name());
    const Client::Ticket vms = client->send_write(0, 4);
    world.run_for(lead);
    const Client::Ticket tools = tool->send_write(0, 3);
    world.run_for(1s);
    ASSERT_NE(tool->succeeds(tools), client->succeeds(vms)) << lead / 1ms;
  }
}

// The host does not watch a connection while its opening waits for etcd.
TEST_P(Tools, EndsWithAProcessWhoseConnectionSeemsOpen) {
  restart_host(0);
  client = open_as_tool(0, "d", vm->name());
  vm.reset();
  const auto next = open_as_tool(0, "d", newcomer());
  next->write(0, 3);
  EXPECT_FALSE(client->succeeds(client->send_write(0, 4)));
}

TEST_P(Tools, EndsWhenItsClientHangsUp) {
  client.reset();
  EXPECT_EQ(reset(), "");
  EXPECT_EQ(open_as_tool(0, "d", vm->name())->read(0), 1);
}

TEST_P(Tools, LastsWhileAnyConnectionDoes) {
  const auto second = open_as_tool(0, "d", vm->name());
  second->write(1, 1);
  client.reset();
  world.run_for(1s);
  restart_host(0);
  expect_in_use();
}

TEST_P(Tools, IsShownWithItsConnection) {
  ASSERT_EQ(info().clients_size(), 1);
  EXPECT_EQ(info().clients(0).attachment().client().process().pid(), vm->name().pid);
  EXPECT_TRUE(info().clients(0).connected());
  restart_host(0);
  EXPECT_TRUE(info().clients(0).has_connected() && !info().clients(0).connected());
  host(0).kill();
  EXPECT_FALSE(info().clients(0).has_connected());
}

TEST_P(Tools, CostsNoCommitBeyondItsOpening) {
  create("e");
  const std::string name = name_for(pb::Attachment::TOOL, 1, "e");
  world.run_for(1s);
  int64_t commits = 0;
  cluster.store().on_commit = [&](const pb::CommitRequest& commit) {
    const auto is_its = [key = (meta::disks() / record("e").id()).text](const pb::Entry& put) {
      return put.key() == key;
    };
    commits += std::ranges::count_if(commit.puts(), is_its);
  };
  const auto opened = open(1, name, newcomer());
  manager().pause();
  EXPECT_TRUE(opened->succeeds(opened->send_write(0, 1), 100ms));
  EXPECT_EQ(commits, 1);
  cluster.store().on_commit = nullptr;
}

TEST_P(Tools, ASecondVmOnOneHostNeverWrites) {
  const ProcessName& name = newcomer();
  auto twin = open_as_tool(0, "d", name);
  EXPECT_EQ(twin->read(0), 2);
  EXPECT_FALSE(twin->succeeds(twin->send_write(0, 3)));
  client->write(1, 1);
  stop_vm();
  world.run_for(1s);
  EXPECT_FALSE(twin->succeeds(twin->send_write(0, 3)));
  restart_host(0);
  twin = open_as_tool(0, "d", name);
  EXPECT_FALSE(twin->succeeds(twin->send_write(0, 3)));
  EXPECT_EQ(twin->read(0), 2);
}

TEST_P(Tools, AReaderThatCameFirstKeepsNobodyFromWriting) {
  stop_vm();
  const ProcessName& watcher = newcomer();
  auto reader = open_as_tool(0, "d", watcher);
  vm = start();
  client = open_as_tool(0, "d", vm->name());
  client->write(0, 3);
  EXPECT_EQ(reader->read(0), 3);
  restart_host(0);
  reader = open_as_tool(0, "d", watcher);
  EXPECT_FALSE(reader->succeeds(reader->send_write(0, 4)));
  open_as_tool(0, "d", vm->name())->write(0, 5);
}

TEST_P(Tools, NorDoesItAfterARestartOfTheHost) {
  stop_vm();
  const ProcessName& watcher = newcomer();
  auto reader = open_as_tool(0, "d", watcher);
  restart_host(0);
  vm = start();
  client = open_as_tool(0, "d", vm->name());
  client->write(0, 3);
  reader = open_as_tool(0, "d", watcher);
  EXPECT_FALSE(reader->succeeds(reader->send_write(0, 4)));
}

// The host dies as it commits the attachment: with the disk here, detached, and still to be
// recovered.
TEST_P(Tools, NorDoesAnOpeningThatWasNeverAnswered) {
  const std::array<std::function<void()>, 3> preparations{[] {}, [&] { detach(/*force=*/true); },
                                                          [&] {
                                                            attach(1, /*force=*/true);
                                                            host(1).kill();
                                                          }};
  for (const auto& prepare : preparations) {
    stop_vm();
    world.run_for(1s);
    prepare();
    const Process unanswered = start();
    TaskGroup killer(stage.env);
    cluster.store().on_commit = [&](const pb::CommitRequest& /*commit*/) {
      if (!has_attachment(*unanswered)) return;
      killer.spawn(after(0ns, [&] { host(0).kill(); }));
    };
    ASSERT_FALSE(try_open_as_tool(0, "d", unanswered->name()));
    cluster.store().on_commit = nullptr;
    killer.cancel();
    restart_host(0);
    ASSERT_TRUE(has_attachment(*unanswered));
    vm = start();
    client = open_as_tool(0, "d", vm->name());
    client->write(0, 3);
  }
}

// It opens the disk while a write of the client before it is numbered, and that is then lost.
TEST_P(Tools, AWriterIsKnownThoughItsRecordTakesALostOnesNumber) {
  for (sim::Member* node : nodes()) wires.cut(host(0), node->process);
  client->send_write(0, 9);
  world.run_for(10ms);
  stop_vm();
  vm = start();
  given(0, "d", vm->name()) = vms_name;
  TaskGroup killer(stage.env);
  killer.spawn(after(100ms, [&] { host(0).kill(); }));
  ASSERT_FALSE(try_open_as_tool(0, "d", vm->name()));
  ASSERT_TRUE(has_attachment(*vm));
  restart(*cluster.members(sim::Role::kHost)[0], [&] {
    // The dead host's sockets would still deliver the write.
    for (sim::Member* node : nodes()) wires.reset_connections(node->process);
    wires.heal_all();
  });
  world.run_for(3s);
  client = open_as_tool(0, "d", vm->name());
  ASSERT_EQ(client->read(0), 2);
  client->write(0, 2);
  restart_host(0);
  expect_in_use();
}

TEST_P(Tools, NoClientIsServedWhoseAttachmentCannotBeStored) {
  const std::string name = name_for(pb::Attachment::TOOL, 0);
  manager().pause();
  EXPECT_FALSE(try_open(0, name, newcomer()));
  EXPECT_THAT(refusal, HasSubstr("no manager or etcd answers"));
  open_as_tool(0, "d", vm->name())->write(0, 3);
  client.reset();
  world.run_for(100ms);
  EXPECT_FALSE(try_open(0, vms_name, vm->name()));
}

TEST_P(Tools, AClientThatComesDuringAShortOutageWaitsForItsAttachment) {
  stop_vm();
  world.run_for(100ms);
  start_vm_afresh();
  manager().pause();
  TaskGroup ending(stage.env);
  ending.spawn(after(4s, [&] { manager().resume(); }));
  client = open_as_tool(0, "d", vm->name());
  client->write(0, 2);
  restart_host(0);
  expect_in_use();
}

TEST_P(Tools, AVmThatLostItsDiskStaysOutAfterAnAttach) {
  host(0).kill();
  open_as_tool(1, "d", newcomer())->write(0, 3);
  restart_host(0);
  EXPECT_FALSE(try_open(0, vms_name, vm->name()));
  EXPECT_THAT(refusal, HasSubstr("no attachment"));
  EXPECT_EQ(open_as_tool(0, "d", newcomer())->read(0), 3);
  attach(0);
  EXPECT_FALSE(try_open(0, vms_name, vm->name()));
  open_as_tool(0, "d", newcomer())->write(0, 4);
}

TEST_P(Tools, AForcedAttachTakesItOnItsOwnHostToo) {
  attach(0, /*force=*/true);
  EXPECT_TRUE(eventually([&] { return !client->is_open(); }));
  EXPECT_FALSE(try_open(0, vms_name, vm->name()));
  open_as_tool(0, "d", newcomer())->write(0, 3);
}

TEST_P(Tools, OneThatComesBackWithoutTheMetadataIsStillTheOnlyWriter) {
  manager().pause();
  wires.reset_connections(host(0));
  client = open_as_tool(0, "d", vm->name());
  client->write(0, 2);
  manager().resume();
  world.run_for(10s);
  expect_in_use();
}

TEST_P(Tools, AClientThatWasRefusedAWriteNeverWrites) {
  const ProcessName& name = newcomer();
  auto twin = open_as_tool(0, "d", name);
  EXPECT_FALSE(twin->succeeds(twin->send_write(0, 3)));
  stop_vm();
  world.run_for(1s);
  restart_host(0);
  twin = open_as_tool(0, "d", name);
  EXPECT_FALSE(twin->succeeds(twin->send_write(0, 3)));
}

// It may have read what the other went on to change.
TEST_P(Tools, AClientThatSawAnotherWriteNeverWrites) {
  const auto twin = open_as_tool(0, "d", newcomer());
  client->write(0, 3);
  stop_vm();
  world.run_for(1s);
  EXPECT_FALSE(twin->succeeds(twin->send_write(0, 4)));
}

TEST_P(Tools, AFormerClientStaysOutOfTheNextDiskOfThatName) {
  ASSERT_EQ(reset(/*force=*/true), "");
  remove();
  world.run_for(3min);
  create("d");
  attach(0);
  EXPECT_FALSE(try_open(0, vms_name, vm->name()));
  open_as_tool(0, "d", newcomer())->write(0, 3);
}

TEST_P(Tools, SoDoesOneWhoseHostWasDownWhenItsDiskWasRemoved) {
  host(0).kill();
  world.run_for(5s);
  remove();
  create("e");
  ASSERT_EQ(rename("e", "d"), "");
  restart_host(0);
  EXPECT_FALSE(try_open(0, vms_name, vm->name()));
}

TEST_P(Tools, AVmWhoseDiskWasRenamedGetsNoOtherByTheOldName) {
  detach(/*force=*/true);
  ASSERT_EQ(rename("d", "e"), "");
  create("d");
  attach(0);
  EXPECT_FALSE(try_open(0, vms_name, vm->name()));
  open_as_tool(0, "d", newcomer())->write(0, 3);
}

TEST_P(Tools, NorDoesItGetItsOwnOtherDisk) {
  create("new");
  const auto second_drive = open_as_tool(0, "new", vm->name());
  second_drive->write(0, 7);
  detach(/*force=*/true);
  ASSERT_EQ(rename("d", "old"), "");
  EXPECT_THAT(rename("new", "d"), HasSubstr("in use on host0"));
  restart_host(0);
  EXPECT_FALSE(try_open(0, vms_name, vm->name()));
  EXPECT_EQ(open_as_tool(0, "new", vm->name())->read(0), 7);
}

TEST_P(Tools, ASnapshotsReaderGetsNoOtherByItsName) {
  const std::string name = name_with_token(0, "d@s");
  EXPECT_EQ(open(0, name)->read(0), 1);
  ASSERT_EQ(run(admin::kRemoveSnapshots, {}, "d@s"), "");
  snapshot("d@s");
  EXPECT_FALSE(try_open(0, name));
  EXPECT_THAT(refusal, HasSubstr("another snapshot"));
  EXPECT_EQ(open(0, name_with_token(0, "d@s"))->read(0), 2);
}

TEST_P(Tools, ASnapshotsReaderFindsItAfterItsDiskIsRenamed) {
  stop_vm();
  const std::string name = name_with_token(0, "d@s");
  ASSERT_EQ(rename("d", "old"), "");
  EXPECT_EQ(open(0, name)->read(0), 1);
  create("d");
  snapshot("d@s");
  EXPECT_EQ(open(0, name)->read(0), 1);
}

TEST_P(Tools, AForcedAttachTakesItThoughItsHostRestartsMeanwhile) {
  host(0).kill();
  TaskGroup starting(stage.env);
  starting.spawn(after(300ms, [&] { cluster.start(*cluster.members(sim::Role::kHost)[0]); }));
  attach(0, /*force=*/true);
  EXPECT_FALSE(try_open(0, vms_name, vm->name()));
  open_as_tool(0, "d", newcomer())->write(0, 3);
}

TEST_P(Tools, OutlastsTheClosingOfASecondDriveOfItsQemu) {
  stop_vm();
  const ProcessName& qemu = newcomer({.program = "qemu-system-x86"});
  client = open_as_tool(0, "d", qemu);
  client->write(0, 3);
  restart_host(0);
  open_as_tool(0, "d", qemu)->say_goodbye();
  EXPECT_THAT(reset(), HasSubstr("in use on host0"));
  client = open_as_tool(0, "d", qemu);
  client->flush();
  client->say_goodbye();
  EXPECT_EQ(reset(), "");
}

TEST_P(Tools, OutlastsTheClosingOfAWritableSecondDrive) {
  stop_vm();
  const ProcessName& qemu = newcomer({.program = "qemu-system-x86"});
  client = open_as_tool(0, "d", qemu);
  for (const bool writes : {false, true}) {
    restart_host(0);
    auto second = open_as_tool(0, "d", qemu);
    writes ? second->write(0, 3) : second->flush();
    second->say_goodbye();
    second.reset();
    EXPECT_THAT(reset(), HasSubstr("in use on host0"));
  }
  client = open_as_tool(0, "d", qemu);
  client->flush();
  client->say_goodbye();
  EXPECT_EQ(reset(), "");
}

TEST_P(Tools, OutlastsThatTooIfTheFirstDriveHasWritten) {
  stop_vm();
  const ProcessName& qemu = newcomer({.program = "qemu-system-x86"});
  client = open_as_tool(0, "d", qemu);
  client->write(0, 3);
  restart_host(0);
  const auto second = open_as_tool(0, "d", qemu);
  second->flush();
  second->say_goodbye();
  EXPECT_THAT(reset(), HasSubstr("in use on host0"));
}

TEST_P(Tools, EndsWhenAQemuThatOnlyReadClosesItAfterARestart) {
  stop_vm();
  const ProcessName& qemu = newcomer({.program = "qemu-system-x86"});
  client = open_as_tool(0, "d", qemu);
  restart_host(0);
  client = open_as_tool(0, "d", qemu);
  client->say_goodbye();
  EXPECT_EQ(reset(), "");
}

TEST_P(Tools, TheLastOfTwoClientsWritesWithoutTheMetadata) {
  stop_vm();
  vm = start();
  client = open(0, name_for(pb::Attachment::VM, 0), vm->name());
  client->write(0, 2);
  const ProcessName& next = newcomer();
  const auto last = open_as_tool(0, "d", next);
  stop_vm();
  world.run_for(1s);
  manager().pause();
  EXPECT_TRUE(last->succeeds(last->send_write(0, 3), 100ms));
  manager().resume();
  restart_host(0);
  const auto twin = open_as_tool(0, "d", newcomer());
  EXPECT_FALSE(twin->succeeds(twin->send_write(0, 4)));
  open_as_tool(0, "d", next)->write(0, 5);
}

TEST_P(Tools, AReaderThatIsLeftAloneKeepsNobodyFromWriting) {
  const auto reader = open_as_tool(0, "d", newcomer());
  stop_vm();
  world.run_for(1s);
  restart_host(0);
  open_as_tool(0, "d", newcomer())->write(0, 3);
}

TEST_P(Tools, AVmThatMovedWhileSuspendedKeepsItsDisk) {
  ASSERT_EQ(migrate(1), "");
  const auto moved = open(1, nexts_name, newcomer());
  stop_vm();
  world.run_for(1h);
  EXPECT_THAT(reset(), HasSubstr("in use on host1"));
  EXPECT_FALSE(try_open_as_tool(0, "d", newcomer()));
  EXPECT_EQ(moved->read(0), 2);
  moved->write(0, 3);
}

TEST_P(Tools, AVmThatMovesTwiceWithoutWritingKeepsItsDisk) {
  ASSERT_EQ(migrate(1), "");
  const ProcessName& second = newcomer();
  const std::string name = nexts_name;
  auto moved = open(1, name, second);
  stop_vm();
  ASSERT_EQ(migrate(2), "");
  const auto third = open(2, nexts_name, newcomer());
  EXPECT_EQ(moved->read(0), 2);
  wires.reset_connections(host(1));
  EXPECT_EQ(open(1, name, second)->read(0), 2);
  third->write(0, 3);
}

TEST_P(Tools, AMigrationsSourceTakesANewVmButNotTheOldOne) {
  ASSERT_EQ(migrate(1), "");
  const auto moved = open(1, nexts_name, newcomer());
  moved->write(0, 3);
  host(1).kill();
  EXPECT_FALSE(try_open(0, vms_name, vm->name()));
  EXPECT_EQ(open_as_tool(0, "d", newcomer())->read(0), 3);
}

TEST_P(Tools, ASourceThatHangsUpAndLivesOnStaysOut) {
  ASSERT_EQ(migrate(1), "");
  open(1, nexts_name, newcomer())->write(0, 3);
  client.reset();
  world.run_for(1s);
  EXPECT_FALSE(try_open(0, vms_name, vm->name()));
}

TEST_P(Tools, AMigrationFindsAVmWhoseDiskAFailoverHasMoved) {
  restart_host(0, 10s);
  const size_t owner = record().owner() == host(1).name() ? 1 : 2;
  ASSERT_EQ(migrate(owner), "");
  open(owner, nexts_name, newcomer())->write(0, 3);
  EXPECT_FALSE(try_open(0, vms_name, vm->name()));
}

TEST_P(Tools, AMigrationsDestinationPaysOnceForEachReadOfALimitedDisk) {
  pb::LimitsRequest limits;
  limits.set_name("d");
  limits.set_bytes_per_second(64 * kKiB);
  command(admin::kSetLimits, limits);
  ASSERT_EQ(migrate(1), "");
  const auto moved = open(1, nexts_name, newcomer());
  const Duration start = world.now();
  for (int read = 0; read < 3; ++read)
    ASSERT_TRUE(moved->succeeds(moved->send_read(0, 256 * kKiB)));
  EXPECT_GT(world.now() - start, 7s);
  EXPECT_LT(world.now() - start, 13s);
}

TEST_P(Tools, AMigrationIsForOneClient) {
  ASSERT_EQ(migrate(1), "");
  open(1, nexts_name, start()->name())->read(0);
  EXPECT_FALSE(try_open(1, nexts_name, newcomer()));
  client->write(0, 3);
  ASSERT_EQ(migrate(1), "");
  open(1, nexts_name, newcomer())->write(0, 4);
}

TEST_P(Tools, AResetNeitherWipesNorShrinksUnasked) {
  create("home");
  pb::ResetRequest request;
  request.set_snapshot("d@s");
  EXPECT_THAT(run(admin::kReset, request, "home"), HasSubstr("is not a clone"));
  request.set_force(true);
  EXPECT_EQ(run(admin::kReset, request, "home"), "");
  EXPECT_EQ(run(admin::kReset, {}, "home"), "");
  pb::ResizeRequest grow;
  grow.set_name("home");
  grow.set_size(2 * kDiskBlocks * kBlockBytes);
  command(admin::kResize, grow);
  EXPECT_THAT(run(admin::kReset, {}, "home"), HasSubstr("would shrink"));
  EXPECT_EQ(record("home").size(), grow.size());
  EXPECT_EQ(run(admin::kReset, request, "home"), "");
  EXPECT_EQ(record("home").size(), record().size());
}

// The VM is one that a host of 0.8.4 let in by the disk's plain name.
class CameByName : public Tools {
 protected:
  CameByName() {
    restart(*cluster.members(sim::Role::kHost)[0], [&] {
      pb::Disk disk = record();
      ASSERT_EQ(disk.attachments_size(), 1);
      disk.mutable_attachments(0)->mutable_client()->clear_id();
      plant(disk);
    });
    world.run_for(3s);
    vms_name = "d";
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, CameByName, kSeeds);

TEST_P(CameByName, KeepsItsDiskFromAllOthers) {
  EXPECT_FALSE(try_open(0, "d", newcomer()));
  expect_in_use();
}

TEST_P(CameByName, MigratesAndNeverReturns) {
  client = open(0, "d", vm->name());
  open(1, name_of_next(1), newcomer())->write(0, 3);
  EXPECT_FALSE(client->succeeds(client->send_write(0, 4)));
  for (const size_t index : {0, 1}) EXPECT_FALSE(try_open(index, "d", vm->name()));
}

TEST_P(CameByName, StaysOutAfterAForcedDetach) {
  detach(/*force=*/true);
  EXPECT_FALSE(try_open(0, "d", vm->name()));
}

TEST_P(CameByName, LetsGoByExiting) {
  stop_vm();
  EXPECT_EQ(reset(), "");
}

}  // namespace
}  // namespace millpond::host
