// What a host may still do with a disk that has been taken from it.
#include "protocol/control/host_methods.h"
#include "protocol/meta/catalog.h"
#include "unit/host/clients_site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

// Leases alone must suffice while clocks run, so only the later seeds confirm reads.
class Fencing : public Site {
 protected:
  Fencing() : Site(256 * kMiB, 4 * kMiB, /*confirm_reads=*/GetParam() > 3) { client->write(0, 1); }

  // As early as can be. The old owner is to be out of the manager's reach.
  void take_over() {
    attach(1, /*force=*/true);
    successor = open(1);
    successor->write(0, 2);
    successor->write(1, 2);
  }

  void expect_no_answers() {
    const std::array requests{client->send_read(0), client->send_block_status(1),
                              client->send_write(0, 3)};
    for (const Client::Ticket request : requests) EXPECT_FALSE(client->succeeds(request, 3s));
    wires.heal_all();
    EXPECT_TRUE(eventually([&] { return !client->is_open(); }));
    for (const Client::Ticket request : requests) EXPECT_FALSE(client->has_succeeded(request));
    host(1).kill();
    EXPECT_EQ(open(2)->read(0), 2);
  }

  std::unique_ptr<Client> successor;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Fencing, testing::Range(1, 7));

TEST_P(Fencing, AnIsolatedOwnerAnswersNothing) {
  wires.isolate(host(0));
  take_over();
  expect_no_answers();
}

TEST_P(Fencing, AFrozenOwnerAnswersNothing) {
  host(0).pause();
  wires.cut(host(0), manager());
  take_over();
  host(0).resume();
  expect_no_answers();
}

TEST_P(Fencing, TheNodesTellAnOwnerThatNoManagerReaches) {
  wires.cut(host(0), manager());
  take_over();
  EXPECT_FALSE(client->succeeds(client->send_read(0)));
  EXPECT_FALSE(client->is_open());
}

TEST_P(Fencing, OneNodeCannotKeepALeaseAlive) {
  for (sim::Process* other : {&manager(), &first->process, &second->process}) {
    wires.cut(host(0), *other);
  }
  wires.cut(host(1), spare->process);
  take_over();
  expect_no_answers();
}

TEST_P(Fencing, AllowsForASlowClock) {
  host(0).set_drift(-0.08);
  world.run_for(1s);
  wires.isolate(host(0));
  take_over();
  expect_no_answers();
}

TEST_P(Fencing, ALateGrantIsNoLonger) {
  // One more renewal gets through, and its answer is held back for most of a lease.
  wires.cut(host(0), manager());
  for (const sim::Member* node : nodes()) wires.cut_one_way(node->process, host(0));
  world.run_for(210ms);
  for (const sim::Member* node : nodes()) wires.cut_one_way(host(0), node->process);
  world.run_for(500ms);
  for (const sim::Member* node : nodes()) wires.heal_one_way(node->process, host(0));
  take_over();
  expect_no_answers();
}

TEST_P(Fencing, OutlastsARestartOfEveryNode) {
  wires.isolate(host(0));
  take_over();
  for (sim::Member* node : nodes()) restart(*node);
  wires.cut(host(0), manager());
  wires.rejoin(host(0));
  world.run_for(3s);
  expect_no_answers();
}

TEST_P(Fencing, AnOldOwnerCommitsNothing) {
  wires.isolate(host(0));
  // Its destage falls due, and is written as soon as it reaches the pool.
  world.run_for(130s);
  take_over();
  const uint32_t term = record().term();
  for (const sim::Member* node : nodes()) wires.cut_one_way(node->process, host(0));
  wires.rejoin(host(0));
  world.run_for(5s);
  EXPECT_EQ(record().term(), term);
  expect_no_answers();
}

using FormerClients = Site;
INSTANTIATE_TEST_SUITE_P(Seeds, FormerClients, kSeeds);

TEST_P(FormerClients, LastsUntilAnAttach) {
  wires.isolate(host(0));
  open(1)->write(0, 1);
  wires.rejoin(host(0));
  EXPECT_FALSE(try_reconnect(0));
  world.run_for(5s);
  EXPECT_FALSE(try_reconnect(0));
  attach(0);
  EXPECT_EQ(open(0)->read(0), 1);
}

TEST_P(FormerClients, AStoppingHostHandsADiskOnlyToItsOwnClient) {
  client->write(0, 1);
  // A write in flight keeps the host stopping for a while.
  create("e");
  const auto slow = open(0, "e");
  for (const sim::Member* node : nodes()) wires.cut(host(0), node->process);
  slow->send_write(0, 1);
  world.run_for(10ms);
  cluster.members(sim::Role::kHost)[0]->stop.set();
  ASSERT_TRUE(eventually([&] { return !client->is_open(); }));
  TaskGroup healing(stage.env);
  healing.spawn(after(100ms, [&] { wires.heal_all(); }));
  const sim::Program other(wires);
  EXPECT_FALSE(try_open_as_tool(1, "d", other.name()));
  open(1)->write(0, 2);
  world.run_for(10s);
  EXPECT_FALSE(try_reconnect(0));
}

TEST_P(FormerClients, OutlastsAnAttachThatWasOrderedBeforeIt) {
  pb::AttachOrder late;
  late.set_disk(record().id());
  late.set_seen_term(record().term());
  wires.isolate(host(0));
  open(1)->write(0, 1);
  wires.rejoin(host(0));
  world.run_for(5s);
  rpc::Caller& old_owner = stage.network.peer(host(0).name() + ":1");
  world.run(stage.process, old_owner.call(control::kAttach, late, kPatience));
  EXPECT_FALSE(try_reconnect(0));
}

TEST_P(FormerClients, KeepsAClientThatAResetCutOffFromTheNewContents) {
  client->write(0, 1);
  snapshot("d@s");
  client->write(0, 2);
  pb::ResetRequest reset;
  reset.add_names("d");
  reset.set_snapshot("d@s");
  reset.set_force(true);
  admin::require_success(command(admin::kReset, reset));
  EXPECT_FALSE(try_reconnect(0));
  attach(0);
  EXPECT_EQ(open(0)->read(0), 1);
}

TEST_P(FormerClients, KeepsAFrozenHostsClientFromADiskThatWasRolledBack) {
  client->write(0, 1);
  snapshot("d@s");
  client->write(0, 2);
  host(0).pause();
  world.run_for(5s);
  pb::SnapshotRequest rollback;
  rollback.set_snapshot("d@s");
  command(admin::kRollback, rollback);
  host(0).resume();
  world.run_for(2s);
  EXPECT_FALSE(try_reconnect(0));
  attach(0);
  EXPECT_EQ(open(0)->read(0), 1);
}

TEST_P(FormerClients, KeepsARestartedHostsClientFromADiskThatWasRolledBack) {
  client->write(0, 1);
  snapshot("d@s");
  client->write(0, 2);
  // A VM may wait many seconds between its attempts to reconnect.
  restart(*cluster.members(sim::Role::kHost)[0]);
  world.run_for(5s);
  pb::SnapshotRequest rollback;
  rollback.set_snapshot("d@s");
  EXPECT_FALSE(try_command(admin::kRollback, rollback));
  detach(/*force=*/true);
  command(admin::kRollback, rollback);
  EXPECT_FALSE(try_reconnect(0));
  attach(0);
  EXPECT_EQ(open(0)->read(0), 1);
}

TEST_P(FormerClients, KeepsARestartedHostsClientFromAnImportedBackup) {
  client->write(0, 1);
  snapshot("d@base");
  make_clone("d@base", "staged");
  open(1, "staged")->write(0, 2);
  restart(*cluster.members(sim::Role::kHost)[0]);
  world.run_for(5s);
  pb::AdoptRequest adopt;
  adopt.set_snapshot("d@imported");
  adopt.set_staged("staged");
  adopt.set_base("d@base");
  adopt.set_base_identity(
      meta::identity_of(cluster.store().records(meta::snapshots(record().id())).at(0)));
  EXPECT_FALSE(try_command(admin::kAdopt, adopt));
  detach(/*force=*/true);
  command(admin::kAdopt, adopt);
  EXPECT_FALSE(try_reconnect(0));
  attach(0);
  EXPECT_EQ(open(0)->read(0), 2);
}

TEST_P(FormerClients, HaveNoIdleAttachmentLeftAfterAnImport) {
  snapshot("d@base");
  make_clone("d@base", "staged");
  open(1, "staged")->write(0, 2);
  client.reset();
  world.run_for(1s);
  ASSERT_TRUE(try_reconnect(0));
  world.run_for(1s);
  pb::AdoptRequest adopt;
  adopt.set_snapshot("d@imported");
  adopt.set_staged("staged");
  adopt.set_base("d@base");
  adopt.set_base_identity(
      meta::identity_of(cluster.store().records(meta::snapshots(record().id())).at(0)));
  command(admin::kAdopt, adopt);
  EXPECT_FALSE(try_reconnect(0));
}

TEST_P(FormerClients, RefusesAnOpenThatEndsAfterAMigration) {
  cluster.store().latency = {20ms, 20ms};
  int refused = 0;
  for (Duration lead = 0ms; lead < 500ms; lead += 10ms) {
    const std::string name = fmt::format("e{}", lead / 1ms);
    create(name);
    const std::unique_ptr<Client> source = open(0, name);
    allow_migration(1, name);
    const std::unique_ptr<Client> visitor = open(1, name);
    // Its write reaches the owner some time after this, and the open may come before or after.
    wires.cut(host(0), host(1));
    const Client::Ticket write = visitor->send_write(0, 2);
    TaskGroup healing(stage.env);
    healing.spawn(after(300ms, [this] { wires.heal_all(); }));
    world.run_for(lead);
    if (const std::unique_ptr<Client> latecomer = try_open(0, given(0, name))) {
      EXPECT_EQ(record(name).attachments(0).state(), pb::Attachment::ACTIVE) << name;
    } else {
      ++refused;
    }
    EXPECT_TRUE(visitor->succeeds(write));
  }
  EXPECT_GT(refused, 0);
  EXPECT_LT(refused, 50);
}

TEST_P(FormerClients, SparesASourceWhoseDestinationLeftBeforeItWasHeard) {
  allow_migration(1);
  std::unique_ptr<Client> visitor = open(1);
  wires.cut(host(0), host(1));
  visitor->send_write(0, 2);
  world.run_for(200ms);
  visitor.reset();
  world.run_for(200ms);
  wires.heal_all();
  world.run_for(10s);
  client->write(0, 1);
  EXPECT_EQ(client->read(0), 1);
}

TEST_P(FormerClients, SparesAHostWhoseDiskNobodyElseUsed) {
  client->write(0, 1);
  wires.isolate(host(0));
  ASSERT_TRUE(eventually([&] { return record().owner() != host(0).name(); }));
  wires.rejoin(host(0));
  ASSERT_TRUE(eventually([&] { return !client->is_open(); }));
  EXPECT_EQ(open(0)->read(0), 1);
}

TEST_P(FormerClients, HoldsOnAHostThatCannotAsk) {
  wires.cut(host(0), manager());
  EXPECT_TRUE(try_reconnect(0));
  wires.isolate(host(0));
  open(1)->write(0, 1);
  EXPECT_FALSE(try_reconnect(0));
}

TEST_P(FormerClients, AHostThatCannotAskOpensNoDiskUnderANameThatItHasLost) {
  client->write(0, 1);
  // A manager of 0.3.0 renames a disk that is held. The owner never hears of the commit.
  pb::RenameOrder order;
  order.set_disk(record().id());
  order.set_name("d");
  order.set_revision(cluster.store().revision());
  rpc::Caller& owner = stage.network.peer(host(0).name() + ":1");
  world.run(stage.process, owner.call(control::kForgetName, order, kPatience));
  wires.cut(host(0), manager());
  EXPECT_FALSE(try_reconnect(0));
  EXPECT_EQ(client->read(0), 1);
}

// The same, with all that a manager does. A rename is refused until the VM has let go.
TEST_P(FormerClients, NorAfterARenameThatItNeverHeardOf) {
  client->write(0, 1);
  pb::RenameRequest rename;
  rename.set_name("d");
  rename.set_new_name("e");
  // As after a forced detach that could not destage.
  wires.reset_connections(host(0));
  client.reset();
  pb::UnusedOrder excuse;
  excuse.set_disk(record().id());
  *excuse.add_requesters() = meta::to_record(sim::kOldProgram);
  rpc::Caller& owner = stage.network.peer(host(0).name() + ":1");
  world.run(stage.process, owner.call(control::kRequireUnused, excuse, kPatience));
  ASSERT_EQ(record().attachments(0).state(), pb::Attachment::IDLE);
  world.run_for(5s);
  cluster.store().on_commit = [&](const pb::CommitRequest& /*commit*/) {
    if (!record("e").name().empty() && wires.reaches(host(0), manager())) {
      wires.cut(host(0), manager());
    }
  };
  command(admin::kRename, rename);
  create("d");
  EXPECT_FALSE(try_reconnect(0));
  cluster.store().on_commit = nullptr;
}

using FormerProcesses = ClientsSite;
INSTANTIATE_TEST_SUITE_P(Seeds, FormerProcesses, kSeeds);

TEST_P(FormerProcesses, AnOldOneIsRefusedByEveryHostOfItsMachineUntilItAsks) {
  attach(1, /*force=*/true);
  EXPECT_FALSE(try_open(1, vms_name, vm->name()));
  EXPECT_THAT(refusal, HasSubstr("no attachment"));
  attach(0);
  for (const size_t index : {0, 2}) EXPECT_FALSE(try_open(index, vms_name, vm->name()));
  open_as_tool(1, "d", vm->name())->write(0, 3);
}

TEST_P(FormerProcesses, NorDoesItGetTheNextDiskOfThatNameThere) {
  pb::CreateDiskRequest request;
  request.set_name("d");
  request.set_size(record().size());
  attach(1, /*force=*/true);
  remove();
  command(admin::kCreateDisk, request);
  for (const size_t index : {0, 1}) EXPECT_FALSE(try_open(index, vms_name, vm->name()));
}

TEST_P(FormerProcesses, OneThatTookItsDiskAlongMayOpenItAgain) {
  ASSERT_EQ(migrate(1), "");
  given(1, "d", vm->name()) = nexts_name;
  for (const size_t index : {1, 1, 2, 2}) {
    if (index == 2 && record().owner() == host(1).name()) {
      client = open_as_tool(1, "d", vm->name());
      host(1).kill();
    }
    client = open_as_tool(index, "d", vm->name());
    client->write(0, 3);
    client->say_goodbye();
    world.run_for(1s);
  }
}

TEST_P(FormerClients, ANewConnectionWaitsOutABrokenOne) {
  // The long write is numbered piece by piece, and its last piece long after the break.
  constexpr uint32_t kBlocks = 512;
  for (const sim::Member* node : nodes()) delay_writes(node->log(), 100ms);
  client->send_write(0, 1, kBlocks);
  world.run_for(50ms);
  client.reset();
  world.run_for(1ms);
  client = open(0);
  client->write(kBlocks - 1, 2);
  world.run_for(10s);
  EXPECT_EQ(client->read(kBlocks - 1), 2);
}

TEST_P(FormerClients, ANewConnectionSeesNoWriteOfABrokenOneAppear) {
  for (const sim::Member* node : nodes()) delay_writes(node->log(), 300ms);
  client->send_write(0, 1);
  world.run_for(50ms);
  client.reset();
  world.run_for(1ms);
  client = open(0);
  const int seen = client->read(0);
  world.run_for(10s);
  EXPECT_EQ(client->read(0), seen);
}

}  // namespace
}  // namespace millpond::host
