// Orders that are held up, on their way or half done, until their command has failed.
#include <gmock/gmock.h>

#include "protocol/control/host_methods.h"
#include "protocol/meta/attachments.h"
#include "protocol/meta/era.h"
#include "protocol/meta/keys.h"
#include "unit/host/metadata_copies.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

using testing::HasSubstr;

class LateOrders : public Site {
 protected:
  // The disk is idle on host 0, and the manager has a connection to hosts 0 and 1.
  LateOrders() {
    client->write(0, 1);
    client.reset();
    attach(1);
    attach(0);
    world.run_for(1s);
  }

  // With no host left, nothing is taken over.
  void freeze_hosts() {
    for (size_t i = 0; i < 3; ++i) host(i).pause();
  }
  void thaw_hosts() {
    for (size_t i = 0; i < 3; ++i) host(i).resume();
    world.run_for(10s);
  }

  template <class Request, class Reply>
  std::string failure_of(rpc::Method<Request, Reply> method, Request request,
                         Duration patience = 10s) {
    admin::Client operator_link(stage.network, cluster.manager_addresses(), patience);
    const Result<Reply> reply =
        world.run(stage.process, attempt(operator_link.call(method, std::move(request))), 1min);
    return reply ? "" : reply.error().what();
  }

  // To spawn, for a fault within microseconds of `done` coming true.
  Task<> once(std::function<bool()> done, std::function<void()> fault) {
    while (!done()) co_await stage.env.sleep(5us);
    fault();
  }

  pb::AttachRequest attach_request() {
    pb::AttachRequest request;
    request.add_names("d");
    request.set_host(host(1).name());
    return request;
  }
  static pb::DetachRequest detach_request(bool force = false) {
    pb::DetachRequest request;
    request.add_names("d");
    request.set_force(force);
    return request;
  }
  // Host 0 has had the disk throughout, and still serves it.
  void expect_undisturbed(const pb::Disk& before) {
    world.run_for(1min);
    EXPECT_EQ(record().owner(), before.owner());
    EXPECT_EQ(record().term(), before.term());
    for (const pb::Disk disk = record(); const pb::Attachment& attachment : disk.attachments()) {
      EXPECT_TRUE(meta::is_live(disk, attachment));
    }
    open(0)->write(1, 2);
  }

  static pb::SnapshotRequest snapshot_request() {
    pb::SnapshotRequest request;
    request.set_snapshot("d@s");
    return request;
  }
  static pb::RenameRequest rename_request(const std::string& from, const std::string& to) {
    pb::RenameRequest request;
    request.set_name(from);
    request.set_new_name(to);
    return request;
  }
  int snapshots() {
    pb::DiskInfoRequest request;
    request.set_name("d");
    return command(admin::kListSnapshots, request).snapshots_size();
  }

  // As a manager that froze between a client's hello and its request.
  template <class Request>
  Result<pb::AdminDone> send_late(rpc::Method<Request, pb::AdminDone> method, Request request) {
    rpc::Caller& peer = stage.network.peer(manager().name() + ":1");
    pb::HelloRequest greeting;
    greeting.set_want_revision(true);
    const pb::HelloReply hello = world.run(stage.process, peer.call(admin::kHello, greeting, 1s));
    request.mutable_intent()->set_id(1);
    request.mutable_intent()->set_revision(hello.revision());
    request.mutable_intent()->set_era(hello.era());
    request.mutable_intent()->set_clock_ns(hello.clock_ns());
    world.run_for(admin::kCutWindow);
    return world.run(stage.process, attempt(peer.call(method, request, kPatience)));
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LateOrders, kSeeds);

TEST_P(LateOrders, AnAttachMovesNoDisk) {
  const uint32_t term = record().term();
  host(1).pause();
  EXPECT_THAT(failure_of(admin::kAttach, attach_request()), HasSubstr("may have been carried out"));
  const ProbeCount dropped("host.late_order_dropped");
  host(1).resume();
  world.run_for(10s);
  EXPECT_EQ(record().term(), term);
  EXPECT_GT(dropped(), 0);
}

TEST_P(LateOrders, AnAttachStaysUndoneWhenItsClientGivesUpAtOnce) {
  host(1).pause();
  ASSERT_NE(failure_of(admin::kAttach, attach_request(), 0s), "");
  host(1).resume();
  world.run_for(10s);
  EXPECT_EQ(record().owner(), host(0).name());
}

TEST_P(LateOrders, OneThatWentUnansweredEndsItsEraThoughTheNextSucceeds) {
  const auto eras_ended = [this] {
    return cluster.store().records(meta::Prefix<pb::Era>{meta::era_key(0).text}).size();
  };
  ASSERT_EQ(eras_ended(), 0);
  wires.cut(host(0), host(1));
  TaskGroup faults(stage.env);
  faults.spawn(after(100ms, [this] {
    wires.reset_connections(host(1));
    wires.heal_all();
  }));
  admin::require_success(command(admin::kAttach, attach_request()));
  EXPECT_EQ(eras_ended(), 1);
}

TEST_P(LateOrders, ADetachLeavesTheDiskAttached) {
  freeze_hosts();
  ASSERT_NE(failure_of(admin::kDetach, detach_request()), "");
  thaw_hosts();
  EXPECT_NE(record().owner(), "");
}

TEST_P(LateOrders, ATakeoverFromASilentOwnerSparesItOnceItIsBack) {
  attach(2);
  attach(0);
  const pb::Disk before = record();
  // Failover waits longer for a host that no node has heard, so the only order is the command's.
  host(0).pause();
  for (sim::Member* node : nodes()) restart(*node);
  world.run_for(10s);
  freeze_hosts();
  EXPECT_THAT(failure_of(admin::kDetach, detach_request(), 0s), testing::EndsWith("or in part"));
  const ProbeCount dropped("host.late_order_dropped");
  host(0).resume();
  world.run_for(5s);
  // Not sooner, since a detach is refused while a client waits for its host.
  client = open(0);
  thaw_hosts();
  EXPECT_GT(dropped(), 0);
  expect_undisturbed(before);
  client->write(0, 2);
}

TEST_P(LateOrders, ARenameLeavesTheNameGoodThroughAnOutage) {
  // Only a manager of 0.3.0 sends this order for a disk that is held.
  client = open(0);
  pb::RenameOrder late;
  late.set_disk(record().id());
  late.set_name("d");
  late.set_era(cluster.store().revision() + 1);
  const ProbeCount dropped("host.late_order_dropped");
  rpc::Caller& owner = stage.network.peer(host(0).name() + ":1");
  EXPECT_FALSE(
      world.run(stage.process, attempt(owner.call(control::kForgetName, late, kPatience))));
  EXPECT_GT(dropped(), 0);
  manager().pause();
  EXPECT_TRUE(try_open(0));
}

TEST_P(LateOrders, SoDoesOneThatIsUndone) {
  command(admin::kRename, rename_request("d", "e"));
  command(admin::kRename, rename_request("e", "d"));
  client = open(0);
  manager().pause();
  EXPECT_TRUE(try_open(0));
}

TEST_P(LateOrders, AManagerPassesOneOnBetweenHostsThatAreCutApart) {
  wires.cut(host(0), host(1));
  attach(1);
  const pb::Disk moved = record();
  EXPECT_EQ(moved.owner(), host(1).name());
  wires.heal_all();
  world.run_for(1min);
  EXPECT_EQ(record().term(), moved.term());
  EXPECT_EQ(open(1)->read(0), 1);
}

TEST_P(LateOrders, ARefusedAttachDetachesNothing) {
  const pb::Disk before = record();
  wires.cut(host(0), host(1));
  wires.cut(host(0), manager());
  EXPECT_THAT(command(admin::kAttach, attach_request()).outcomes(0).error(),
              HasSubstr("does not answer"));
  const ProbeCount dropped("host.withdrawn_request_dropped");
  wires.heal_all();
  expect_undisturbed(before);
  EXPECT_GT(dropped(), 0);
  attach(1);
}

TEST_P(LateOrders, NorDoesARefusedOpen) {
  const pb::Disk before = record();
  wires.cut(host(0), host(1));
  wires.cut(host(0), manager());
  EXPECT_FALSE(try_open(1));
  world.run_for(kPatience);
  const ProbeCount dropped("host.withdrawn_request_dropped");
  wires.heal_all();
  expect_undisturbed(before);
  EXPECT_GT(dropped(), 0);
}

TEST_P(LateOrders, AnAttachSucceedsIfOnlyTheOwnersAnswerIsLost) {
  wires.cut_one_way(host(0), host(1));
  admin::require_success(
      world.run(stage.process, stage.admin.call(admin::kAttach, attach_request()), 1min));
  EXPECT_EQ(record().owner(), host(1).name());
}

TEST_P(LateOrders, ADetachThatIsStillDestagingIsCalledOff) {
  spare_metadata_copies(nodes());
  delay_destage(15s);
  open(0)->write(0, 2);
  const pb::Disk before = record();
  TaskGroup faults(stage.env);
  faults.spawn(after(1s, [this] { wires.reset_connections(host(0)); }));
  EXPECT_THAT(failure_of(admin::kDetach, detach_request(), 0s), testing::EndsWith("or in part"));
  const ProbeCount called_off("host.detach_called_off");
  delay_destage(200us);
  expect_undisturbed(before);
  EXPECT_GT(called_off(), 0);
}

TEST_P(LateOrders, AForcedDetachCutsNobodyOff) {
  client = open(0);
  freeze_hosts();
  ASSERT_NE(failure_of(admin::kDetach, detach_request(/*force=*/true)), "");
  thaw_hosts();
  client->write(0, 2);
}

TEST_P(LateOrders, NorDoesItEvictTheHostLate) {
  client = open(0);
  const pb::Disk before = record();
  wires.latency = {1ms, 1ms};
  const auto hold_up = [this] {
    wires.cut(host(0), manager());
    freeze_hosts();
  };
  const ProbeCount evictions("host.evicting");
  TaskGroup faults(stage.env);
  faults.spawn(once([&] { return evictions() > 0; }, hold_up));
  ASSERT_NE(failure_of(admin::kDetach, detach_request(/*force=*/true), 0s), "");
  wires.heal_all();
  // First, or another host may be heard while this one is still silent, and be given its disk.
  host(0).resume();
  world.run_for(5s);
  thaw_hosts();
  expect_undisturbed(before);
  client->write(0, 2);
}

TEST_P(LateOrders, AFailoverTakesNoDiskFromAHostThatIsLongBack) {
  client = open(0);
  const pb::Disk before = record();
  const ProbeCount failovers("manager.failover");
  TaskGroup faults(stage.env);
  wires.latency = {1ms, 1ms};
  faults.spawn(once([&] { return failovers() > 0; }, [this] { freeze_hosts(); }));
  wires.isolate(host(0));
  ASSERT_TRUE(eventually([&] { return failovers() > 0; }));
  world.run_for(1s);
  wires.rejoin(host(0));
  host(0).resume();
  world.run_for(10s);
  thaw_hosts();
  expect_undisturbed(before);
}

TEST_P(LateOrders, NorDoesOneWhoseHostFreezesAfterReadingTheOrder) {
  client = open(0);
  const pb::Disk before = record();
  pb::AttachOrder order;
  order.set_disk(before.id());
  order.set_take_from(before.owner_session());
  order.set_read_by_ns((host(1).env().now() + 3s).time_since_epoch().count());
  cluster.store().latency = {100ms, 100ms};
  TaskGroup faults(stage.env);
  faults.spawn(after(50ms, [this] { host(1).pause(); }));
  faults.spawn(after(4s, [this] { host(1).resume(); }));
  rpc::Caller& taker = stage.network.peer(host(1).name() + ":1");
  EXPECT_FALSE(world.run(stage.process, attempt(taker.call(control::kAttach, order, kPatience))));
  expect_undisturbed(before);
}

TEST_P(LateOrders, ABarCanBeLiftedAfterItsDetachWasCalledOff) {
  spare_metadata_copies(nodes());
  delay_destage(15s);
  client = open(0);
  client->write(0, 2);
  pb::AttachRequest request = attach_request();
  request.set_host(host(0).name());
  request.set_force(true);
  TaskGroup faults(stage.env);
  faults.spawn(after(1s, [this] { wires.reset_connections(host(0)); }));
  ASSERT_NE(failure_of(admin::kAttach, request, 0s), "");
  delay_destage(200us);
  world.run_for(1min);
  ASSERT_FALSE(try_reconnect(0));
  EXPECT_EQ(record().owner(), host(0).name());
  attach(0);
  EXPECT_EQ(open(0)->read(0), 2);
}

TEST_P(LateOrders, AResetThatIsCutShortAtAnyPointStillBarsItsClientsHost) {
  snapshot("d@s");
  wires.latency = {1ms, 1ms};
  pb::ResetRequest request;
  request.add_names("d");
  request.set_snapshot("d@s");
  request.set_force(true);
  const auto end_era = [this] {
    for (uint32_t calendar = 0; calendar < meta::kCalendars; ++calendar) {
      pb::CommitRequest commit;
      pb::Entry& put = *commit.add_puts();
      put.set_key(meta::era_key(calendar).text);
      put.set_value(meta::encode_value(0, pb::Era()));
      cluster.store().commit_now(commit);
    }
  };
  for (Duration delay = 0ms; delay < 60ms; delay += 1ms) {
    client = open(0);
    client->write(0, 2);
    TaskGroup faults(stage.env);
    faults.spawn(after(delay, end_era));
    admin::require_success(command(admin::kReset, request));
    ASSERT_FALSE(try_reconnect(0)) << delay / 1ms;
    attach(0);
  }
}

TEST_P(LateOrders, NoOwnerGivesWayToVisitorsThatHaveLeft) {
  allow_migration(1);
  const pb::Disk before = record();
  std::optional<sim::Program> qemu(wires);
  auto visitor = open(1, given(1), qemu->name());
  wires.cut(host(0), host(1));
  const std::array writes{visitor->send_write(0, 2), visitor->send_write(1, 2)};
  for (const Client::Ticket write : writes) ASSERT_FALSE(visitor->succeeds(write, 100ms));
  visitor.reset();
  world.run_for(2s);
  wires.heal_all();
  world.run_for(10s);
  qemu.reset();
  expect_undisturbed(before);
}

TEST_P(LateOrders, ALossIsNotAcceptedOnceTheCommandHasFailed) {
  client = open(0);
  client->write(0, 2);
  host(0).kill();
  for (sim::Member* node : nodes()) {
    if (node != spare) wipe_and_give_up(*node);
  }
  ASSERT_TRUE(eventually([&] { return !record().loss().empty(); }));
  world.run_for(10s);
  pb::AcceptLossRequest request;
  request.set_name("d");
  TaskGroup faults(stage.env);
  faults.spawn(once([this, term = record().term()] { return record().term() > term; },
                    [this] { freeze_hosts(); }));
  ASSERT_NE(failure_of(admin::kAcceptLoss, request, 0s), "");
  thaw_hosts();
  EXPECT_NE(record().loss(), "");
  accept_loss();
  EXPECT_EQ(record().loss(), "");
}

TEST_P(LateOrders, ASnapshotIsNotTakenOnceItsEraIsOver) {
  freeze_hosts();
  const Duration start = world.now();
  ASSERT_NE(failure_of(admin::kCreateSnapshot, snapshot_request(), 0s), "");
  ASSERT_LT(world.now() - start, admin::kCutWindow - 1s);
  thaw_hosts();
  EXPECT_EQ(snapshots(), 0);
}

TEST_P(LateOrders, ASnapshotIsNotTakenLateThoughNoManagerCouldEndItsEra) {
  freeze_hosts();
  TaskGroup faults(stage.env);
  faults.spawn(after(100ms, [this] { manager().pause(); }));
  EXPECT_THAT(failure_of(admin::kCreateSnapshot, snapshot_request(), 0s), HasSubstr("may yet be"));
  const ProbeCount expired("disk.cut_too_late");
  manager().resume();
  thaw_hosts();
  EXPECT_EQ(snapshots(), 0);
  EXPECT_GT(expired(), 0);
}

TEST_P(LateOrders, NorDoesAManagerTakeOneLate) {
  pb::GroupSnapshotRequest group;
  group.add_names("d@s");
  EXPECT_FALSE(send_late(admin::kCreateSnapshots, group));
  admin::require_success(command(admin::kDetach, detach_request()));
  EXPECT_FALSE(send_late(admin::kCreateSnapshot, snapshot_request()));
  EXPECT_EQ(snapshots(), 0);
}

}  // namespace
}  // namespace millpond::host
