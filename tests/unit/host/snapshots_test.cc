// Where a snapshot cuts its disk's writes, and what its removal does to those who use it.
#include "protocol/control/host_methods.h"
#include "protocol/meta/keys.h"
#include "unit/host/metadata_copies.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class Snapshots : public Site {
 protected:
  template <class Request, class Reply>
  Task<> try_command(rpc::Method<Request, Reply> method, Request request, std::optional<bool>& ok) {
    ok = (co_await attempt(stage.admin.call(method, std::move(request)))).has_value();
  }

  // Removes a new snapshot at each moment in turn of a command that puts the disk `target` on it.
  template <class Request, class Reply>
  void race_removal(rpc::Method<Request, Reply> method, Request request, const char* target) {
    client.reset();
    cluster.store().latency = {10ms, 10ms};
    std::optional<bool> ok;
    for (Duration delay = 0ms; ok != true; delay += 7ms) {
      const std::string name = fmt::format("s{}", delay / 1ms);
      request.set_snapshot("d@" + name);
      snapshot(request.snapshot());
      ok.reset();
      stage.process.spawn(try_command(method, request, ok));
      world.run_for(delay);

      pb::CommitRequest removal;
      removal.add_erases((meta::snapshots(record().id()) / name).text);
      cluster.store().commit_now(removal);
      const LayerId layer = record(target).layer();
      world.run_until([&] { return ok.has_value(); });
      ASSERT_EQ(record(target).layer(), layer) << "after " << delay / 1ms << " ms";
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Snapshots, kSeeds);

TEST_P(Snapshots, HoldNothingThatWasWrittenAfterThem) {
  // The first one's destage keeps the others' records in one tail.
  delay_destage(500ms);
  for (uint8_t value = 1; value <= 3; ++value) {
    client->write(0, value);
    snapshot(fmt::format("d@s{}", value));
  }
  client->write(0, 4);
  for (int value = 1; value <= 3; ++value) {
    EXPECT_EQ(open(1, fmt::format("d@s{}", value))->read(0), value);
  }
  EXPECT_EQ(client->read(0), 4);
}

TEST_P(Snapshots, HoldNoWriteThatIsStillOnItsWay) {
  client->write(0, 1);
  for (const sim::Member* node : nodes()) wires.cut_one_way(host(0), node->process);
  ASSERT_FALSE(client->succeeds(client->send_write(0, 2), 10ms));
  snapshot("d@s");
  host(0).cut_power();
  EXPECT_EQ(open(1, "d@s")->read(0), 1);
}

TEST_P(Snapshots, RemovingOneEndsItsExports) {
  snapshot("d@s");
  const std::unique_ptr<Client> reader = open(1, "d@s");
  EXPECT_EQ(reader->read(0), 0);
  pb::RemoveRequest request;
  request.add_names("d@s");
  request.set_force(true);
  admin::require_success(command(admin::kRemoveSnapshots, request));
  EXPECT_TRUE(eventually([&] { return !reader->is_open(); }, 3s));
}

TEST_P(Snapshots, ACloneFailsIfItsSnapshotGoesMeanwhile) {
  pb::CloneRequest request;
  request.set_name("clone");
  race_removal(admin::kClone, request, "clone");
}

TEST_P(Snapshots, ARollbackFailsIfItsSnapshotGoesMeanwhile) {
  race_removal(admin::kRollback, {}, "d");
}

TEST_P(Snapshots, OfAGroupHoldNoWriteWithoutThoseBeforeItThoughOneHostIsLate) {
  create("e");
  const std::unique_ptr<Client> other = open(1, "e");
  other->write(0, 0);
  cluster.store().latency = {10ms, 10ms};
  uint8_t value = 0;
  for (const size_t late : {0, 1}) {
    for (Duration lead = 0ms; lead < 400ms; lead += 10ms) {
      ++value;
      pb::GroupSnapshotRequest group;
      for (const char* disk : {"d", "e"}) group.add_names(fmt::format("{}@s{}", disk, value));
      std::optional<bool> taken;
      TaskGroup command(stage.env);
      command.spawn(try_command(admin::kCreateSnapshots, group, taken));
      world.run_for(lead);
      wires.cut_one_way(manager(), host(late));
      world.run_for(50ms);
      Client& earlier = late == 0 ? *other : *client;
      Client& later = late == 0 ? *client : *other;
      const Client::Ticket write = earlier.send_write(value, 1);
      if (earlier.succeeds(write, 20ms)) later.succeeds(later.send_write(value, 1), 20ms);
      wires.heal_one_way(manager(), host(late));
      ASSERT_TRUE(eventually([&] { return taken == true; }));
      const auto held = [&](size_t index) {
        return open(2, group.names(static_cast<int>(index)))->read(value);
      };
      ASSERT_GE(held(1 - late), held(late)) << lead / 1ms;
    }
  }
}

TEST_P(Snapshots, OfAGroupSoonLeaveADiskUnlockedIfTheirManagerFallsSilent) {
  pb::CutOrder lock;
  lock.set_disk(record().id());
  lock.set_attempt(1);
  world.run(stage.process, stage.network.peer("host0:1").call(control::kCut, lock, 1s));
  const Time began = stage.env.now();
  snapshot("d@alone");
  EXPECT_GT(stage.env.now() - began, 1s);
  EXPECT_LT(stage.env.now() - began, 3s);
}

TEST_P(Snapshots, OfAGroupKeepADiskLockedWhileTheirManagerGivesSignsOfLife) {
  pb::CutOrder order;
  order.set_disk(record().id());
  order.set_attempt(1);
  order.set_term(record().term());
  const auto takes = [&](pb::CutOrder::Step step) {
    order.set_step(step);
    rpc::Caller& owner = stage.network.peer("host0:1");
    return world.run(stage.process, attempt(owner.call(control::kCut, order, 1s))).has_value();
  };
  ASSERT_TRUE(takes(pb::CutOrder::LOCK));
  for (int i = 0; i < 4; ++i) {
    world.run_for(1s);
    ASSERT_TRUE(takes(pb::CutOrder::OPEN));
  }
  EXPECT_TRUE(takes(pb::CutOrder::PAUSE));
}

TEST_P(Snapshots, OfAGroupLeaveAParentUnlockedWhileItsCloneWaitsForIt) {
  spare_metadata_copies(nodes());
  delay_destage(5s);
  client->write(0, 1);
  snapshot("d@image");
  pb::CloneRequest clone;
  clone.set_snapshot("d@image");
  // Disks are locked in the order of their ids, and the parent must come first.
  for (int i = 0; i == 0 || record(clone.name()).id() < record().id(); ++i) {
    clone.set_name(fmt::format("c{}", i));
    command(admin::kClone, clone);
  }
  pb::AttachRequest attachment;
  attachment.add_names(clone.name());
  pb::GroupSnapshotRequest group;
  group.add_names("d@all");
  group.add_names(clone.name() + "@all");
  std::optional<bool> attached;
  std::optional<bool> taken;
  stage.process.spawn(try_command(admin::kAttach, attachment, attached));
  world.run_for(200ms);
  stage.process.spawn(try_command(admin::kCreateSnapshots, group, taken));
  world.run_for(200ms);

  // This needs the parent's lock, as its destage does.
  const Time began = stage.env.now();
  snapshot("d@alone");
  EXPECT_LT(stage.env.now() - began, 500ms);
  // The clone waits with no owner, so the group need not wait at all.
  EXPECT_FALSE(attached.has_value());
  EXPECT_EQ(taken, true);
  delay_destage(1ms);
  world.run_until([&] { return attached.has_value(); });
  EXPECT_EQ(attached, true);
}

}  // namespace
}  // namespace millpond::host
