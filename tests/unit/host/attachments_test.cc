// Who gets a disk where plain names do not open: VMs and tools.
#include "unit/host/clients_site.h"

namespace millpond::host {
namespace {

constexpr auto kVm = pb::Attachment::VM;
constexpr auto kTool = pb::Attachment::TOOL;

class Attachments : public ClientsSite {
 protected:
  void expect_ended(const std::string& name, const ProcessName& process) {
    for (const size_t index : {0, 1, 2}) {
      EXPECT_FALSE(try_open(index, name, process));
      EXPECT_THAT(refusal, HasSubstr("no attachment"));
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Attachments, kSeeds);

TEST_P(Attachments, AVmOpensNoDiskButItsOwn) {
  create("e");
  const std::string neighbours = name_for(kVm, 0, "e");
  const auto neighbour = open(0, neighbours, newcomer());
  const std::string id = vms_name.substr(1);
  for (const std::string& name : {std::string("d"), std::string("e"), "e" + id, std::string("d@s"),
                                  std::string("none"), std::string("none@s")}) {
    expect_ended(name, vm->name());
  }
  restart_host(0);
  EXPECT_FALSE(try_open(0, neighbours, vm->name()));
  EXPECT_THAT(refusal, HasSubstr("is in use on host0 by guest"));
}

TEST_P(Attachments, ANameIsForOneHost) {
  stop_vm();
  const std::string name = name_for(kVm, 0);
  EXPECT_FALSE(try_open(1, name, newcomer()));
  open(0, name, newcomer())->write(0, 3);
}

TEST_P(Attachments, AMistypedNameIsCalledSo) {
  for (const std::string& wrong :
       {vms_name + "0", vms_name.substr(0, 20), "d~" + std::string(32, 'x'), std::string("d~"),
        "d@s" + vms_name.substr(1)}) {
    EXPECT_FALSE(try_open(0, wrong, vm->name()));
    EXPECT_THAT(refusal, HasSubstr("not a valid token")) << wrong;
  }
}

TEST_P(Attachments, OutlastARestartOfTheHost) {
  restart_host(0);
  expect_in_use();
}

TEST_P(Attachments, OutlastAFailover) {
  restart_host(0, 10s);
  ASSERT_NE(record().owner(), host(0).name());
  expect_in_use();
}

TEST_P(Attachments, AVmIsNotStartedTwice) {
  EXPECT_EQ(name_for(kVm, 0), "");
  EXPECT_THAT(refusal, HasSubstr("in use on host0"));
  EXPECT_FALSE(try_open(0, vms_name, newcomer()));
  client->write(0, 3);
}

TEST_P(Attachments, OfTwoNamesForVmsTheFirstToBeOpenedEndsTheOther) {
  stop_vm();
  const std::string one = name_for(kVm, 0);
  const std::string other = name_for(kVm, 1);
  open(0, one, newcomer())->say_goodbye();
  expect_ended(other, newcomer());
}

TEST_P(Attachments, AVmHasOneConnection) {
  EXPECT_FALSE(try_open(0, vms_name, vm->name()));
  EXPECT_THAT(refusal, HasSubstr("disk disconnect d"));
  client->write(0, 3);
}

TEST_P(Attachments, AVmsEndsWhenItClosesTheDiskOrExits) {
  client->say_goodbye();
  expect_ended(vms_name, vm->name());
  const std::string name = name_for(kVm, 0);
  client = open(0, name, vm->name());
  restart_host(0);
  stop_vm();
  expect_ended(name, newcomer());
  EXPECT_EQ(reset(), "");
}

TEST_P(Attachments, AVmThatHangsUpMayReturnUntilAnotherWrites) {
  client.reset();
  EXPECT_EQ(open(1, name_for(kTool, 1), newcomer())->read(0), 2);
  world.run_for(1s);
  open(0, vms_name, vm->name())->write(0, 3);
  open(0, name_for(kTool, 0), newcomer())->write(0, 4);
  expect_ended(vms_name, vm->name());
}

TEST_P(Attachments, EachKindOfForceEndsThem) {
  const std::array<std::function<void()>, 4> forces{
      [&] { detach(/*force=*/true); }, [&] { attach(0, /*force=*/true); },
      [&] { attach(1, /*force=*/true); }, [&] { EXPECT_EQ(reset(/*force=*/true), ""); }};
  for (const auto& force : forces) {
    force();
    EXPECT_TRUE(eventually([&] { return !client->is_open(); }));
    expect_ended(vms_name, vm->name());
    vms_name = name_for(kVm, 0);
    client = open(0, vms_name, vm->name());
    client->write(0, 3);
  }
}

TEST_P(Attachments, AnAttachElsewhereEndsThoseOfASilentHost) {
  host(0).kill();
  world.run_for(5s);
  ASSERT_NE(name_for(kTool, 1), "");
  restart_host(0);
  expect_ended(vms_name, vm->name());
}

TEST_P(Attachments, PrintingXmlForLibvirtEndsNone) {
  pb::AttachRequest request;
  request.set_host(host(1).name());
  request.set_for_libvirt(true);
  restart(*cluster.members(sim::Role::kHost)[0], [&] {
    world.run_for(10s);
    EXPECT_EQ(printed(admin::kAttach, request, "d"), "d");
  });
  world.run_for(3s);
  expect_in_use();
}

TEST_P(Attachments, ARefusalIsPlainThoughTheHostWasRestarting) {
  host(0).kill();
  TaskGroup starting(stage.env);
  starting.spawn(after(300ms, [&] { cluster.start(*cluster.members(sim::Role::kHost)[0]); }));
  EXPECT_THAT(reset(), testing::EndsWith("`millpond disk detach d --force`"));
}

TEST_P(Attachments, AResetARenameAndARemovalEndIdleOnes) {
  stop_vm();
  const std::array<std::function<void()>, 3> changes{[&] { ASSERT_EQ(reset(), ""); },
                                                     [&] {
                                                       ASSERT_EQ(rename("d", "e"), "");
                                                       ASSERT_EQ(rename("e", "d"), "");
                                                     },
                                                     [&] {
                                                       remove();
                                                       create("d");
                                                     }};
  for (const auto& change : changes) {
    const std::string name = name_for(kTool, 0);
    change();
    expect_ended(name, newcomer());
  }
}

TEST_P(Attachments, AToolsNameServesOneProcessAtATime) {
  stop_vm();
  pb::AttachRequest request;
  request.set_host(host(0).name());
  request.set_many_connections(true);
  const std::string name = printed(admin::kAttach, request, "d");
  const ProcessName& copier = newcomer();
  auto one = open(0, name, copier);
  auto two = open(0, name, copier);
  one->write(0, 3);
  two->write(1, 3);
  EXPECT_FALSE(try_open(0, name, newcomer()));
  one.reset();
  two.reset();
  open(0, name, newcomer())->write(0, 4);
  world.run_for(1s);
  EXPECT_NE(name_for(kTool, 0), name);
}

TEST_P(Attachments, AnUnknownProxysOldWriteDoesNotLandOnANewerOne) {
  stop_vm();
  const std::string name = name_for(kTool, 0);
  const ProcessName proxy = newcomer({.program = "relay"});
  auto abandoned = open(0, name, proxy);
  EXPECT_FALSE(try_open(0, name, proxy));
  EXPECT_THAT(refusal, HasSubstr("--multi-conn"));
  abandoned->write(0, 3);
  abandoned.reset();
  open(0, name, proxy)->write(0, 4);
}

TEST_P(Attachments, ANameIsForTheUserWhoFirstOpenedIt) {
  stop_vm();
  const std::string name = name_for(kTool, 0);
  open(0, name, newcomer({.program = "guest", .user = 7}))->say_goodbye();
  EXPECT_FALSE(try_open(0, name, newcomer({.program = "guest", .user = 8})));
  EXPECT_THAT(refusal, HasSubstr("by the user 7"));
  EXPECT_TRUE(try_open(0, name_for(kTool, 0), newcomer({.program = "guest", .user = 8})));
}

TEST_P(Attachments, AToolReadsBesideAVmAndNeverWrites) {
  const auto tool = open(0, name_for(kTool, 0), newcomer());
  client->write(0, 3);
  EXPECT_EQ(tool->read(0), 3);
  stop_vm();
  world.run_for(1s);
  EXPECT_FALSE(tool->succeeds(tool->send_write(0, 4)));
}

TEST_P(Attachments, AToolYieldsToAVmUnlessItHasWritten) {
  stop_vm();
  auto tool = open(0, name_for(kTool, 0), newcomer());
  vm = start();
  client = open(0, name_for(kVm, 0), vm->name());
  EXPECT_FALSE(tool->succeeds(tool->send_write(0, 3)));
  tool.reset();
  stop_vm();
  world.run_for(1s);
  tool = open(0, name_for(kTool, 0), newcomer());
  tool->write(0, 4);
  EXPECT_EQ(name_for(kVm, 0), "");
}

TEST_P(Attachments, OfAToolThatWritesAndAVmThatOpensAtOnceOnlyOneWins) {
  cluster.store().latency = {20ms, 20ms};
  int tools = 0;
  for (Duration lead = 0ms; lead < 300ms; lead += 10ms) {
    stop_vm();
    world.run_for(1s);
    const std::string name = name_for(kVm, 0);
    const auto tool = open(0, name_for(kTool, 0), newcomer());
    Client::Ticket write = 0;
    TaskGroup writing(stage.env);
    writing.spawn(after(lead, [&] { write = tool->send_write(0, 3); }));
    vm = start();
    client = try_open(0, name, vm->name());
    world.run_for(1s);
    EXPECT_NE(tool->succeeds(write), static_cast<bool>(client)) << lead / 1ms;
    tools += client ? 0 : 1;
  }
  EXPECT_THAT(tools, testing::AllOf(testing::Gt(0), testing::Lt(30)));
}

TEST_P(Attachments, AClientThatCannotBeSeenNeedsAToken) {
  stop_vm();
  for (const ProcessName& process :
       {newcomer({.program = "socat"}), newcomer({.address = "10.0.0.9"}), ProcessName()}) {
    EXPECT_FALSE(try_open(0, name_for(kTool, 0), process));
    EXPECT_THAT(refusal, HasSubstr("disk attach d --host host0 --token"));
    EXPECT_EQ(open(0, name_for(kTool, 0, "d@s"), process)->read(0), 1);
  }
}

// It would end with the proxy's process, and the VM could never reconnect.
TEST_P(Attachments, AKnownProxyGetsNoVmsName) {
  stop_vm();
  const std::string name = name_for(kVm, 0);
  EXPECT_FALSE(try_open(0, name, newcomer({.program = "socat"})));
  EXPECT_THAT(refusal, HasSubstr("--token"));
  EXPECT_TRUE(try_open(0, name, newcomer({.program = "qemu-storage-da"})));
}

TEST_P(Attachments, AnImportNeedsNoneThoughItsProcessCannotBeSeen) {
  pb::CreateDiskRequest request;
  request.set_name("importing-1");
  request.set_size(record().size());
  request.set_temporary(true);
  command(admin::kCreateDisk, request);
  const auto import = open(0, name_for(kTool, 0, "importing-1"), ProcessName());
  import->write(0, 3);
  restart_host(0);
  ASSERT_EQ(rename("importing-1", "e"), "");
  EXPECT_FALSE(try_open(0, name_for(kTool, 0, "e"), ProcessName()));
}

TEST_P(Attachments, WithoutTheMetadataOnlyAnActiveClientGetsIn) {
  const std::string idle = name_for(kTool, 0);
  manager().pause();
  wires.reset_connections(host(0));
  EXPECT_FALSE(try_open(0, idle, newcomer()));
  EXPECT_THAT(refusal, HasSubstr("no manager or etcd answers"));
  EXPECT_FALSE(try_open(0, vms_name, newcomer()));
  open(0, vms_name, vm->name())->write(0, 3);
}

TEST_P(Attachments, AFirstWriteNeedsNoCommit) {
  for (const auto kind : {kVm, kTool, pb::Attachment::RELAYED}) {
    client->say_goodbye();
    client = open(0, name_for(kind, 0), vm->name());
    manager().pause();
    EXPECT_TRUE(client->succeeds(client->send_write(0, 1), 100ms)) << kind;
    manager().resume();
  }
}

TEST_P(Attachments, UnusedOnesDoNotPileUp) {
  stop_vm();
  for (int i = 0; i < 40; ++i) vms_name = name_for(kVm, 0);
  EXPECT_LE(record().attachments_size(), 16);
  open(0, vms_name, newcomer())->write(0, 3);
}

TEST_P(Attachments, NoTokenEndsForBeingOneOfMany) {
  const std::string oldest = name_with_token(0);
  const std::string tools = name_for(kTool, 0);
  for (int i = 0; i < 20; ++i) name_for(kTool, 0);
  for (int i = 1; i < 256; ++i) ASSERT_NE(name_with_token(0), "");
  EXPECT_EQ(name_with_token(0), "");
  EXPECT_THAT(refusal, HasSubstr("never opened"));
  EXPECT_TRUE(try_open(0, oldest, newcomer()));
  EXPECT_TRUE(try_open(0, tools, newcomer()));
}

TEST_P(Attachments, ALocalQemuWithATokenLetsGoByExiting) {
  stop_vm();
  const std::string token = name_with_token(0);
  for (const char* program : {"socat", "qemu-system-x86", "qemu-nbd", "qemu-system-x86"}) {
    vm = start({.program = program});
    open(0, token, vm->name())->write(0, 3);
    restart_host(0);
    EXPECT_THAT(run(admin::kDetach), HasSubstr("in use"));
    stop_vm();
    EXPECT_EQ(run(admin::kDetach).empty(), std::string_view(program).contains("system")) << program;
  }
}

TEST_P(Attachments, OnlyThePrintedNameIsAMigrationsDestination) {
  const std::string next = name_of_next(1);
  EXPECT_FALSE(try_open(1, "d", newcomer()));
  EXPECT_EQ(name_for(kVm, 1), "");
  EXPECT_EQ(name_for(kTool, 1), "");
  const auto moved = open(1, next, newcomer());
  client->write(0, 3);
  EXPECT_EQ(moved->read(0), 3);
  moved->write(0, 4);
  EXPECT_FALSE(client->succeeds(client->send_write(0, 5)));
  expect_ended(vms_name, vm->name());
}

TEST_P(Attachments, AVmThatHasNotWrittenMovesOnBesideAReader) {
  const auto reader = open(0, name_for(kTool, 0), newcomer());
  const auto moved = open(1, name_of_next(1), newcomer());
  EXPECT_EQ(name_of_next(2), "");
  EXPECT_THAT(refusal, HasSubstr("quit the source"));
  stop_vm();
  const auto third = open(2, name_of_next(2), newcomer());
  world.run_for(5s);
  EXPECT_EQ(moved->read(0), 2);
  third->write(0, 3);
}

TEST_P(Attachments, DisconnectClosesAConnectionThatHasOutlastedItsOwn) {
  open(1, name_of_next(1), newcomer())->write(0, 3);
  ASSERT_TRUE(client->is_open());
  ASSERT_EQ(run(admin::kDisconnect), "");
  EXPECT_TRUE(eventually([&] { return !client->is_open(); }, 1s));
}

TEST_P(Attachments, ADetachIsRefusedWhileAVmWaitsForItsHost) {
  host(0).kill();
  world.run_for(10s);
  EXPECT_THAT(run(admin::kDetach), HasSubstr("--force"));
}

TEST_P(Attachments, ACancelledDestinationNeverReturns) {
  const std::string next = name_of_next(1);
  const ProcessName& destination = newcomer();
  const auto moved = open(1, next, destination);
  ASSERT_EQ(run(admin::kMigrate), "");
  EXPECT_FALSE(moved->succeeds(moved->send_write(0, 9)));
  client->write(0, 3);
  stop_vm();
  expect_ended(next, destination);
}

using RepeatedAttach = ClientsSite;
INSTANTIATE_TEST_SUITE_P(Seeds, RepeatedAttach, kSeeds);

TEST_P(RepeatedAttach, GivesItsFirstNameAndUndoesNoDetach) {
  create("e");
  for (const bool force : {false, true}) {
    pb::AttachRequest request;
    request.set_host(host(1).name());
    request.set_kind(pb::Attachment::VM);
    request.mutable_intent()->set_id(stage.env.random() | 1);
    request.mutable_intent()->set_revision(cluster.store().revision());
    const std::string name = printed(admin::kAttach, request, "e");
    ASSERT_NE(name, "e");
    pb::DetachRequest detach;
    detach.set_force(force);
    ASSERT_EQ(run(admin::kDetach, detach, "e"), "");
    const std::string detached = record("e").DebugString();
    request.mutable_intent()->set_is_repeat(true);
    EXPECT_EQ(printed(admin::kAttach, request, "e"), name);
    EXPECT_EQ(record("e").DebugString(), detached);
  }
}

TEST_P(RepeatedAttach, NorDoesOneForTheHookThatHadNothingToDo) {
  create("e");
  pb::AttachRequest request;
  request.set_host(host(1).name());
  request.set_for_libvirt(true);
  ASSERT_EQ(run(admin::kAttach, request, "e"), "");
  request.mutable_intent()->set_revision(cluster.store().revision());
  ASSERT_EQ(run(admin::kDetach, {}, "e"), "");
  request.mutable_intent()->set_is_repeat(true);
  EXPECT_EQ(run(admin::kAttach, request, "e"), "");
  EXPECT_EQ(record("e").owner(), "");
  request.set_host(host(2).name());
  EXPECT_EQ(run(admin::kAttach, request, "e"), "");
  EXPECT_EQ(record("e").owner(), host(2).name());
}

}  // namespace
}  // namespace millpond::host
