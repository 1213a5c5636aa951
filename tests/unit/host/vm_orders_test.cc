// What libvirt's hook and service ask of a host: VMs that start, migrate, and resume from a save.
#include "protocol/admin/lifecycle_methods.h"
#include "protocol/control/host_methods.h"
#include "protocol/meta/catalog.h"
#include "protocol/meta/migration.h"
#include "protocol/meta/stopped_vms.h"
#include "unit/host/clients_site.h"
#include "unit/host/metadata_copies.h"
#include "unit/known_bug.h"

namespace millpond::host {
namespace {

// The disk has no client.
class VmOrders : public ClientsSite {
 protected:
  struct Vm {
    Process process;
    std::unique_ptr<Client> disk;
    std::shared_ptr<void> pid_file{};  // which libvirt removes after its hook
  };

  VmOrders() { stop_vm(); }

  static pb::VmOrder order_for(size_t index, const std::string& name = "d") {
    pb::VmOrder order;
    order.set_name(name);
    order.set_pid_file(fmt::format("/run/machine{}/vm.pid", index));
    return order;
  }
  template <class Reply>
  bool tell(size_t index, rpc::Method<pb::VmOrder, Reply> method, const pb::VmOrder& order) {
    rpc::Caller& peer = stage.network.peer(host(index).name() + ":1");
    const auto done = world.run(stage.process, attempt(peer.call(method, order, kPatience)));
    refusal = done ? "" : done.error().what();
    return done.has_value();
  }

  Task<> attach_unawaited(size_t index, pb::VmOrder order) {
    rpc::Caller& peer = stage.network.peer(host(index).name() + ":1");
    co_await attempt(peer.call(control::kAttachVm, order, kPatience));
  }

  // It has no disk if it is refused.
  Vm launch(size_t index, const pb::VmOrder& order) {
    if (!tell(index, control::kAttachVm, order)) return {};
    Vm launched{.process = start()};
    wires.pid_files[order.pid_file()] = launched.process->name().pid;
    launched.pid_file = {nullptr, [this, file = *wires.pid_files.find(order.pid_file())](void*) {
                           std::erase_if(wires.pid_files, std::bind_front(std::equal_to(), file));
                         }};
    launched.disk = open(index, order.name(), launched.process->name());
    return launched;
  }
  Vm boot(size_t index) { return launch(index, order_for(index)); }
  Vm boot_on_overlay(const char* pid_file, size_t index = 0, bool migrating = false) {
    pb::VmOrder order = order_for(index);
    order.set_pid_file(pid_file);
    order.set_read_only(true);
    order.set_is_backing(true);
    order.set_migrating(migrating);
    return launch(index, order);
  }
  Vm resume(size_t index, const pb::Process& stamp, bool migrating = false) {
    pb::VmOrder order = order_for(index);
    *order.mutable_resumes() = stamp;
    order.set_migrating(migrating);
    return launch(index, order);
  }
  Vm migrate_in(size_t index, const Vm& source) {
    return resume(index, meta::to_record(source.process->name()), /*migrating=*/true);
  }
  // What the source's service does as libvirt pauses the VM for good.
  void hand_over() { wires.linked_files.insert(meta::handover_file(order_for(0).pid_file())); }
  pb::Process stop(size_t index, Vm stopped) {
    const pb::Process stamp = meta::to_record(stopped.process->name());
    stopped = {};
    EXPECT_TRUE(tell(index, control::kReleaseVm, order_for(index))) << refusal;
    return stamp;
  }
  pb::Process vouch(const pb::Process& stamp, size_t index = 0) {
    pb::VmOrder order = order_for(index);
    *order.mutable_stamp() = stamp;
    EXPECT_TRUE(tell(index, control::kVouchForVm, order)) << refusal;
    return stamp;
  }
  pb::Process save(size_t index, Vm saved) { return vouch(stop(index, std::move(saved)), index); }
  pb::Process write_and_save() {
    Vm running = boot(0);
    running.disk->write(0, 3);
    return save(0, std::move(running));
  }
  // What `disk attach --vm` orders.
  static pb::VmOrder plugging(const Vm& running, const std::string& name = "d") {
    pb::VmOrder order = order_for(0, name);
    *order.mutable_running() = meta::to_record(running.process->name());
    return order;
  }
  void expect_unfit(const pb::Process& stamp) {
    EXPECT_FALSE(resume(1, stamp).disk);
    EXPECT_THAT(refusal, HasSubstr("since this VM last used it"));
  }
  void roll_back(const std::string& path) {
    pb::SnapshotRequest request;
    request.set_snapshot(path);
    command(admin::kRollback, request);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, VmOrders, kSeeds);

TEST_P(VmOrders, OnlyTheProcessInThePidFileOpensThePlainName) {
  for (const char* name : {"d", "d@s"}) {
    const pb::VmOrder order = order_for(0, name);
    ASSERT_TRUE(tell(0, control::kAttachVm, order));
    EXPECT_FALSE(try_open(0, name, newcomer()));
    Vm running = launch(0, order);
    EXPECT_FALSE(try_open(0, name, newcomer()));
    restart_host(0);
    const ProcessName& impostor = newcomer();
    wires.pid_files[order.pid_file()] = impostor.pid;
    EXPECT_FALSE(try_open(0, name, impostor));
    EXPECT_TRUE(try_open(0, name, running.process->name()));
  }
}

TEST_P(VmOrders, AVmGetsNoOtherSnapshotByItsName) {
  const Vm running = launch(0, order_for(0, "d@s"));
  EXPECT_THAT(run(admin::kRemoveSnapshots, {}, "d@s"), HasSubstr("in use on host0"));
  pb::RemoveRequest forced;
  forced.set_force(true);
  ASSERT_EQ(run(admin::kRemoveSnapshots, forced, "d@s"), "");
  snapshot("d@s");
  EXPECT_FALSE(try_open(0, "d@s", running.process->name()));
  EXPECT_THAT(refusal, HasSubstr("another snapshot"));
}

TEST_P(VmOrders, ASecondStartIsRefusedAndItsReleaseHarmsNobody) {
  const Vm running = boot(0);
  for (const size_t index : {0, 1}) {
    pb::VmOrder twin = order_for(index);
    twin.set_pid_file("/run/twin.pid");
    EXPECT_FALSE(launch(index, twin).disk);
    EXPECT_THAT(refusal, HasSubstr("in use on host0"));
    EXPECT_TRUE(tell(index, control::kReleaseVm, twin));
  }
  running.disk->write(0, 3);
}

TEST_P(VmOrders, AnOrderThatOutlivesItsHookLetsNoLaterRunIn) {
  cluster.store().latency = {100ms, 100ms};
  for (const char* name : {"d", "d@s"}) {
    const pb::VmOrder order = order_for(0, name);
    const ProcessName& later = newcomer();
    TaskGroup libvirt(stage.env);
    libvirt.spawn(after(100ms, [&] { wires.pid_files[order.pid_file()] = later.pid; }));
    EXPECT_FALSE(tell(0, control::kAttachVm, order));
    EXPECT_FALSE(try_open(0, name, later));
  }
}

TEST_P(VmOrders, NorDoesOneWhoseVmWasGivenUpBeforeTheNextHadAProcess) {
  const auto usual = std::exchange(cluster.store().latency, {400ms, 400ms});
  const pb::VmOrder order = order_for(1);
  TaskGroup hook(stage.env);
  hook.spawn(attach_unawaited(1, order));
  world.run_for(10ms);
  cluster.store().latency = usual;
  ASSERT_TRUE(tell(1, control::kReleaseVm, order));
  ASSERT_FALSE(hook.empty());
  ASSERT_TRUE(eventually([&] { return hook.empty(); }));
  const ProcessName& later = newcomer();
  wires.pid_files[order.pid_file()] = later.pid;
  EXPECT_FALSE(try_open(1, "d", later));
}

TEST_P(VmOrders, NorDoesOneThatComesAfterItsHookHasExitedUndoForce) {
  pb::VmOrder late = order_for(1);
  Process hook = start();
  *late.add_requesters() = meta::to_record(hook->name());
  ASSERT_TRUE(tell(1, control::kAttachVm, late)) << refusal;
  hook.reset();
  ASSERT_TRUE(tell(1, control::kAttachVm, order_for(1))) << refusal;
  detach(/*force=*/true);
  EXPECT_FALSE(tell(1, control::kAttachVm, late));
  const ProcessName& later = newcomer();
  wires.pid_files[late.pid_file()] = later.pid;
  EXPECT_FALSE(try_open(1, "d", later));
}

TEST_P(VmOrders, VmsThatOnlyReadShareADisk) {
  std::vector<Vm> readers;
  for (const char* pid_file : {"/run/a.pid", "/run/b.pid"}) {
    pb::VmOrder order = order_for(0);
    order.set_pid_file(pid_file);
    order.set_read_only(true);
    readers.push_back(launch(0, order));
  }
  for (const Vm& reader : readers) {
    EXPECT_EQ(reader.disk->read(0), 2);
    EXPECT_FALSE(reader.disk->succeeds(reader.disk->send_write(0, 3)));
  }
}

TEST_P(VmOrders, ADestinationWritesOnceItIsConfirmed) {
  const Vm source = boot(0);
  const Vm moved = migrate_in(1, source);
  const Client::Ticket write = moved.disk->send_write(0, 4);
  world.run_for(5s);
  source.disk->write(0, 3);
  hand_over();
  ASSERT_TRUE(tell(1, control::kConfirmVm, order_for(1))) << refusal;
  EXPECT_TRUE(moved.disk->succeeds(write, 100ms));
  EXPECT_FALSE(source.disk->succeeds(source.disk->send_write(0, 5)));
  EXPECT_EQ(moved.disk->read(0), 4);
}

TEST_P(VmOrders, ACopyOfTheDiskOntoItselfNeverLands) {
  Vm source = boot(0);
  Vm mirror = migrate_in(1, source);
  EXPECT_FALSE(mirror.disk->succeeds(mirror.disk->send_write(0, 9)));
  EXPECT_TRUE(mirror.disk->is_open());
  source.disk->write(0, 3);
  const Client::Ticket write = mirror.disk->send_write(0, 9);
  source = {};
  EXPECT_FALSE(mirror.disk->succeeds(write));
  save(1, std::move(mirror));
  EXPECT_EQ(boot(0).disk->read(0), 3);
}

// Over a range of moments, so that one falls after the destination has found the disk free.
TEST_P(VmOrders, AMigrationIsNotRefusedWhileItsSourceReconnects) {
  cluster.store().latency = {2ms, 2ms};
  for (Duration lead = 0ms; lead < 16ms; lead += 2ms) {
    Vm source = boot(0);
    source.disk->write(0, 3);
    source.disk.reset();
    world.run_for(1s);
    pb::VmOrder order = order_for(1);
    *order.mutable_resumes() = meta::to_record(source.process->name());
    order.set_migrating(true);
    std::optional<Result<pb::VmAttached>> attached;
    Condition done;
    TaskGroup hook(stage.env);
    rpc::Caller& destination = stage.network.peer(host(1).name() + ":1");
    hook.spawn(deliver(destination.call(control::kAttachVm, order, kPatience), attached, done));
    world.run_for(lead);
    source.disk = try_open(0, "d", source.process->name());
    ASSERT_TRUE(eventually([&] { return attached.has_value(); }));
    ASSERT_TRUE(*attached) << attached->error().what();
    EXPECT_TRUE(tell(1, control::kReleaseVm, order_for(1)));
    stop(0, std::move(source));
  }
}

TEST_P(VmOrders, AVmThatHasLostItsDiskDoesNotRegainItByMigrating) {
  const Vm stale = boot(0);
  detach(/*force=*/true);
  Vm rightful = boot(2);
  rightful.disk->write(0, 3);
  EXPECT_FALSE(migrate_in(1, stale).disk);
  save(2, std::move(rightful));
  EXPECT_FALSE(migrate_in(1, stale).disk);
}

TEST_P(VmOrders, NorFromAVmThatHasNotWrittenYet) {
  const Vm stale = boot(0);
  detach(/*force=*/true);
  const Vm rightful = boot(2);
  restart_host(2, 10s);
  ASSERT_NE(record().owner(), host(2).name());
  EXPECT_FALSE(migrate_in(record().owner() == host(0).name() ? 0 : 1, stale).disk);
}

TEST_P(VmOrders, AConfirmedWriteWaitsOutAnOutageOfTheMetadata) {
  Vm source = boot(0);
  const Vm moved = migrate_in(1, source);
  source = {};
  manager().pause();
  const Client::Ticket write = moved.disk->send_write(0, 4);
  TaskGroup outage(stage.env);
  outage.spawn(after(25s, [&] { manager().resume(); }));
  pb::VmOrder order = order_for(1);
  *order.mutable_arrived() = meta::to_record(moved.process->name());
  tell(1, control::kConfirmVm, order);
  EXPECT_TRUE(moved.disk->succeeds(write));
}

TEST_P(VmOrders, AMovedVmGetsNoErrorWhileItsConfirmationIsLate) {
  Vm source = boot(0);
  Vm moved = migrate_in(1, source);
  source = {};
  EXPECT_FALSE(moved.disk->succeeds(moved.disk->send_write(0, 4)));
  EXPECT_FALSE(moved.disk->is_open());
  world.run_for(5s);
  moved.disk = open(1, "d", moved.process->name());
  const Client::Ticket again = moved.disk->send_write(0, 4);
  ASSERT_TRUE(tell(1, control::kConfirmVm, order_for(1))) << refusal;
  EXPECT_TRUE(moved.disk->succeeds(again));
}

TEST_P(VmOrders, NoToolWritesBetweenASourceAndItsDestination) {
  Vm source = boot(0);
  const auto tool = open(0, name_for(pb::Attachment::TOOL, 0), newcomer());
  const Vm moved = migrate_in(1, source);
  source = {};
  EXPECT_FALSE(tool->succeeds(tool->send_write(0, 9)));
  ASSERT_TRUE(tell(1, control::kConfirmVm, order_for(1))) << refusal;
  EXPECT_EQ(moved.disk->read(0), 2);
}

TEST_P(VmOrders, WhatARunningVmWasGivenIsNotForTheNextOfItsName) {
  create("e");
  Vm running = boot(0);
  ASSERT_TRUE(tell(0, control::kAttachVm, plugging(running, "e"))) << refusal;
  save(0, std::move(running));
  const Vm next = boot(0);
  EXPECT_FALSE(try_open(0, "e", next.process->name()));
}

TEST_P(VmOrders, ASaveDoesNotFitASnapshotFromWhenItsDiskWasUnplugged) {
  Vm running = boot(0);
  running.disk->say_goodbye();
  world.run_for(1s);
  snapshot("d@unplugged");
  ASSERT_TRUE(tell(0, control::kAttachVm, plugging(running))) << refusal;
  snapshot("d@attached");
  running.disk = open(0, "d", running.process->name());
  running.disk->write(0, 3);
  const pb::Process stamp = save(0, std::move(running));
  for (const char* name : {"d@unplugged", "d@attached"}) {
    roll_back(name);
    expect_unfit(stamp);
  }
}

TEST_P(VmOrders, ASaveDoesNotFitItsOtherDiskUnderThatName) {
  create("e");
  Vm running = boot(0);
  ASSERT_TRUE(tell(0, control::kAttachVm, plugging(running, "e"))) << refusal;
  open(0, "e", running.process->name())->say_goodbye();
  const pb::Process stamp = save(0, std::move(running));
  snapshot("e@saved");
  ASSERT_EQ(rename("d", "aside"), "");
  ASSERT_EQ(rename("e", "d"), "");
  expect_unfit(stamp);
  roll_back("d@saved");
  expect_unfit(stamp);
}

TEST_P(VmOrders, ASaveResumesUntilTheDiskIsWritten) {
  const pb::Process first = write_and_save();
  EXPECT_EQ(open(2, name_for(pb::Attachment::TOOL, 2), newcomer())->read(0), 3);
  save(1, resume(1, first));
  Vm again = resume(0, first);
  ASSERT_TRUE(again.disk) << refusal;
  again.disk->write(0, 4);
  const pb::Process second = save(0, std::move(again));
  expect_unfit(first);
  save(1, resume(1, second));
  open(2, name_for(pb::Attachment::TOOL, 2), newcomer())->write(0, 5);
  expect_unfit(second);
}

TEST_P(VmOrders, ASaveResumesThoughItsHostNeverSawItStop) {
  Vm running = boot(0);
  running.disk->write(0, 3);
  const pb::Process stamp = meta::to_record(running.process->name());
  host(0).kill();
  running = {};
  restart_host(0, 10s);
  EXPECT_TRUE(resume(1, vouch(stamp)).disk) << refusal;
}

TEST_P(VmOrders, ASaveFitsTheSnapshotThatWasTakenOfItAndNoOther) {
  const pb::Process stamp = write_and_save();
  snapshot("d@saved");
  roll_back("d@s");
  expect_unfit(stamp);
  roll_back("d@saved");
  EXPECT_TRUE(resume(1, stamp).disk) << refusal;
}

TEST_P(VmOrders, OnlyTheStampThatIsVouchedForFitsEvenIfASnapshotCameFirst) {
  Vm running = boot(0);
  running.disk->write(0, 3);
  const pb::Process image = stop(0, std::move(running));
  snapshot("d@saved");
  pb::Process saved = image;
  saved.set_serial(1);
  EXPECT_FALSE(resume(1, saved).disk);
  vouch(saved);
  EXPECT_FALSE(resume(1, image).disk);
  roll_back("d@saved");
  EXPECT_FALSE(resume(1, image).disk);
  EXPECT_THAT(refusal, HasSubstr("it is a memory image"));
  EXPECT_TRUE(resume(1, saved).disk) << refusal;
}

TEST_P(VmOrders, NoRollbackMakesAStampFitThatALaterRunMayHaveBeenSavedWith) {
  const pb::Process stamp = write_and_save();
  snapshot("d@saved");
  for (const bool is_restamped : {true, false}) {
    Vm heir = resume(0, stamp);
    ASSERT_TRUE(heir.disk) << refusal;
    heir.disk->write(0, 4);
    ASSERT_TRUE(!is_restamped || tell(0, control::kVouchForVm, plugging(heir))) << refusal;
    stop(0, std::move(heir));
    roll_back("d@saved");
  }
  expect_unfit(stamp);
}

TEST_P(VmOrders, ADestinationTakesNoDiskFromASourceThatMayRun) {
  Vm source = boot(0);
  const Vm stale = migrate_in(1, source);
  for (const bool after_failover : {false, true}) {
    if (after_failover) restart_host(0, 10s);
    EXPECT_FALSE(tell(1, control::kConfirmVm, order_for(1)));
    if (after_failover) source.disk = open(0, "d", source.process->name());
    source.disk->write(0, 3);
  }
}

TEST_P(VmOrders, NorFromOneThatHasWrittenSinceAndThenStopped) {
  Vm source = boot(0);
  const Vm stale = migrate_in(1, source);
  TaskGroup guest(stage.env);
  guest.spawn(after(1s, [&] { source.disk->send_write(0, 3); }));
  guest.spawn(after(2s, [&] { source.process.reset(); }));
  EXPECT_FALSE(tell(1, control::kConfirmVm, order_for(1)));
  EXPECT_FALSE(stale.disk->succeeds(stale.disk->send_write(0, 9)));
}

TEST_P(VmOrders, NorFromOneWhoseHostIsSilent) {
  const Vm source = boot(0);
  const Vm stale = migrate_in(1, source);
  host(0).kill();
  world.run_for(10s);
  EXPECT_FALSE(tell(1, control::kConfirmVm, order_for(1)));
  EXPECT_FALSE(stale.disk->succeeds(stale.disk->send_write(0, 9)));
  EXPECT_FALSE(stale.disk->is_open()) << "it may be the rightful one, and must get no error";
  restart_host(0);
  open(0, "d", source.process->name())->write(0, 3);
}

TEST_P(VmOrders, NorIfAFailoverHasGivenTheDiskToAThirdHost) {
  const Vm source = boot(0);
  restart_host(0, 10s);
  const size_t next = record().owner() == host(1).name() ? 2 : 1;
  ASSERT_NE(record().owner(), host(0).name());
  const Vm stale = migrate_in(next, source);
  host(0).kill();
  world.run_for(10s);
  EXPECT_FALSE(tell(next, control::kConfirmVm, order_for(next)));
  EXPECT_FALSE(stale.disk->succeeds(stale.disk->send_write(0, 9)));
  restart_host(0);
  open(0, "d", source.process->name())->write(0, 3);
}

TEST_P(VmOrders, NorFromOneThatStayedAndExitedWhileItsHostWasDown) {
  Vm source = boot(0);
  const Vm stale = migrate_in(1, source);
  host(0).kill();
  wires.pid_files[meta::stay_file(order_for(0).pid_file())] = source.process->name().pid;
  source = {};
  restart_host(0, 10s);
  tell(1, control::kConfirmVm, order_for(1));
  EXPECT_FALSE(stale.disk->succeeds(stale.disk->send_write(0, 9)));
}

TEST_P(VmOrders, NorFromOneWhoseMachineHasRebooted) {
  for (const Duration outage : {0s, 10s}) {
    Vm source = boot(0);
    Vm stale = migrate_in(1, source);
    source.disk->write(0, 3);
    host(0).kill();
    source = {};
    wires.boot += " again";
    restart_host(0, outage);
    tell(1, control::kConfirmVm, order_for(1));
    EXPECT_FALSE(stale.disk->succeeds(stale.disk->send_write(0, 9)));
    EXPECT_TRUE(boot(0).disk) << refusal;
    stop(1, std::move(stale));
  }
}

TEST_P(VmOrders, NorBetweenItsExitAndItsHook) {
  Vm source = boot(0);
  const Vm stale = migrate_in(1, source);
  source.disk->write(0, 3);
  source.disk->say_goodbye();
  source.process.reset();
  EXPECT_FALSE(tell(1, control::kConfirmVm, order_for(1)));
  EXPECT_FALSE(stale.disk->succeeds(stale.disk->send_write(0, 9)));
}

TEST_P(VmOrders, AnotherHostLetsAVmGoOnThatHasLeftOneThatIsDown) {
  Vm source = boot(0);
  const pb::VmOrder departure = plugging(source);
  host(0).kill();
  const Vm moved = migrate_in(1, source);
  source = {};
  ASSERT_TRUE(tell(2, control::kReleaseVm, departure)) << refusal;
  ASSERT_TRUE(tell(1, control::kConfirmVm, order_for(1))) << refusal;
  moved.disk->write(0, 3);
}

// In post-copy, the source has stopped for good but keeps the disk open.
TEST_P(VmOrders, AVmInPostCopyGetsNoErrorWhileItsConfirmationIsLate) {
  const Vm source = boot(0);
  const Vm moved = migrate_in(1, source);
  hand_over();
  const Client::Ticket write = moved.disk->send_write(0, 4);
  world.run_for(30s);
  ASSERT_TRUE(tell(1, control::kConfirmVm, order_for(1))) << refusal;
  EXPECT_TRUE(moved.disk->succeeds(write) || !moved.disk->is_open());
}

TEST_P(VmOrders, NorIfTheSourcesServiceIsDownToo) {
  const Vm source = boot(0);
  const Vm moved = migrate_in(1, source);
  wires.pid_files[meta::no_copy_file(order_for(1).pid_file())] = moved.process->name().pid;
  EXPECT_FALSE(moved.disk->succeeds(moved.disk->send_write(0, 4)));
  EXPECT_FALSE(moved.disk->is_open());
}

TEST_P(VmOrders, ADiskThatIsUnpluggedAfterARestartIsFree) {
  const Vm running = boot(0);
  ASSERT_TRUE(tell(0, control::kUnplugFromVm, plugging(running))) << refusal;
  running.disk->write(0, 3);
  restart_host(0);
  EXPECT_THAT(reset(), HasSubstr("in use"));
  ASSERT_TRUE(tell(0, control::kUnplugFromVm, plugging(running))) << refusal;
  EXPECT_EQ(reset(), "");
}

TEST_P(VmOrders, AVmCommitsIntoItsBackingDiskUnlessAnotherHasThat) {
  const pb::Process saved = write_and_save();
  const Vm one = boot_on_overlay("/run/a.pid");
  Vm other = boot_on_overlay("/run/b.pid");
  EXPECT_FALSE(other.disk->succeeds(other.disk->send_write(0, 4)));
  EXPECT_FALSE(one.disk->succeeds(one.disk->send_write(0, 4)));
  other = {};
  one.disk->write(0, 5);
  detach(/*force=*/true);
  expect_unfit(saved);
}

TEST_P(VmOrders, AVmThatHasMigratedCommitsIntoNoBackingDiskThatItShares) {
  Vm other = boot_on_overlay("/run/a.pid");
  const Vm moved = boot_on_overlay("/run/b.pid", 1, /*migrating=*/true);
  EXPECT_FALSE(moved.disk->succeeds(moved.disk->send_write(0, 4)));
  EXPECT_FALSE(moved.disk->succeeds(moved.disk->send_trim(0, kBlockBytes)));
  EXPECT_EQ(other.disk->read(0), 2);
  other = {};
  world.run_for(500ms);
  moved.disk->write(0, 5);
}

TEST_P(VmOrders, NorDoesTheOneThatStayed) {
  const Vm stayed = boot_on_overlay("/run/a.pid");
  const Vm moved = boot_on_overlay("/run/b.pid", 1, /*migrating=*/true);
  EXPECT_FALSE(stayed.disk->succeeds(stayed.disk->send_write(0, 4)));
  EXPECT_EQ(moved.disk->read(0), 2);
}

TEST_P(VmOrders, AVmThatHasPivotedWritesDuringItsOwnMigration) {
  const Vm source = boot_on_overlay("/run/a.pid");
  const Vm next = migrate_in(1, source);
  source.disk->write(0, 4);
}

TEST_P(VmOrders, NoOverlayStartsOnADiskThatAnotherVmMayWrite) {
  const Vm running = boot(0);
  EXPECT_FALSE(boot_on_overlay("/run/a.pid").disk);
  EXPECT_THAT(refusal, HasSubstr("in use on host0"));
}

TEST_P(VmOrders, NoToolWritesUnderAnOverlay) {
  const auto earlier = open(0, name_for(pb::Attachment::TOOL, 0), newcomer());
  const Vm running = boot_on_overlay("/run/a.pid");
  const auto later = open(0, name_for(pb::Attachment::TOOL, 0), newcomer());
  EXPECT_FALSE(earlier->succeeds(earlier->send_write(0, 9)));
  EXPECT_FALSE(later->succeeds(later->send_write(0, 9)));
  running.disk->write(0, 3);
}

TEST_P(VmOrders, NoVmMigratesOntoADiskThatItHasNotPlugged) {
  create("e");
  const Vm running = boot(0);
  pb::VmOrder order = order_for(1, "e");
  order.set_migrating(true);
  *order.mutable_resumes() = plugging(running).running();
  ASSERT_TRUE(tell(0, control::kAttachVm, plugging(running, "e"))) << refusal;
  EXPECT_FALSE(tell(1, control::kAttachVm, order));
  restart_host(0);
  ASSERT_TRUE(tell(0, control::kUnplugFromVm, plugging(running))) << refusal;
  EXPECT_FALSE(migrate_in(1, running).disk);
}

TEST_P(VmOrders, NoVmStartsOnAnothersBackingDisk) {
  const Vm running = boot_on_overlay("/run/a.pid");
  EXPECT_FALSE(boot(0).disk);
  running.disk->write(0, 3);
}

TEST_P(VmOrders, AReadOnlyDiskFollowsAVmThatHasNoConnectionToIt) {
  pb::VmOrder order = order_for(0);
  order.set_read_only(true);
  Vm source = launch(0, order);
  order.set_pid_file(order_for(1).pid_file());
  order.set_migrating(true);
  Vm moved = launch(1, order);
  restart_host(1);
  EXPECT_FALSE(tell(1, control::kConfirmVm, order));
  EXPECT_EQ(source.disk->read(0), 2);
  stop(0, std::move(source));
  ASSERT_TRUE(tell(1, control::kConfirmVm, order)) << refusal;
  EXPECT_TRUE(resume(1, save(1, std::move(moved))).disk) << refusal;
}

TEST_P(VmOrders, ASaveFitsASnapshotThatWasTakenWhileAToolOnlyRead) {
  const pb::Process stamp = write_and_save();
  const auto tool = open(0, name_for(pb::Attachment::TOOL, 0), newcomer());
  snapshot("d@read");
  tool->write(0, 4);
  snapshot("d@written");
  tool->say_goodbye();
  roll_back("d@written");
  expect_unfit(stamp);
  roll_back("d@read");
  EXPECT_TRUE(resume(1, stamp).disk) << refusal;
}

TEST_P(VmOrders, ASaveOutlastsAForcedDetachOfAToolThatOnlyRead) {
  const pb::Process stamp = write_and_save();
  const auto tool = open(0, name_for(pb::Attachment::TOOL, 0), newcomer());
  detach(/*force=*/true);
  EXPECT_TRUE(resume(1, stamp).disk) << refusal;
}

TEST_P(VmOrders, ButNotOfOneThatWritesMeanwhile) {
  cluster.store().latency = {20ms, 20ms};
  std::set<bool> outcomes;
  for (Duration lead = 0ms; lead < 500ms; lead += 10ms) {
    const pb::Process stamp = write_and_save();
    const auto tool = open(0, name_for(pb::Attachment::TOOL, 0), newcomer());
    TaskGroup writing(stage.env);
    writing.spawn(after(lead, [&] { tool->send_write(0, 5); }));
    detach(/*force=*/true);
    Vm resumed = resume(1, stamp);
    outcomes.insert(resumed.disk != nullptr);
    ASSERT_TRUE(!resumed.disk || resumed.disk->read(0) == 3) << lead / 1ms;
    if (resumed.disk) stop(1, std::move(resumed));
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_P(VmOrders, ItDoesFromOneThatHasStoppedThoughAFailoverHasMovedTheDisk) {
  const Vm source = boot(0);
  const Vm moved = migrate_in(1, source);
  restart_host(0, 10s);
  hand_over();
  ASSERT_TRUE(tell(1, control::kConfirmVm, order_for(1))) << refusal;
  moved.disk->write(0, 3);
}

TEST_P(VmOrders, ASourceThatIsResumedDuringTheHandoverEitherKeepsTheDiskOrNeverWrites) {
  cluster.store().latency = {20ms, 20ms};
  std::set<bool> outcomes;
  for (Duration lead = 0ms; lead < 600ms; lead += 20ms) {
    Vm source = boot(0);
    Vm next = migrate_in(1, source);
    hand_over();
    Client::Ticket write = 0;
    TaskGroup libvirt(stage.env);
    libvirt.spawn(after(lead, [&] {
      wires.linked_files.clear();
      write = source.disk->send_write(0, 3);
    }));
    const bool has_moved = tell(1, control::kConfirmVm, order_for(1));
    world.run_for(1s);
    EXPECT_NE(source.disk->succeeds(write), has_moved) << lead / 1ms;
    outcomes.insert(has_moved);
    stop(1, std::move(next));
    stop(0, std::move(source));
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_P(VmOrders, AStartThatIsGivenUpTakesNoDiskFromASilentHostsVm) {
  const Vm running = boot(0);
  host(0).kill();
  world.run_for(10s);
  ASSERT_TRUE(tell(1, control::kAttachVm, order_for(1))) << refusal;
  ASSERT_TRUE(tell(1, control::kReleaseVm, order_for(1))) << refusal;
  restart_host(0);
  EXPECT_TRUE(try_open(0, "d", running.process->name()));
}

TEST_P(VmOrders, ASaveIsCheckedAgainAsItsVmOpensTheDisk) {
  pb::VmOrder order = order_for(1);
  *order.mutable_resumes() = write_and_save();
  Vm running = boot(0);
  host(0).kill();
  world.run_for(10s);
  ASSERT_TRUE(tell(1, control::kAttachVm, order)) << refusal;
  restart_host(0);
  open(0, "d", running.process->name())->write(0, 4);
  stop(0, std::move(running));
  const ProcessName& restored = newcomer();
  wires.pid_files[order.pid_file()] = restored.pid;
  EXPECT_FALSE(try_open(1, "d", restored));
  EXPECT_THAT(refusal, HasSubstr("since this VM last used it"));
}

TEST_P(VmOrders, ASnapshotTakenAfterALaterWriteDoesNotFitASave) {
  const pb::Process stamp = write_and_save();
  Vm running = resume(0, stamp);
  running.disk->write(0, 4);
  snapshot("d@later");
  save(0, std::move(running));
  roll_back("d@later");
  expect_unfit(stamp);
}

TEST_P(VmOrders, AWriteBetweenTheCheckAndTheStartKeepsASaveOut) {
  pb::VmOrder order = order_for(0);
  *order.mutable_resumes() = write_and_save();
  ASSERT_TRUE(tell(0, control::kAttachVm, order));
  open(0, name_for(pb::Attachment::TOOL, 0), newcomer())->write(0, 5);
  const ProcessName& restored = newcomer();
  wires.pid_files[order.pid_file()] = restored.pid;
  EXPECT_FALSE(try_open(0, "d", restored));
}

TEST_P(VmOrders, SoDoesOneDuringTheCheck) {
  cluster.store().latency = {20ms, 20ms};
  for (Duration lead = 400ms; lead < 800ms; lead += 10ms) {
    pb::VmOrder order = order_for(0);
    *order.mutable_resumes() = write_and_save();
    auto tool = open(0, name_for(pb::Attachment::TOOL, 0), newcomer());
    Client::Ticket write = 0;
    TaskGroup writing(stage.env);
    writing.spawn(after(lead, [&] { write = tool->send_write(0, 5); }));
    tell(0, control::kAttachVm, order);
    world.run_for(1s);
    ASSERT_TRUE(tool->succeeds(write));
    tool.reset();
    const ProcessName& restored = newcomer();
    wires.pid_files[order.pid_file()] = restored.pid;
    ASSERT_FALSE(try_open(0, "d", restored)) << lead / 1ms;
  }
}

TEST_P(VmOrders, NoSaveFitsADiskWhoseLossWasAccepted) {
  detach();
  spare_metadata_copies(nodes());
  delay_destage(1h);
  Vm running = boot(0);
  running.disk->write(0, 3);
  world.run_for(2s);
  const pb::Process stamp = meta::to_record(running.process->name());
  host(0).kill();
  running = {};
  for (sim::Member* node : nodes()) {
    node->damaged = true;
    restart(*node, [&] { node->log().wipe(); });
  }
  delay_destage(0s);
  ASSERT_TRUE(eventually([&] { return !record().loss().empty(); }, 2min));
  accept_loss();
  expect_unfit(stamp);
}

TEST_P(VmOrders, ACompactionOfTheMetadataFailsNoStartOfAVm) {
  cluster.store().latency = {2ms, 2ms};
  TaskGroup compactions(stage.env);
  for (Duration at = 0ms; at < 50ms; at += 1ms) {
    compactions.spawn(after(at, [this] {
      plant(record());
      cluster.store().compact(cluster.store().revision());
    }));
  }
  EXPECT_TRUE(tell(0, control::kAttachVm, order_for(0, "d@s"))) << refusal;
}

TEST_P(VmOrders, ASaveWithNoChecksumFitsOnlyIfNothingHasWrittenItsFileSince) {
  pb::Process stamp = stop(0, boot(0));
  const auto file_of = [&](int64_t written) {
    pb::Process file = stamp;
    file.set_memory(7);
    file.set_written_from(written);
    file.set_written_until(written);
    return file;
  };
  vouch(stamp);  // as an earlier release does
  EXPECT_FALSE(resume(1, file_of(150)).disk);
  stamp.set_written_from(100);
  stamp.set_written_until(200);
  vouch(stamp);
  for (const int64_t written : {99, 201}) {
    EXPECT_FALSE(resume(1, file_of(written)).disk);
    EXPECT_THAT(refusal, HasSubstr("edited or copied"));
  }
  EXPECT_TRUE(resume(1, file_of(150)).disk) << refusal;
}

// A VM with the disks d and e has migrated from host 0 to host 1, and libvirt has paused its
// source.
class TwoDisks : public VmOrders {
 protected:
  void SetUp() override {
    create("e");
    source = boot(0);
    ASSERT_TRUE(tell(0, control::kAttachVm, order_for(0, "e"))) << refusal;
    sources_e = open(0, "e", source.process->name());
    sources_e->write(0, 2);
    ASSERT_TRUE(tell(1, control::kAttachVm, moving("e", "d"))) << refusal;
    moved = launch(1, moving("d", "e"));
    moveds_e = open(1, "e", moved.process->name());
    hand_over();
  }
  pb::VmOrder moving(const std::string& name, const std::string& with) const {
    pb::VmOrder order = order_for(1, name);
    *order.mutable_resumes() = meta::to_record(source.process->name());
    order.set_migrating(true);
    order.add_with(with);
    return order;
  }
  Task<> confirm_unawaited() {
    co_await attempt(stage.network.peer(host(1).name() + ":1")
                         .call(control::kConfirmVm, order_for(1), kPatience));
  }
  // How many of the two it can write, on new connections where it needs them.
  int disks_of(const Vm& vm, size_t index, Client& e) {
    int written = 0;
    for (const auto& [name, old] : {std::pair("d", vm.disk.get()), std::pair("e", &e)}) {
      if (index == 1) tell(1, control::kConfirmVm, order_for(1, name));
      bool writes = old->succeeds(old->send_write(1, 5));
      if (!old->is_open()) {
        const auto again = try_open(index, name, vm.process->name());
        writes = again && again->succeeds(again->send_write(1, 5));
      }
      written += writes ? 1 : 0;
    }
    return written;
  }

  Vm source;
  Vm moved;
  std::unique_ptr<Client> sources_e;
  std::unique_ptr<Client> moveds_e;
};
INSTANTIATE_TEST_SUITE_P(Seeds, TwoDisks, kSeeds);

TEST_P(TwoDisks, ASourceThatIsResumedKeepsNoneOnceOneHasMoved) {
  ASSERT_TRUE(tell(1, control::kConfirmVm, order_for(1))) << refusal;
  wires.linked_files.clear();
  EXPECT_EQ(disks_of(source, 0, *sources_e), 0);
  EXPECT_EQ(disks_of(moved, 1, *moveds_e), 2);
}

TEST_P(TwoDisks, NoneMovesOnceOneHasBeenCalledOff) {
  ASSERT_EQ(run(admin::kMigrate, {}, "e"), "");  // as `disk migrate --cancel`
  EXPECT_FALSE(tell(1, control::kConfirmVm, order_for(1)));
  wires.linked_files.clear();
  EXPECT_EQ(disks_of(source, 0, *sources_e), 2);
  EXPECT_EQ(disks_of(moved, 1, *moveds_e), 0);
}

class TwoDisksUnderFaults : public TwoDisks {};
INSTANTIATE_TEST_SUITE_P(Seeds, TwoDisksUnderFaults, testing::Range(1, 25));

// The seed also chooses the moment and the fault.
TEST_P(TwoDisksUnderFaults, OneSideHasBothAndTheOtherHasWrittenNeither) {
  cluster.store().latency = {5ms, 5ms};
  if (GetParam() % 3 == 1) cluster.store().lost_reply_rate = 0.5;
  TaskGroup service(stage.env);
  service.spawn(confirm_unawaited());
  world.run_for(GetParam() / 3 * 25ms);
  wires.linked_files.clear();
  const Client::Ticket resumed = sources_e->send_write(0, 3);
  world.run_for(1ms);
  if (GetParam() % 3 == 2) restart_host(0);
  world.run_for(kPatience);
  cluster.store().lost_reply_rate = 0;
  const int kept = disks_of(source, 0, *sources_e);
  EXPECT_THAT(kept, testing::AnyOf(0, 2));
  EXPECT_EQ(disks_of(moved, 1, *moveds_e), 2 - kept);
  EXPECT_FALSE(kept == 0 && sources_e->has_succeeded(resumed));
}

// The clone "c" of d@s, whose first block is 1, resets when its VM stops. That has written a 3.
class OnStop : public VmOrders {
 protected:
  void SetUp() override {
    make_clone("d@s", "c");
    pb::OnStopRequest request;
    request.set_reset(true);
    ASSERT_EQ(run(admin::kSetOnStop, request, "c"), "");
    running = launch(0, booting(0));
    running.disk->write(0, 3);
  }
  static pb::VmOrder booting(size_t index) {
    pb::VmOrder order = order_for(index, "c");
    order.set_boots(true);
    return order;
  }
  pb::VmOrder about_this_run(pb::VmOrder order) const {
    *order.mutable_resumes() = meta::to_record(running.process->name());
    return order;
  }
  void vouch_for_save(const pb::Process& stamp) {
    pb::VmOrder save_token = order_for(0, "c");
    *save_token.mutable_stamp() = stamp;
    ASSERT_TRUE(
        tell(record("c").owner() == host(1).name() ? 1 : 0, control::kVouchForVm, save_token));
  }
  pb::VmOrder word_of_stop(size_t index) const {
    pb::VmOrder word = order_for(index, "c");
    *word.mutable_running() = meta::to_record(running.process->name());
    return word;
  }
  void stop(size_t index) {
    const pb::VmOrder word = word_of_stop(index);
    running = {};
    ASSERT_TRUE(tell(index, control::kEndVm, word)) << refusal;
  }

  Vm running;
};
INSTANTIATE_TEST_SUITE_P(Seeds, OnStop, kSeeds);

TEST_P(OnStop, OnlyAStopResets) {
  restart_host(0, 5s);
  running.disk = open(0, "c", running.process->name());
  EXPECT_FALSE(launch(2, booting(2)).disk);

  pb::VmOrder moving = about_this_run(order_for(1, "c"));
  moving.set_migrating(true);
  Vm source = std::exchange(running, launch(1, moving));
  source = {};
  ASSERT_TRUE(tell(1, control::kConfirmVm, moving));
  running.disk->write(1, 4);

  const pb::VmOrder resuming = about_this_run(order_for(2, "c"));
  running = {};
  ASSERT_TRUE(tell(1, control::kReleaseVm, moving));
  vouch_for_save(resuming.resumes());
  world.run_for(1min);
  running = launch(2, resuming);
  EXPECT_EQ(running.disk->read(0), 3);

  stop(2);
  EXPECT_EQ(open(0, name_for(pb::Attachment::TOOL, 0, "c"), newcomer())->read(0), 1);
}

TEST_P(OnStop, AStopThatNobodyReportedResetsAtTheNextBootAndKeepsTheSize) {
  pb::ResizeRequest growth;
  growth.set_name("c");
  growth.set_size(kGiB);
  command(admin::kResize, growth);
  host(0).cut_power();
  running = {};
  world.run_for(10s);
  running = launch(1, booting(1));
  ASSERT_TRUE(running.disk) << refusal;
  EXPECT_EQ(running.disk->read(0), 1);
  EXPECT_EQ(record("c").size(), kGiB);
}

TEST_P(OnStop, NeitherAToolsWriteNorARenameHidesAMissedStop) {
  running = {};
  const auto tool = open_as_tool(0, "c", newcomer());
  tool->write(1, 4);
  tool->say_goodbye();
  running = launch(0, booting(0));
  ASSERT_TRUE(running.disk) << refusal;
  EXPECT_EQ(running.disk->read(0), 1);

  running.disk->write(0, 3);
  running = {};
  ASSERT_EQ(rename("c", "renamed"), "");
  pb::VmOrder order = booting(0);
  order.set_name("renamed");
  running = launch(0, order);
  ASSERT_TRUE(running.disk) << refusal;
  EXPECT_EQ(running.disk->read(0), 1);
}

TEST_P(OnStop, WhatAToolPreparesAfterTheResetIsBooted) {
  stop(0);
  const auto tool = open_as_tool(0, "c", newcomer());
  tool->write(0, 4);
  tool->say_goodbye();
  EXPECT_EQ(launch(0, booting(0)).disk->read(0), 4);
}

TEST_P(OnStop, AVmWithATokenIsResetAtEachBootAndKeepsItsToken) {
  stop(0);
  const std::string name = name_with_token(0, "c");
  pb::VmOrder order = booting(0);
  order.set_id(record("c").attachments(0).client().id());
  for (int boot = 0; boot < 3; ++boot) {
    ASSERT_TRUE(tell(0, control::kExpectVm, order)) << refusal;
    const auto guest = open(0, name, newcomer({.program = "socat"}));
    EXPECT_EQ(guest->read(0), 1);
    guest->write(0, 3);
    guest->say_goodbye();
    world.run_for(1s);
  }
}

TEST_P(OnStop, AVmWithATokenBootsAfterACrashButNotBesideItself) {
  stop(0);
  const std::string name = name_with_token(0, "c");
  for (int boot = 0; boot < 6; ++boot) {
    const bool is_proxied = boot < 3;
    const size_t machine = boot < 2 ? 1 : 0;
    pb::VmOrder order = booting(machine);
    order.set_id(meta::parse_export_name(name).id);
    ASSERT_TRUE(tell(machine, control::kExpectVm, order)) << refusal;
    Process qemu = start({.program = is_proxied ? "socat" : "kvm"});
    auto guest = open(0, name, qemu->name());
    EXPECT_EQ(guest->read(0), 1);
    guest->write(0, 3);
    EXPECT_FALSE(tell(machine, control::kExpectVm, order));
    EXPECT_EQ(guest->read(0), 3);
    if (!is_proxied) {
      restart_host(0, 5s);
      EXPECT_FALSE(tell(machine, control::kExpectVm, order));
    }
    guest.reset();
    qemu = {};
    world.run_for(1s);
  }
}

TEST_P(OnStop, ABootThatWasTakenForAResumeReadsNothing) {
  running = {};
  const pb::VmOrder order = order_for(0, "c");
  ASSERT_TRUE(tell(0, control::kAttachVm, order)) << refusal;
  const ProcessName& qemu = newcomer({.program = "kvm", .boots = true});
  wires.pid_files[order.pid_file()] = qemu.pid;
  EXPECT_FALSE(try_open(0, "c", qemu));
  EXPECT_THAT(refusal, HasSubstr("has not been reset"));
}

TEST_P(OnStop, NorShouldOneThatHasAToken) {
  running = {};
  const std::string name = name_with_token(0, "c");
  pb::VmOrder order = order_for(0, "c");
  order.set_id(meta::parse_export_name(name).id);
  ASSERT_TRUE(tell(0, control::kExpectVm, order)) << refusal;
  const auto guest = try_open(0, name, newcomer({.program = "kvm", .boots = true}));
  expect_to_fail("it reads nothing of the last run", !guest || guest->read(0) != 3);
}

TEST_P(OnStop, AnImageThatIsRemovedStaysWholeForItsResets) {
  ASSERT_EQ(run(admin::kRemoveSnapshots, {}, "d@s"), "");
  ASSERT_EQ(run(admin::kRemoveDisks), "");
  running = {};
  ASSERT_EQ(run(admin::kDetach, {}, "c"), "");
  world.run_for(1min);
  running = launch(0, booting(0));
  ASSERT_TRUE(running.disk) << refusal;
  EXPECT_EQ(running.disk->read(0), 1);
}

TEST_P(OnStop, LateWordOfAStopSparesALaterSave) {
  const pb::VmOrder to_host = word_of_stop(0);
  pb::VmStoppedRequest to_manager;
  to_manager.add_names("c");
  to_manager.mutable_intent()->set_id(5);
  to_manager.mutable_intent()->set_revision(cluster.store().revision());
  running = {};
  running = launch(0, order_for(0, "c"));
  running.disk->write(0, 5);
  const pb::VmOrder resuming = about_this_run(order_for(1, "c"));
  running = {};
  vouch_for_save(resuming.resumes());
  EXPECT_TRUE(tell(0, control::kEndVm, to_host));
  world.run(stage.process, stage.network.peer(cluster.manager_addresses()[0])
                               .call(admin::kVmStopped, to_manager, kPatience));
  running = launch(1, resuming);
  ASSERT_TRUE(running.disk) << refusal;
  EXPECT_EQ(running.disk->read(0), 5);
}

TEST_P(OnStop, ASaveThatWasVouchedForIsSparedUntilTheNextBoot) {
  const pb::VmOrder word = word_of_stop(0);
  running = {};
  vouch_for_save(word.running());
  const uint64_t saved = record("c").layer();
  ASSERT_TRUE(tell(0, control::kEndVm, word)) << refusal;
  EXPECT_EQ(record("c").layer(), saved);
  EXPECT_EQ(launch(0, booting(0)).disk->read(0), 1);
}

TEST_P(OnStop, TheNextImageIsTakenOnceAndOneThatIsGoneStopsNoBoot) {
  pb::OnStopRequest request;
  request.set_next_image("d@v2");
  snapshot("d@v2");
  ASSERT_EQ(run(admin::kSetOnStop, request, "c"), "");
  ASSERT_EQ(run(admin::kRemoveSnapshots, {}, "d@v2"), "");
  snapshot("d@v2");
  stop(0);
  running = launch(0, booting(0));
  EXPECT_EQ(running.disk->read(0), 1);

  request.set_reset(false);
  ASSERT_EQ(run(admin::kSetOnStop, request, "c"), "");
  for (const int expected : {2, 6}) {
    stop(0);
    running = launch(0, booting(0));
    EXPECT_EQ(running.disk->read(0), expected);
    running.disk->write(0, 6);
  }
  EXPECT_EQ(record("c").origin(), "d@v2");
}

}  // namespace
}  // namespace millpond::host
