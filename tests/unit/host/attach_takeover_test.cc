// A platform attaches the disks of lost hosts where it likes, and that is their only move.
#include <absl/cleanup/cleanup.h>

#include "protocol/admin/audit.h"
#include "protocol/control/host_methods.h"
#include "protocol/log/record.h"

#include "protocol/meta/catalog.h"
#include "unit/host/clients_site.h"
#include "unit/known_bug.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

pb::Host registration_of(sim::Cluster& cluster, size_t host) {
  const std::vector<pb::Host> all = cluster.store().records(meta::hosts());
  return *std::ranges::find(all, sim::Cluster::host_name(host), &pb::Host::name);
}

// An order whose verdict calls the disk's owner silent, and the client's host with it.
pb::AttachOrder order_by_verdict(sim::Cluster& cluster, const pb::Disk& disk, size_t to,
                                 Duration lasts) {
  pb::AttachOrder order;
  order.set_disk(disk.id());
  order.set_term(disk.term());
  order.set_seen_term(disk.term());
  order.mutable_attachment()->set_kind(pb::Attachment::VM);
  pb::Verdict& verdict = *order.mutable_verdict();
  verdict.add_hosts(disk.attachments(0).client().host());
  verdict.set_owner_session(disk.owner_session());
  verdict.set_session(registration_of(cluster, to).session());
  const Time now = cluster.members(sim::Role::kHost)[to]->process.env().now();
  verdict.set_until_ns((now + lasts).time_since_epoch().count());
  return order;
}

Result<pb::Attached> give_attach_order(sim::Stage& stage, size_t to, const pb::AttachOrder& order) {
  rpc::Caller& host = stage.network.peer(registration_of(stage.cluster, to).address());
  return stage.world.run(stage.process, attempt(host.call(control::kAttach, order, 1min)), 2min);
}

// Four racks, of which the second has a manager and two hosts with all the desktops. A host may
// take only the disks that it is given.
struct DoomedRack {
  static constexpr int kRack = 1;
  static constexpr std::array<size_t, 2> kHomes{1, 5};
  static constexpr std::array<size_t, 6> kOthers{0, 2, 3, 4, 6, 7};

  DoomedRack(int seed, size_t desktops, uint64_t pool_bytes = 4 * kGiB)
      : world(seed), plan(make_plan(pool_bytes)), count(desktops) {
    world.run_for(8s);
    pb::CreateDiskRequest image;
    image.set_name("gold");
    image.set_size(kMiB);
    command(admin::kCreateDisk, image);
    // Each clone has a chain of two layers.
    for (const std::string name : {"gold@v1", "gold@v2"}) {
      pb::SnapshotRequest snapshot;
      snapshot.set_snapshot(name);
      command(admin::kCreateSnapshot, snapshot);
    }
    pb::CloneRequest clones;
    clones.set_snapshot("gold@v2");
    for (size_t i = 0; i < count; ++i) {
      clones.set_name(name_of(i));
      command(admin::kClone, clones);
    }
    for (auto& client : start(command(admin::kAttach, attach_on(kHomes)))) {
      client->write(0, 1);
      old_clients.push_back(std::move(client));
    }
    world.run_for(3s);
  }

  static sim::Plan make_plan(uint64_t pool_bytes) {
    sim::Plan made{};
    made.copies = 2;
    made.nodes = made.racks = 4;
    made.hosts = 8;
    made.managers = 3;
    made.log_bytes = sim::kRoomyLog;
    made.pool_bytes = pool_bytes;
    made.cache_bytes = kMiB;
    made.host_bytes = 64 * kMiB;
    made.repair_delay = 75s;
    made.allows_all = false;
    return made;
  }
  static std::string name_of(size_t desktop) { return fmt::format("desk{}", desktop); }

  template <class Request, class Reply>
  Reply command(rpc::Method<Request, Reply> method, Request request) {
    return world.run(stage.process, stage.admin.call(method, std::move(request)), 1min);
  }
  pb::AttachRequest attach_on(std::span<const size_t> hosts) const {
    pb::AttachRequest request;
    request.set_kind(pb::Attachment::VM);
    for (size_t i = 0; i < count; ++i) {
      request.add_names(name_of(i));
      request.add_hosts(sim::Cluster::host_name(hosts[i % hosts.size()]));
    }
    return request;
  }
  std::vector<std::unique_ptr<Client>> start(const pb::Outcomes& attached) {
    admin::require_success(attached);
    std::vector<Task<sim::NbdClient>> openings;
    for (const pb::Outcome& each : attached.outcomes()) {
      openings.push_back(sim::NbdClient::open(stage.env, each.socket(), each.export_name(), false));
    }
    std::vector<std::unique_ptr<Client>> clients;
    for (auto& connection : world.run(stage.process, gather(stage.env, std::move(openings)))) {
      clients.push_back(std::make_unique<Client>(stage, std::move(connection)));
    }
    return clients;
  }

  void cut_power(Duration election) {
    for (sim::Member* member : stage.cluster.members_of_rack(kRack)) {
      member->process.cut_power();
      world.wires().isolate(member->process);
    }
    store.leaderless_until = world.now() + election;
    lost_at = world.now();
  }
  std::vector<pb::Disk> disks() const {
    std::vector<pb::Disk> all = store.records(meta::disks());
    std::erase_if(all, [](const pb::Disk& disk) { return disk.name() == "gold"; });
    return all;
  }
  // Since the loss.
  Duration time_until_all_have_moved() {
    const auto is_home = [](const pb::Disk& disk) {
      return disk.owner() == "host1" || disk.owner() == "host5";
    };
    while (std::ranges::any_of(disks(), is_home) && world.now() < lost_at + kPatience) {
      world.run_for(10ms);
    }
    return world.now() - lost_at;
  }

  struct Cost {
    Duration time;
    uint64_t commits = 0;  // that make an attachment, an owner or an epoch
    uint64_t reads = 0;    // of anything, by anyone
  };
  // Until each desktop has written on its new host.
  Cost recover(Duration election, Duration suspects_after) {
    Cost cost;
    const uint64_t reads_before = store.reads;
    const auto usual = store.on_commit;
    const absl::Cleanup restore = [&] { store.on_commit = usual; };
    store.on_commit = [&](const pb::CommitRequest& commit) {
      cost.commits += commit.urgent() && std::ranges::any_of(commit.puts(), [](const auto& put) {
                        return put.key().starts_with(meta::disks().text);
                      });
      usual(commit);
    };
    cut_power(election);
    world.run_for(suspects_after);
    const auto clients = start(command(admin::kAttach, attach_on(kOthers)));
    std::vector<Client::Ticket> writes;
    writes.reserve(count);
    for (const auto& client : clients) writes.push_back(client->send_write(1, 2));
    for (size_t i = 0; i < count; ++i) EXPECT_TRUE(clients[i]->succeeds(writes[i]));
    cost.time = world.now() - lost_at;
    cost.reads = store.reads - reads_before;
    for (const auto& client : clients) EXPECT_EQ(client->read(0), 1);
    return cost;
  }

  sim::World world;
  const sim::Plan plan;
  sim::Stage stage{world, plan};
  sim::MemoryStore& store = stage.cluster.store();
  const size_t count;
  std::vector<std::unique_ptr<Client>> old_clients;
  Duration lost_at{};
};

class AttachAfterALoss : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, AttachAfterALoss, kSeeds);

TEST_P(AttachAfterALoss, CostsTwoCommitsAndNoReadForEachDisk) {
  constexpr size_t kFew = 12;
  constexpr size_t kMany = 108;
  // The platform asks before the hosts are silent, while etcd has a leader or has none.
  for (const Duration election : {0ms, 2000ms}) {
    const ProbeCount failovers("manager.failover");
    const auto few = DoomedRack(GetParam(), kFew).recover(election, 300ms);
    const auto many = DoomedRack(GetParam(), kMany).recover(election, 300ms);
    EXPECT_EQ(failovers(), 0);
    EXPECT_EQ(many.commits, 2 * kMany);
    EXPECT_LT(many.reads, few.reads + (kMany - kFew) / 3);
    EXPECT_LT(many.time, 3s);
  }
}

// More than a command moves at once, and for longer than a hold or a verdict lasts.
TEST(AttachAfterALargeLoss, IsOnlySlowerWhenTheMetadataIs) {
  constexpr size_t kDisks = 2400;
  constexpr Duration kForACommit = 1300us;
  DoomedRack rack(1, kDisks);
  rack.store.time_for_a_commit = kForACommit;
  const ProbeCount failovers("manager.failover");
  const auto cost = rack.recover(1s, 1s);
  EXPECT_EQ(failovers(), 0);
  EXPECT_EQ(cost.commits, 2 * kDisks);
  EXPECT_LT(cost.reads, kDisks / 5);
  EXPECT_LT(cost.time, 2500ms + 2 * kDisks * kForACommit);
}

// With no command. One manager's queue is longer than another waits before it stands in.
TEST(AttachAfterALargeLoss, NoManagerStandsInForOneThatIsOnlySlow) {
  constexpr size_t kDisks = 300;
  DoomedRack rack(1, kDisks);
  rack.store.time_for_a_commit = 25ms;
  const ProbeCount failovers("manager.failover");
  rack.cut_power(0s);
  EXPECT_GT(rack.time_until_all_have_moved(), 8s);
  EXPECT_EQ(failovers(), kDisks);
}

// Too few leave in a second to hold the failover up.
TEST_P(AttachAfterALoss, MovesEachDiskOnceHoweverSlowTheMetadataIs) {
  constexpr size_t kDisks = 48;
  DoomedRack rack(GetParam(), kDisks);
  const uint32_t term = rack.disks().front().term();
  rack.store.time_for_a_commit = 60ms;
  EXPECT_LE(rack.recover(0s, 1s).commits, 3 * kDisks);
  for (const pb::Disk& disk : rack.disks()) EXPECT_EQ(disk.term(), term + 1);
}

TEST_P(AttachAfterALoss, IsNotOvertakenWhileAManagerGetsOnWithIt) {
  DoomedRack rack(GetParam(), 24);
  rack.store.time_for_a_commit = 200ms;
  const ProbeCount failovers("manager.failover");
  rack.cut_power(0s);
  admin::require_success(rack.command(admin::kAttach, rack.attach_on(DoomedRack::kOthers)));
  EXPECT_GT(rack.world.now() - rack.lost_at, 6s);
  EXPECT_EQ(failovers(), 0);
}

TEST_P(AttachAfterALoss, IsOvertakenOnceItsOrdersAreStuck) {
  constexpr size_t kDisks = 6;
  DoomedRack rack(GetParam(), kDisks);
  rack.store.time_for_a_commit = 1min;
  const ProbeCount failovers("manager.failover");
  rack.cut_power(0s);
  const Promise<pb::Outcomes> never;
  TaskGroup stuck(rack.stage.env);
  stuck.spawn(
      relay(rack.stage.admin.call(admin::kAttach, rack.attach_on(DoomedRack::kOthers)), never));
  rack.world.run_for(5500ms);
  EXPECT_GE(failovers(), kDisks);
}

Task<> attach_in_vain(sim::Stage& stage, pb::AttachRequest request) {
  co_await attempt(stage.admin.call(admin::kAttach, std::move(request)));
}

TEST_P(AttachAfterALoss, IsOvertakenThoughAPlatformKeepsRepeatingIt) {
  constexpr size_t kDisks = 6;
  DoomedRack rack(GetParam(), kDisks);
  rack.store.time_for_a_commit = 1min;
  const ProbeCount failovers("manager.failover");
  rack.cut_power(0s);
  TaskGroup platform(rack.stage.env);
  for (int i = 0; i < 11; ++i) {
    platform.spawn(attach_in_vain(rack.stage, rack.attach_on(DoomedRack::kOthers)));
    rack.world.run_for(500ms);
  }
  EXPECT_GE(failovers(), kDisks);
}

// It still reports to the managers, and writes to its logs.
void keep_orders_from_host0(DoomedRack& rack) {
  sim::Cluster& cluster = rack.stage.cluster;
  for (sim::Member* manager : cluster.members(sim::Role::kManager)) {
    rack.world.wires().block_new(manager->process, registration_of(cluster, 0).address());
  }
  rack.world.wires().reset_connections(cluster.members(sim::Role::kHost)[0]->process);
}

TEST_P(AttachAfterALoss, IsNotAwaitedForAHostThatOrdersDoNotReach) {
  constexpr size_t kDisks = 6;
  DoomedRack rack(GetParam(), kDisks);
  keep_orders_from_host0(rack);
  // Each manager finds that out.
  for (const std::string& manager : rack.stage.cluster.manager_addresses()) {
    admin::Client client(rack.stage.network, {manager});
    pb::AttachRequest request;
    request.add_names("gold");
    request.set_host("host0");
    ASSERT_FALSE(
        rack.world.run(rack.stage.process, attempt(client.call(admin::kAttach, request)), 1min));
  }
  const ProbeCount failovers("manager.failover");
  rack.cut_power(0s);
  TaskGroup platform(rack.stage.env);
  platform.spawn(attach_in_vain(rack.stage, rack.attach_on(std::array<size_t, 1>{0})));
  rack.world.run_for(3s);
  EXPECT_GE(failovers(), kDisks);
}

TEST_P(AttachAfterALoss, ShouldCostNoTimeWhileItsOrdersGoUnanswered) {
  DoomedRack rack(GetParam(), 6);
  keep_orders_from_host0(rack);
  rack.cut_power(0s);
  TaskGroup platform(rack.stage.env);
  platform.spawn(attach_in_vain(rack.stage, rack.attach_on(std::array<size_t, 1>{0})));
  const Duration took = rack.time_until_all_have_moved();
  ASSERT_LT(took, 8s);
  expect_to_fail("the disks have moved within 3 s", took < 3s);
}

// The platform has not noticed that the last one's new host is gone too.
TEST_P(AttachAfterALoss, FailsOnlyTheNameWhoseHostIsLostToo) {
  DoomedRack rack(GetParam(), 5);
  pb::AttachRequest request = rack.attach_on(DoomedRack::kOthers);
  request.set_hosts(4, "host5");
  rack.cut_power(0s);
  pb::Outcomes attached = rack.command(admin::kAttach, request);
  EXPECT_LT(rack.world.now() - rack.lost_at, 2200ms);
  EXPECT_THAT(attached.outcomes(4).error(), HasSubstr("host5 is down"));
  attached.mutable_outcomes()->RemoveLast();
  for (const auto& client : rack.start(attached)) EXPECT_EQ(client->read(0), 1);
  EXPECT_LT(rack.time_until_all_have_moved(), 3s);
}

class ACommandForSeveralHosts : public testing::TestWithParam<int> {
 protected:
  sim::Process& host(size_t number) {
    return rack.stage.cluster.members(sim::Role::kHost)[number]->process;
  }

  DoomedRack rack{GetParam(), 2};
};
INSTANTIATE_TEST_SUITE_P(Seeds, ACommandForSeveralHosts, kSeeds);

TEST_P(ACommandForSeveralHosts, LeavesNoOrderThatAPausedOneCouldObeyLater) {
  pb::AttachRequest request;
  for (const auto& [name, to] : {std::pair("desk0", "host1"), {"gold", "host5"}}) {
    request.add_names(name);
    request.add_hosts(to);
  }
  host(5).pause();
  const pb::Outcomes attached = rack.command(admin::kAttach, request);
  EXPECT_EQ(attached.outcomes(0).error(), "");
  EXPECT_THAT(attached.outcomes(1).error(), HasSubstr("host5 is down"));
  host(5).resume();
  rack.world.run_for(3s);
  for (const pb::Disk& disk : rack.store.records(meta::disks()))
    EXPECT_TRUE(disk.name() != "gold" || disk.attachments().empty());
}

TEST_P(ACommandForSeveralHosts, DisconnectsTheClientsOfThoseThatAreUp) {
  pb::DetachRequest request;
  request.add_names("desk0");
  request.add_names("desk1");
  host(1).kill();
  const pb::Outcomes outcomes = rack.command(admin::kDisconnect, request);
  EXPECT_THAT(outcomes.outcomes(0).error(), HasSubstr("host1 is down"));
  EXPECT_EQ(outcomes.outcomes(1).error(), "");
}

TEST_P(AttachAfterALoss, ThatIsLateFindsEachDiskOnItsHost) {
  DoomedRack rack(GetParam(), 12);
  const pb::AttachRequest request = rack.attach_on(DoomedRack::kOthers);
  TaskGroup slow(rack.stage.env);
  slow.spawn(rack.stage.admin.announce(request));
  rack.cut_power(0s);
  rack.time_until_all_have_moved();
  for (const pb::Disk& disk : rack.disks()) {
    const auto place = std::ranges::find(request.names(), disk.name()) - request.names().begin();
    EXPECT_EQ(disk.owner(), request.hosts(static_cast<int>(place)));
  }
}

TEST_P(AttachAfterALoss, ForHostsThatAreLostTooLeavesTheChoiceToTheFailover) {
  DoomedRack rack(GetParam(), 6);
  TaskGroup stuck(rack.stage.env);
  stuck.spawn(rack.stage.admin.announce(rack.attach_on(std::array<size_t, 2>{5, 1})));
  rack.cut_power(0s);
  EXPECT_LT(rack.time_until_all_have_moved(), 3s);
}

TEST_P(AttachAfterALoss, HoldsNoDiskUpForATrickleOfOthers) {
  constexpr size_t kDisks = 24;
  DoomedRack rack(GetParam(), kDisks);
  const pb::AttachRequest all = rack.attach_on(DoomedRack::kOthers);
  TaskGroup stuck(rack.stage.env);
  stuck.spawn(rack.stage.admin.announce(all));
  rack.cut_power(0s);
  for (int i = 0; i < 4; ++i) {
    pb::AttachRequest one;
    one.add_names(all.names(i));
    one.set_host(all.hosts(i));
    rack.command(admin::kAttach, one);
    rack.world.run_for(250ms);
  }
  EXPECT_LT(rack.time_until_all_have_moved(), 3s);
}

bool has_own_epoch(const pb::Disk& disk) {
  return log::term_of(disk.epochs().rbegin()->id()) == disk.term();
}

TEST_P(AttachAfterALoss, EndsTheOldEpochsThoughNoClientComes) {
  DoomedRack rack(GetParam(), 6);
  rack.cut_power(0s);
  const pb::Outcomes attached = rack.command(admin::kAttach, rack.attach_on(DoomedRack::kOthers));
  EXPECT_TRUE(std::ranges::none_of(rack.disks(), has_own_epoch));
  rack.world.run_for(2200ms);
  EXPECT_TRUE(std::ranges::all_of(rack.disks(), has_own_epoch));
  for (const auto& client : rack.start(attached)) EXPECT_EQ(client->read(0), 1);
}

// Their logs were in the lost rack too.
TEST_P(AttachAfterALoss, ComesBeforeTheEpochsOfItsHostsOtherDisks) {
  DoomedRack rack(GetParam(), 12);
  pb::AttachRequest request = rack.attach_on(DoomedRack::kOthers);
  pb::CloneRequest clones;
  clones.set_snapshot("gold@v2");
  pb::AttachRequest others;
  for (const size_t host : DoomedRack::kOthers) {
    clones.set_name(fmt::format("other{}", host));
    rack.command(admin::kClone, clones);
    others.add_names(clones.name());
    others.add_hosts(sim::Cluster::host_name(host));
  }
  const auto survivors = rack.start(rack.command(admin::kAttach, others));
  for (const auto& client : survivors) client->write(0, 1);
  const ProbeCount epochs("disk.epoch_replaced");
  rack.cut_power(2s);
  const pb::Outcomes attached = rack.command(admin::kAttach, request);
  const auto before = epochs();
  rack.world.run_for(1500ms);
  for (const auto& client : survivors) client->write(0, 2);
  EXPECT_EQ(epochs(), before);
  const auto clients = rack.start(attached);
  rack.world.run_for(200ms);
  EXPECT_GT(epochs(), before);
}

TEST_P(AttachAfterALoss, EndsTheOldEpochInTheCommitThatLetsItsClientIn) {
  DoomedRack rack(GetParam(), 1);
  const uint64_t old_term = rack.disks().front().term();
  int commits = 0;
  const auto usual = rack.store.on_commit;
  const absl::Cleanup restore = [&] { rack.store.on_commit = usual; };
  rack.store.on_commit = [&](const pb::CommitRequest& commit) {
    usual(commit);
    const pb::Disk disk = rack.disks().front();
    if (disk.term() == old_term || !has_own_epoch(disk) || commits++ > 0) return;
    EXPECT_TRUE(disk.epochs(0).has_end());
  };
  rack.cut_power(0s);
  rack.start(rack.command(admin::kAttach, rack.attach_on(DoomedRack::kOthers)));
  EXPECT_GT(commits, 0);
}

TEST_P(AttachAfterALoss, KeepsNoSnapshotInTheLogWaitingForTheClient) {
  DoomedRack rack(GetParam(), 1);
  rack.old_clients[0]->write(1, 2);
  for (sim::Member* node : rack.stage.cluster.members(sim::Role::kNode)) {
    node->pool().write_latency = {10s, 10s};
    node->pool().prompt_from = 0;
  }
  pb::SnapshotRequest snapshot;
  snapshot.set_snapshot("desk0@now");
  rack.command(admin::kCreateSnapshot, snapshot);
  rack.cut_power(0s);
  admin::require_success(rack.command(admin::kAttach, rack.attach_on(DoomedRack::kOthers)));
  ASSERT_EQ(rack.disks().front().cuts_size(), 1);
  EXPECT_TRUE(has_own_epoch(rack.disks().front()));
}

TEST_P(AttachAfterALoss, FailsIfTheLogsHaveLostAWrite) {
  DoomedRack rack(GetParam(), 1, 64 * kMiB);
  sim::Cluster& cluster = rack.stage.cluster;
  std::map<sim::Member*, sim::Drive::Image> old_logs;
  for (sim::Member* node : cluster.members(sim::Role::kNode)) old_logs[node] = node->log().save();
  rack.old_clients[0]->write(1, 2);
  rack.world.run_for(1s);
  cluster.members(sim::Role::kHost)[DoomedRack::kHomes[0]]->process.kill();
  for (sim::Member* node : cluster.members(sim::Role::kNode)) {
    node->process.kill();
    node->log().restore(old_logs[node]);
    cluster.start(*node);
  }
  const pb::Outcomes attached = rack.command(admin::kAttach, rack.attach_on(DoomedRack::kOthers));
  EXPECT_THAT(attached.outcomes(0).error(), HasSubstr("accept-loss"));
}

TEST_P(AttachAfterALoss, WaitsLongerForTheClientOfOneAmongThousands) {
  DoomedRack rack(GetParam(), 1);
  pb::AttachRequest request = rack.attach_on(DoomedRack::kOthers);
  for (size_t i = 1; i < 3000; ++i) {
    request.add_names(DoomedRack::name_of(i));
    request.add_hosts(request.hosts(0));
  }
  rack.cut_power(0s);
  EXPECT_EQ(rack.command(admin::kAttach, request).outcomes(0).error(), "");
  rack.world.run_for(3500ms);
  EXPECT_FALSE(has_own_epoch(rack.disks().front()));
  rack.world.run_for(700ms);
  EXPECT_TRUE(has_own_epoch(rack.disks().front()));
}

TEST_P(AttachAfterALoss, KeepsNoCommandWaitingForTheClient) {
  DoomedRack rack(GetParam(), 2);
  rack.cut_power(0s);
  rack.command(admin::kAttach, rack.attach_on(DoomedRack::kOthers));
  const Duration began = rack.world.now();
  pb::SnapshotRequest snapshot;
  snapshot.set_snapshot("desk0@now");
  rack.command(admin::kCreateSnapshot, snapshot);
  pb::DetachRequest detach;
  detach.add_names("desk1");
  admin::require_success(rack.command(admin::kDetach, detach));
  EXPECT_LT(rack.world.now() - began, 1s);
}

// The record changes behind the owner's back.
TEST_P(AttachAfterALoss, EndsTheOldEpochsThoughItsClientIsRefused) {
  DoomedRack rack(GetParam(), 1);
  rack.cut_power(0s);
  const pb::Outcomes attached = rack.command(admin::kAttach, rack.attach_on(DoomedRack::kOthers));
  pb::Disk disk = rack.disks().front();
  disk.clear_attachments();
  pb::CommitRequest commit;
  pb::Entry& put = *commit.add_puts();
  put.set_key((meta::disks() / disk.id()).text);
  put.set_value(meta::encode_value(1, disk));
  rack.store.commit_now(commit);
  EXPECT_THAT([&] { rack.start(attached); },
              testing::ThrowsMessage<Error>(HasSubstr("no attachment")));
  EXPECT_TRUE(has_own_epoch(rack.disks().front()));
  EXPECT_EQ(rack.disks().front().term(), disk.term());
}

TEST_P(AttachAfterALoss, PutsEachDiskOnItsHostAndLogsThat) {
  DoomedRack rack(GetParam(), 6);
  rack.cut_power(0s);
  const pb::AttachRequest request = rack.attach_on(DoomedRack::kOthers);
  admin::require_success(rack.command(admin::kAttach, request));
  std::map<std::string, std::string> logged;
  for (const pb::AuditEntry& entry : rack.command(admin::kReadAuditLog, {}).entries()) {
    if (entry.operation() == "disk attach") logged[entry.subjects(0).name()] = entry.details();
  }
  for (const pb::Disk& disk : rack.disks()) {
    const auto place = std::ranges::find(request.names(), disk.name()) - request.names().begin();
    EXPECT_EQ(disk.owner(), request.hosts(static_cast<int>(place)));
    EXPECT_EQ(logged[disk.name()], fmt::format("host: \"{}\" kind: VM", disk.owner()));
  }
}

// As a platform does that has fenced the hosts, and leaves attachments to libvirt's hook.
TEST_P(AttachAfterALoss, ByForceReadiesEachDiskForItsHostsHook) {
  DoomedRack rack(GetParam(), 6);
  const ProbeCount failovers("manager.failover");
  rack.cut_power(2s);
  pb::AttachRequest request = rack.attach_on(DoomedRack::kOthers);
  request.set_for_libvirt(true);
  request.set_force(true);
  admin::require_success(rack.command(admin::kAttach, request));
  EXPECT_EQ(failovers(), 0);
  for (const pb::Disk& disk : rack.disks()) {
    const auto place = std::ranges::find(request.names(), disk.name()) - request.names().begin();
    EXPECT_EQ(disk.owner(), request.hosts(static_cast<int>(place)));
    EXPECT_EQ(disk.given_to(), disk.owner());
    EXPECT_THAT(disk.attachments(), testing::IsEmpty());
  }
}

TEST_P(AttachAfterALoss, StillWorksOnceTheFailoverHasMovedTheDisks) {
  DoomedRack rack(GetParam(), 12);
  const ProbeCount failovers("manager.failover");
  EXPECT_LT(rack.recover(0s, 3s).time, 3500ms);
  EXPECT_EQ(failovers(), 12);
}

TEST_P(AttachAfterALoss, IsRefusedAtOnceWhileTheHostsLive) {
  DoomedRack rack(GetParam(), 6);
  const Duration began = rack.world.now();
  const pb::Outcomes refusals = rack.command(admin::kAttach, rack.attach_on(DoomedRack::kOthers));
  for (const pb::Outcome& each : refusals.outcomes())
    EXPECT_THAT(each.error(), HasSubstr("in use"));
  EXPECT_LT(rack.world.now() - began, 1s);
  for (const auto& client : rack.old_clients) client->write(0, 3);
}

TEST_P(AttachAfterALoss, NeedsAHostForEachName) {
  DoomedRack rack(GetParam(), 2);
  pb::AttachRequest request = rack.attach_on(DoomedRack::kOthers);
  request.mutable_hosts()->RemoveLast();
  EXPECT_THAT([&] { rack.command(admin::kAttach, request); },
              testing::ThrowsMessage<Error>(HasSubstr("one for each name")));
}

TEST_P(AttachAfterALoss, HoldsTheFailoverUpForASecondIfItGetsNowhere) {
  DoomedRack rack(GetParam(), 6);
  TaskGroup stuck(rack.stage.env);
  stuck.spawn(rack.stage.admin.announce(rack.attach_on(DoomedRack::kOthers)));
  rack.cut_power(0s);
  const Duration took = rack.time_until_all_have_moved();
  EXPECT_GT(took, 2200ms);
  EXPECT_LT(took, 3s);
}

TEST_P(AttachAfterALoss, HoldsNothingUpOnceItIsOver) {
  DoomedRack rack(GetParam(), 6);
  rack.command(admin::kAttach, rack.attach_on(DoomedRack::kOthers));
  TaskGroup dying(rack.stage.env);
  dying.spawn(rack.stage.admin.announce(rack.attach_on(DoomedRack::kOthers)));
  rack.world.run_for(10ms);
  dying.cancel();
  rack.cut_power(0s);
  EXPECT_LT(rack.time_until_all_have_moved(), 2200ms);
}

TEST_P(AttachAfterALoss, HoldsNothingUpForTheLostHostItself) {
  DoomedRack rack(GetParam(), 6);
  TaskGroup stuck(rack.stage.env);
  stuck.spawn(rack.stage.admin.announce(rack.attach_on(DoomedRack::kHomes)));
  rack.cut_power(0s);
  EXPECT_LT(rack.time_until_all_have_moved(), 2200ms);
}

TEST_P(AttachAfterALoss, GivesAHostNothingByRecordsAndAVerdictAlone) {
  DoomedRack rack(GetParam(), 1);
  const pb::Disk disk = rack.disks().front();
  pb::AttachOrder order = order_by_verdict(rack.stage.cluster, disk, 0, 3s);
  pb::ReadRequest request;
  request.add_ranges()->set_begin((meta::disks() / disk.id()).text);
  order.mutable_records()->set_revision(rack.store.revision());
  *order.mutable_records()->add_entries() = rack.store.read_now(request).results(0).entries(0);
  const Result<pb::Attached> attached = give_attach_order(rack.stage, 0, order);
  ASSERT_FALSE(attached);
  EXPECT_THAT(attached.error().what(), HasSubstr("given"));
  rack.old_clients.front()->write(0, 3);
}

TEST_P(AttachAfterALoss, WaitsForNoManagerThatTheOthersHaveLost) {
  DoomedRack rack(GetParam(), 1);
  rack.cut_power(0s);
  rack.world.run_for(2s);
  admin::Client fresh(rack.stage.network, rack.stage.cluster.manager_addresses());
  const Duration began = rack.world.now();
  rack.world.run(rack.stage.process, fresh.call(admin::kListDisks, {}));
  EXPECT_LT(rack.world.now() - began, 200ms);
}

TEST_P(AttachAfterALoss, TakesNoCutOffManagersWordThatTheOthersAreLost) {
  DoomedRack rack(GetParam(), 1);
  const std::vector<sim::Member*> managers = rack.stage.cluster.members(sim::Role::kManager);
  for (const sim::Member* member : rack.stage.cluster.members()) {
    if (member != managers[0]) rack.world.wires().cut(member->process, managers[0]->process);
  }
  managers[1]->process.network_delay = managers[2]->process.network_delay = 20ms;
  rack.world.run_for(5s);
  EXPECT_EQ(rack.command(admin::kStatus, {}).gaps(), 0);
}

class AVerdictInAnOrder : public ClientsSite {
 protected:
  // Host 0 has been silent, and is back. Its VM has yet to reconnect.
  size_t fail_over_and_return() {
    host(0).pause();
    EXPECT_TRUE(eventually([&] { return record().owner() != host(0).name(); }));
    host(0).resume();
    world.run_for(3s);
    return record().owner() == host(1).name() ? 1 : 2;
  }
  void expect_vm_to_go_on() {
    cluster.store().latency = {200us, 2ms};
    EXPECT_EQ(open(0, vms_name, vm->name())->read(0), 2);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, AVerdictInAnOrder, kSeeds);

TEST_P(AVerdictInAnOrder, SparesTheHostItsQuestions) {
  EXPECT_TRUE(give_attach_order(stage, 1, order_by_verdict(cluster, record(), 1, 3s)));
  EXPECT_EQ(record().owner(), host(1).name());
}

TEST_P(AVerdictInAnOrder, CountsForNothingOnceItHasLapsed) {
  pb::AttachOrder for_another_run = order_by_verdict(cluster, record(), 1, 3s);
  for_another_run.mutable_verdict()->set_session(1);
  for (const auto& order : {order_by_verdict(cluster, record(), 1, -1ms), for_another_run}) {
    const Result<pb::Attached> attached = give_attach_order(stage, 1, order);
    ASSERT_FALSE(attached);
    EXPECT_THAT(attached.error().what(), HasSubstr("in use on host0"));
  }
  client->write(0, 3);
}

// The order brings no records, so the host makes three reads before its claim.
TEST_P(AVerdictInAnOrder, TakesNoDiskIfItLapsesOnTheWayToTheClaim) {
  cluster.store().latency = {100ms, 100ms};
  for (Duration lasts = 50ms; lasts < 600ms; lasts += 100ms) {
    EXPECT_FALSE(give_attach_order(stage, 1, order_by_verdict(cluster, record(), 1, lasts)));
    ASSERT_EQ(record().owner(), host(0).name()) << lasts / 1ms;
  }
}

// A manager answers later reads from its memory, so only a slow network stretches their time.
TEST_P(AVerdictInAnOrder, TakesNoDiskIfItLapsesAfterTheFirstRead) {
  host(1).network_delay = 50ms;
  int too_late = 0;
  for (Duration lasts = 0ms; record().owner() == host(0).name(); lasts += 20ms) {
    ASSERT_LT(lasts, 3s);
    const auto attached =
        give_attach_order(stage, 1, order_by_verdict(cluster, record(), 1, lasts));
    too_late += !attached && std::string_view(attached.error().what()).contains("too late");
  }
  EXPECT_GT(too_late, 0);
}

// Its first commit loses to a change of the record.
TEST_P(AVerdictInAnOrder, EndsNoAttachmentIfItLapsesOnTheWayToTheCommit) {
  const size_t taker = fail_over_and_return();
  pb::Disk disk = record();
  disk.set_size(disk.size() + kBlockBytes);
  pb::ReadRequest request;
  request.add_ranges()->set_begin((meta::disks() / disk.id()).text);
  pb::AttachOrder order = order_by_verdict(cluster, record(), taker, 100ms);
  order.mutable_records()->set_revision(cluster.store().revision());
  *order.mutable_records()->add_entries() = cluster.store().read_now(request).results(0).entries(0);
  plant(disk);
  cluster.store().latency = {100ms, 100ms};
  EXPECT_FALSE(give_attach_order(stage, taker, order));
  expect_vm_to_go_on();
}

// The records change behind the owner's back, as a manager's commit does whose notice is lost.
class AHostThatMustRegisterAgain : public ClientsSite {};
INSTANTIATE_TEST_SUITE_P(Seeds, AHostThatMustRegisterAgain, kSeeds);

// As after a recovery of the metadata that lacks the host's last start.
TEST_P(AHostThatMustRegisterAgain, DoesNotCallItsOwnDisksBusy) {
  create("e");
  pb::Host earlier = registration_of(cluster, 1);
  earlier.set_session(7);
  pb::Disk disk = record("e");
  disk.set_owner(earlier.name());
  disk.set_owner_session(earlier.session());
  plant(disk);
  pb::CommitRequest commit;
  pb::Entry& put = *commit.add_puts();
  put.set_key((meta::hosts() / earlier.name()).text);
  put.set_value(meta::encode_value(0, earlier));
  cluster.store().commit_now(commit);

  pb::AttachOrder order;
  order.set_disk(disk.id());
  order.set_term(disk.term());
  const Result<pb::Attached> early = give_attach_order(stage, 1, order);
  ASSERT_FALSE(early);
  EXPECT_EQ(early.error().code(), Code::kUnavailable) << early.error().what();
  ASSERT_TRUE(eventually([&] { return registration_of(cluster, 1).session() != 7; }));
  EXPECT_TRUE(give_attach_order(stage, 1, order));
}

class ARecordInMemory : public ClientsSite {
 protected:
  // The VM has gone, and the disk has a new attachment.
  std::string attach_anew() {
    stop_vm();
    world.run_for(2s);
    return name_for(pb::Attachment::VM, 0);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, ARecordInMemory, kSeeds);

TEST_P(ARecordInMemory, RefusesNoAttach) {
  ASSERT_EQ(name_for(pb::Attachment::VM, 0), "");
  pb::Disk disk = record();
  disk.clear_attachments();
  plant(disk);
  EXPECT_NE(name_for(pb::Attachment::VM, 0), "") << refusal;
}

TEST_P(ARecordInMemory, OpensNoAttachmentThatHasEnded) {
  const std::string name = attach_anew();
  pb::Disk disk = record();
  disk.clear_attachments();
  plant(disk);
  EXPECT_FALSE(try_open(0, name, newcomer()));
  EXPECT_THAT(refusal, HasSubstr("no attachment"));
}

// Its return would change nothing in the record, so no commit would show that it is too late.
TEST_P(ARecordInMemory, LetsNoClientBackWhoseAttachmentHasEnded) {
  stop_vm();
  world.run_for(2s);
  const std::string name = name_with_token(0);
  const ProcessName& proxy = newcomer();
  client = open(0, name, proxy);
  ASSERT_EQ(run(admin::kDisconnect), "");
  pb::Disk disk = record();
  disk.clear_attachments();
  plant(disk);
  EXPECT_FALSE(try_open(0, name, proxy));
}

TEST_P(ARecordInMemory, RefusesNoOpening) {
  attach_anew();
  pb::Disk disk = record();
  const pb::Attachment made =
      meta::add_attachment(disk, meta::new_attachment(stage.env, "host0", pb::Attachment::VM));
  plant(disk);
  EXPECT_EQ(open(0, meta::export_name(disk, made), newcomer())->read(0), 2);
}

}  // namespace
}  // namespace millpond::host
