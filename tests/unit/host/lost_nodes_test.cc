// Nodes that lose their pool, or are given up.
#include <gmock/gmock.h>

#include "protocol/pool/protocol.h"
#include "sim/cluster/audit.h"
#include "unit/host/site.h"
#include "unit/probe_count.h"

namespace millpond::host {
namespace {

class LostNodes : public Site {
 protected:
  std::optional<Code> refusal_to_remove(const sim::Member& node) {
    pb::MemberRequest request;
    request.set_name(node.name());
    const auto reply = try_command(admin::kRemoveNode, request);
    return reply ? std::nullopt : std::optional(reply.error().code());
  }

  // Leaves one block in the pool, and no epoch.
  void write_and_detach() {
    client->write(0, 1);
    client.reset();
    pb::DetachRequest request;
    request.add_names("d");
    admin::require_success(command(admin::kDetach, request));
  }

  // As if they had vanished, with no restart. Returns whether the node had any.
  bool erase_segments(const sim::Member& member) {
    const std::vector<pb::Node> records = cluster.store().records(meta::nodes());
    const pb::Node& node = *std::ranges::find(records, member.name(), &pb::Node::name);
    rpc::Caller& peer = stage.network.peer(node.pool_address());
    pb::EraseRequest erase;
    erase.set_node(node.id());
    for (const pb::Group& group : cluster.store().records(meta::groups())) {
      pb::InventoryRequest list;
      list.set_node(node.id());
      list.set_group(group.id());
      list.set_limit(pool::kInventoryPage);
      *erase.mutable_segments() +=
          world.run(stage.process, peer.call(pool::kInventory, list, 1s)).segments();
    }
    world.run(stage.process, peer.call(pool::kErase, erase, 1s));
    return !erase.segments().empty();
  }

  void wipe_pool(sim::Member& node) {
    restart(node, [&] { node.pool().wipe(); });
  }
  void await_health() { world.run(stage.process, sim::await_health(stage)); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LostNodes, kSeeds);

TEST_P(LostNodes, OneIsRemovedIfItsPartnersAnswer) {
  write_and_detach();
  first->process.kill();
  world.run_for(3s);
  EXPECT_EQ(refusal_to_remove(*first), std::nullopt);
}

TEST_P(LostNodes, NoneIsRemovedJustAfterAPartnerDied) {
  write_and_detach();
  first->process.kill();
  world.run_for(3s);
  second->process.cut_power();
  EXPECT_EQ(refusal_to_remove(*first), Code::kBusy);
}

TEST_P(LostNodes, NoneIsRemovedJustAfterAPartnerCameBackOnAnOldPool) {
  const sim::Drive::Image old = second->pool().save();
  write_and_detach();
  first->process.kill();
  world.run_for(3s);
  wires.cut_one_way(manager(), second->process);
  restart(*second, [&] { second->pool().restore(old); });
  EXPECT_EQ(refusal_to_remove(*first), Code::kBusy);
}

TEST_P(LostNodes, NoneIsRemovedWhileAPartnersLogMayBeOld) {
  const sim::Drive::Image old = second->log().save();
  client->write(0, 1);
  // No host is left to replace the epoch, while the pools are compared as usual.
  for (size_t i = 0; i < 3; ++i) host(i).kill();
  restart(*second, [&] { second->log().restore(old); });
  world.run_for(10s);
  first->process.kill();
  world.run_for(3s);
  EXPECT_EQ(refusal_to_remove(*first), Code::kBusy);
}

TEST_P(LostNodes, ABlankPoolIsFilledAgain) {
  write_and_detach();
  for (sim::Member* node : nodes()) {
    wipe_pool(*node);
    world.run_for(3s);
    await_health();
  }
  EXPECT_EQ(open(1)->read(0), 1);
}

TEST_P(LostNodes, TheLogOutlivesThePool) {
  const sim::Drive::Image empty = second->log().save();
  client->write(0, 1);
  host(0).kill();
  restart(*second, [&] { second->log().restore(empty); });
  wipe_pool(*first);
  EXPECT_EQ(open(1)->read(0), 1);
}

TEST_P(LostNodes, BlankPoolsDoNotVouchForEachOther) {
  write_and_detach();
  std::vector<sim::Drive::Image> unmounted;
  for (sim::Member* node : nodes()) unmounted.push_back(node->pool().save());
  for (sim::Member* node : nodes()) wipe_pool(*node);
  world.run_for(30s);
  EXPECT_EQ(command(admin::kStatus, {}).health(), "unavailable");
  for (size_t i = 0; i < unmounted.size(); ++i) {
    restart(*nodes()[i], [&] { nodes()[i]->pool().restore(unmounted[i]); });
  }
  await_health();
  EXPECT_EQ(open(1)->read(0), 1);
}

class BlankInTurn : public LostNodes {
 protected:
  // The block need not have gone to the nodes whose logs had it.
  BlankInTurn() {
    write_and_detach();
    std::vector<sim::Member*> holders;
    const bool found = eventually([&] {
      holders.clear();
      const pb::ClusterStatus status = command(admin::kStatus, {});
      for (const auto& node : status.nodes()) {
        if (node.pool().used_bytes() == 0) continue;
        for (sim::Member* member : nodes()) {
          if (member->name() == node.name()) holders.push_back(member);
        }
      }
      return holders.size() == 2;
    });
    CHECK(found);
    first = holders[0];
    second = holders[1];
  }

  void lose_both_pools(bool log_too) {
    const ProbeCount formatted("node.pool_replaced");
    wipe_pool(*first);
    ASSERT_TRUE(eventually([&] { return formatted() == 1; }));
    second->process.kill();
    const std::array unmounted{second->pool().save(), second->log().save()};
    world.run_for(1s);
    restart(*second, [&] {
      second->pool().wipe();
      if (log_too) second->log().wipe();
    });
    world.run_for(1min);
    EXPECT_NE(command(admin::kStatus, {}).health(), "ok");
    restart(*second, [&] {
      second->pool().restore(unmounted[0]);
      second->log().restore(unmounted[1]);
    });
    await_health();
    EXPECT_EQ(open(0)->read(0), 1);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, BlankInTurn, kSeeds);

TEST_P(BlankInTurn, APoolThatIsStillBeingFilledIsNoSource) { lose_both_pools(false); }
TEST_P(BlankInTurn, NorIsItIfItsPartnerLosesItsLogToo) { lose_both_pools(true); }

class GivenUp : public LostNodes {
 protected:
  static constexpr uint8_t kRounds = 20;

  // The pool is made whole from an old copy of `second`, and without `first`.
  void write_and_give_up_first() {
    const sim::Drive::Image old = second->pool().save();
    for (uint8_t round = 1; round <= kRounds; ++round) {
      client = open(0);
      client->write(round, round);
      write_and_detach();
    }
    first->process.kill();
    restart(*second, [&] { second->pool().restore(old); });
    world.run_for(3s);
    pb::MemberRequest request;
    request.set_name(first->name());
    request.set_force(true);
    command(admin::kRemoveNode, request);
    world.run_for(2min);
    ASSERT_THAT(command(admin::kCheck, {}).faults(),
                testing::Contains(testing::HasSubstr("disk d has lost data")));
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, GivenUp, kSeeds);

TEST_P(GivenUp, ANodeBringsBackWhatItsOldPartnerLacked) {
  write_and_give_up_first();
  cluster.start(*first);
  world.run_for(5s);
  await_health();
  first->process.kill();
  client = open(1);
  for (uint8_t round = 1; round <= kRounds; ++round) EXPECT_EQ(client->read(round), round);
}

TEST_P(GivenUp, ANodeKeepsNothingThatWasDeletedMeanwhileEvenIfItCannotReadThat) {
  write_and_give_up_first();
  pb::RemoveRequest disks;
  disks.add_names("d");
  admin::require_success(command(admin::kRemoveDisks, disks));
  world.run_for(1min);
  first->log().wipe();
  cluster.start(*first);
  world.run_for(5s);
  await_health();
  EXPECT_TRUE(eventually([&] { return command(admin::kStatus, {}).pool().used_bytes() == 0; }));
}

TEST_P(LostNodes, OneIsRebuiltPastABadBlockWhichItGivesIfItComesBack) {
  ASSERT_TRUE(client->succeeds(client->send_write(0, 7, 64)));
  // Block 1 is written over below, and block 2 is not.
  const bool is_garbage = GetParam() != 1;
  const uint64_t number = is_garbage ? 1 : 2;
  const Bytes block = as_stored(number, client->read_bytes(number));
  write_and_detach();
  client = open(0);
  client->write(1, 2);
  write_and_detach();
  world.run_for(5s);
  std::vector<sim::Member*> holders;
  for (sim::Member* node : nodes()) {
    const size_t at = node->pool().peek(0, 32 * kMiB).text().find(block.text());
    if (at == std::string_view::npos) continue;
    if (holders.empty()) node->pool().flip_bit(at + 100);
    holders.push_back(node);
  }
  ASSERT_EQ(holders.size(), 2U);
  holders[1]->process.kill();
  cluster.add(sim::Role::kNode);
  world.run_for(3min);
  EXPECT_EQ(command(admin::kStatus, {}).health() == "ok", is_garbage);
  const pb::ClusterStatus status = command(admin::kStatus, {});
  EXPECT_EQ(std::ranges::find(status.nodes(), holders[1]->name(), &pb::NodeStatus::name)->groups(),
            0);
  client = open(1);
  const Client::Ticket read = client->send_read(2);
  const Client::Ticket long_read = client->send_read(0, kMiB);
  EXPECT_EQ(client->read(3), 7);
  world.run_for(1min);
  cluster.start(*holders[1]);
  EXPECT_TRUE(client->succeeds(read));
  EXPECT_TRUE(client->succeeds(long_read));
  client->say_goodbye();
  world.run_for(10s);
  await_health();
  holders[0]->process.kill();
  EXPECT_EQ(open(1)->read(2), 7);
}

TEST_P(LostNodes, CheckMendsTheSuperblocksOfALog) {
  write_and_detach();
  for (const uint64_t block : {0, 3}) {
    first->log().flip_bit(block * kBlockBytes + 30);
    EXPECT_EQ(command(admin::kCheck, {}).mended(), 1U);
  }
  restart(*first);
  await_health();
}

TEST_P(LostNodes, GroupsThatLostEveryNodeAreReusedOnceNoMapNamesThem) {
  for (uint64_t block = 0; block < 20; ++block) {
    client = open(0);
    client->write(block + 1, 1);
    write_and_detach();
    snapshot(fmt::format("d@s{}", block));
  }
  wipe_and_give_up(*first);
  wipe_and_give_up(*second);
  world.run_for(1min);
  EXPECT_EQ(command(admin::kStatus, {}).health(), "unavailable");
  pb::RemoveRequest snapshots;
  for (int i = 0; i < 20; ++i) snapshots.add_names(fmt::format("d@s{}", i));
  admin::require_success(command(admin::kRemoveSnapshots, snapshots));
  pb::RemoveRequest disks;
  disks.add_names("d");
  admin::require_success(command(admin::kRemoveDisks, disks));
  await_health();
}

TEST_P(LostNodes, AnAttachedDiskDoesNotKeepEmptyGroupsFromReuse) {
  wipe_and_give_up(*first);
  wipe_and_give_up(*second);
  client->write(0, 1);
  world.run_for(1min);
  await_health();
}

TEST_P(LostNodes, CheckNamesOneThatHasNoRoomForASegmentThatItLacks) {
  ASSERT_TRUE(client->succeeds(client->send_write(0, 1, 256)));
  write_and_detach();
  snapshot("d@s");
  sim::Member& loser = erase_segments(*first) ? *first : *second;
  erase_segments(loser);
  // Other segments take the room that has been freed.
  loser.pool().full = true;
  for (int round = 0; round < 40; ++round) {
    client = open(0);
    ASSERT_TRUE(client->succeeds(client->send_write(256 + round * 16, 2, 16)));
    write_and_detach();
  }
  EXPECT_THAT(command(admin::kCheck, {}).faults(),
              testing::Contains(testing::HasSubstr("has no copy on " + loser.name())));

  loser.pool().full = false;
  world.run_for(10s);
  const pb::CheckReport report = command(admin::kCheck, {});
  EXPECT_THAT(report.faults(), testing::IsEmpty());
  EXPECT_GT(report.mended(), 0U);
}

}  // namespace
}  // namespace millpond::host
