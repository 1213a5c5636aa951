// Every machine loses power, and one node does not come back.
#include <gmock/gmock.h>

#include "protocol/meta/keys.h"
#include "sim/cluster/audit.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

using testing::HasSubstr;

class FatalPowerCut : public Site {
 protected:
  static constexpr Duration kPastTheDelay = 2min;

  void cut_power(const sim::Member& dead, const std::function<void()>& meanwhile = [] {}) {
    for (sim::Member* member : cluster.members()) member->process.cut_power();
    client.reset();
    meanwhile();
    for (sim::Member* member : cluster.members()) {
      if (member != &dead) cluster.start(*member);
    }
  }
  void put_in_the_pool(uint64_t block, uint8_t value) {
    client->write(block, value);
    snapshot(fmt::format("d@{}", block));
    ASSERT_TRUE(eventually([&] { return record().cuts().empty(); }));
    world.run_for(1s);
    ASSERT_TRUE(eventually([&] { return is_settled(); }, 20min));
  }
  // Gives the nodes that hold it.
  std::vector<sim::Member*> store_a_block_and_detach() {
    put_in_the_pool(0, 1);
    const Bytes stored = as_stored(0, client->read_bytes(0));
    std::vector<sim::Member*> holders;
    for (sim::Member* node : nodes()) {
      if (node->pool().peek(0, 16 * kMiB).text().contains(stored.text())) holders.push_back(node);
    }
    client->say_goodbye();
    detach();
    return holders;
  }
  Result<pb::AdminDone> start_without(const sim::Member& node) {
    pb::MemberRequest request;
    request.set_name(node.name());
    return try_command(admin::kSkipLogs, request);
  }
  bool is_any_skipped() {
    return std::ranges::any_of(cluster.store().records(meta::nodes()), &pb::Node::is_skipped);
  }
  bool is_settled() {
    world.run_for(1s);
    return command(admin::kStatus, {}).unsettled_bytes() == 0;
  }
  std::string status() { return command(admin::kStatus, {}).DebugString(); }
};
INSTANTIATE_TEST_SUITE_P(Seeds, FatalPowerCut, kSeeds);

TEST_P(FatalPowerCut, TheCopiesAreRebuiltWithoutAnOperator) {
  put_in_the_pool(0, 1);
  cluster.add(sim::Role::kNode);
  client->say_goodbye();
  detach();
  cut_power(*first);
  first->retired = true;
  world.run_for(kPastTheDelay);
  EXPECT_EQ(command(admin::kStatus, {}).health(), "ok");
  world.run(stage.process, sim::await_health(stage));
  client = open(1);
  EXPECT_EQ(client->read(0), 1);
  client->write(1, 3);
  world.run(stage.process, sim::check_copies(stage));
}

TEST_P(FatalPowerCut, ADiskInUseWaitsForTheOneCommandThatStatusNames) {
  put_in_the_pool(0, 1);
  client->write(1, 2);
  cut_power(*second);
  world.run_for(kPastTheDelay);
  EXPECT_FALSE(try_open(1));
  EXPECT_THAT(status(), HasSubstr("the log of node " + second->name()));
  const pb::Problem worst = command(admin::kStatus, {}).problems(0);
  EXPECT_THAT(worst.action(), HasSubstr("`millpond start-without " + second->name() + "`"));
  EXPECT_THAT(status(), testing::Not(testing::ContainsRegex("make room|wait while their hosts")));
  EXPECT_EQ(start_without(*first).error().code(), Code::kBusy);
  ASSERT_TRUE(start_without(*second));
  client = open(1);
  EXPECT_EQ(client->read(0), 1);
  EXPECT_EQ(client->read(1), 2);
  client->write(1, 3);

  cluster.start(*second);
  world.run(stage.process, sim::await_health(stage));
  EXPECT_FALSE(is_any_skipped());
  EXPECT_EQ(record().doubtful_term(), 0);
  EXPECT_EQ(client->read(1), 3);
}

TEST_P(FatalPowerCut, ADiskInUseAlsoOpensOnceTheNodeIsRemoved) {
  client->write(1, 2);
  cut_power(*second);
  world.run_for(kPastTheDelay);
  pb::MemberRequest removal;
  removal.set_name(second->name());
  removal.set_force(true);
  command(admin::kRemoveNode, removal);
  EXPECT_EQ(open(1)->read(1), 2);
}

TEST_P(FatalPowerCut, ASkippedLogThatComesBackWithLaterWritesNamesTheDisk) {
  world.run_for(1s);
  client->write(0, 1);
  const sim::Drive::Image old = second->log().save();
  client->write(0, 2);
  cut_power(*first, [&] { second->log().restore(old); });
  world.run_for(kPatience);
  ASSERT_TRUE(start_without(*first));
  client = open(0);
  ASSERT_EQ(client->read(0), 1);
  cluster.start(*first);
  world.run_for(kPatience);
  EXPECT_THAT(status(), HasSubstr("a last write may be missing from disk d"));
  accept_loss();
  restart(*first);
  world.run_for(kPatience);
  EXPECT_EQ(record().doubtful_term(), 0);
}

TEST_P(FatalPowerCut, SoDoesOneThatWasOnlyCutOff) {
  world.run_for(1s);
  client->write(0, 1);
  const sim::Drive::Image old = second->log().save();
  client->write(0, 2);
  wires.isolate(first->process);
  for (sim::Member* member : cluster.members()) {
    if (member != first) member->process.cut_power();
  }
  client.reset();
  second->log().restore(old);
  for (sim::Member* member : cluster.members()) {
    if (member != first) cluster.start(*member);
  }
  world.run_for(kPatience);
  ASSERT_TRUE(start_without(*first));
  for (sim::Member* node : nodes()) node->pool().full = true;
  client = open(0);
  ASSERT_EQ(client->read(0), 1);
  world.run_for(2min);
  ASSERT_EQ(record().destaged(), 0);
  for (sim::Member* node : nodes()) node->pool().full = false;
  wires.rejoin(first->process);
  world.run_for(2s);
  snapshot("d@s");
  world.run_for(1min);
  EXPECT_THAT(status(), HasSubstr("a last write may be missing from disk d"));
}

TEST_P(FatalPowerCut, SkippingALogGivesUpNoWriteThatIsKnownOf) {
  client->write(0, 1);
  const sim::Drive::Image old = second->log().save();
  client->write(0, 2);
  world.run_for(400ms);
  cut_power(*first, [&] { second->log().restore(old); });
  world.run_for(kPatience);
  ASSERT_TRUE(start_without(*first));
  EXPECT_FALSE(try_open(0));
  cluster.start(*first);
  world.run_for(1min);
  EXPECT_EQ(open(0)->read(0), 2);
}

TEST_P(FatalPowerCut, ASkippedLogIsStillAwaitedBesideAWipedOne) {
  client->write(0, 1);
  cut_power(*first, [&] { second->log().wipe(); });
  world.run_for(kPatience);
  ASSERT_TRUE(start_without(*first));
  ASSERT_FALSE(try_open(0));
  EXPECT_THAT(status(), HasSubstr("node remove --force"));
  cluster.start(*first);
  world.run_for(1min);
  EXPECT_EQ(record().loss(), "");
  EXPECT_EQ(open(0)->read(0), 1);
}

TEST_P(FatalPowerCut, ANodeThatWasOnlyPausedIsNotSkippedAgain) {
  first->process.pause();
  world.run_for(5s);
  ASSERT_TRUE(start_without(*first));
  ASSERT_TRUE(is_any_skipped());
  first->process.resume();
  EXPECT_TRUE(eventually([&] { return !is_any_skipped(); }));
}

TEST_P(FatalPowerCut, ALateNodeBringsBackWhatAnOldLogLacks) {
  client->write(0, 1);
  const sim::Drive::Image old = second->log().save();
  client->write(0, 2);
  cut_power(*first, [&] { second->log().restore(old); });
  world.run_for(kPastTheDelay);
  cluster.start(*first);
  EXPECT_EQ(open(0)->read(0), 2);
}

// All that is left is as if the power had failed when the third log stopped.
TEST_P(FatalPowerCut, SoItDoesIfTheThirdLogAndTheManagerStoppedAsTheCopyWasTaken) {
  world.run_for(1s);
  client->write(0, 1);
  manager().kill();
  spare->process.cut_power();
  const sim::Drive::Image old = second->log().save();
  world.run_for(10s);
  client->write(0, 2);
  cut_power(*first, [&] { second->log().restore(old); });
  world.run_for(kPastTheDelay);
  cluster.start(*first);
  world.run_for(kPatience);
  EXPECT_EQ(open(0)->read(0), 2);
}

TEST_P(FatalPowerCut, ADetachOfADiskThatWaitsNamesTheLog) {
  client->write(0, 1);
  cut_power(*first);
  world.run_for(30s);
  pb::DetachRequest request;
  request.add_names("d");
  const Duration began = world.now();
  const auto outcomes = try_command(admin::kDetach, request);
  ASSERT_TRUE(outcomes);
  EXPECT_THAT(outcomes->DebugString(), HasSubstr("the log of node " + first->name()));
  EXPECT_LT(world.now() - began, 5s);
}

TEST_P(FatalPowerCut, ADiskWhoseOtherLogIsEvidentlyOldGoesOnWaiting) {
  client->write(0, 1);
  const sim::Drive::Image old = second->log().save();
  client->write(0, 2);
  world.run_for(400ms);
  cut_power(*first, [&] { second->log().restore(old); });
  world.run_for(kPastTheDelay);
  EXPECT_FALSE(try_open(0));
  cluster.start(*first);
  EXPECT_EQ(open(0)->read(0), 2);
}

TEST_P(FatalPowerCut, WhatAnOldPoolLacksIsReportedOnceItsPartnerIsRemoved) {
  std::map<const sim::Member*, sim::Drive::Image> old;
  for (const sim::Member* node : nodes()) old[node] = node->pool().save();
  const std::vector<sim::Member*> holders = store_a_block_and_detach();
  cut_power(*holders.at(0), [&] { holders.at(1)->pool().restore(old[holders[1]]); });
  pb::MemberRequest removal;
  removal.set_name(holders[0]->name());
  removal.set_force(true);
  command(admin::kRemoveNode, removal);
  world.run_for(3min);
  EXPECT_THAT(status(), HasSubstr("have lost data"));
}

TEST_P(FatalPowerCut, WhatAnOldPoolAndABlankOneBothLackIsReported) {
  std::map<const sim::Member*, sim::Drive::Image> old;
  for (const sim::Member* node : nodes()) old[node] = node->pool().save();
  const std::vector<sim::Member*> holders = store_a_block_and_detach();
  cut_power(*holders.at(0), [&] { holders.at(1)->pool().restore(old[holders[1]]); });
  const sim::Drive::Image whole = holders[0]->pool().save();
  restart(*holders[0], [&] { holders[0]->pool().wipe(); });
  world.run_for(kPatience);
  EXPECT_THAT(status(), HasSubstr("lost data"));
  restart(*holders[0], [&] { holders[0]->pool().restore(whole); });
  world.run_for(kPatience);
  world.run(stage.process, sim::await_health(stage));
  wipe(*holders[0]);
  EXPECT_EQ(open(1)->read(0), 1);
}

// One copy of a block is put back to before it, and `keeper`, which has the other, is late.
class PowerCutWithAnOldPool : public FatalPowerCut {
 protected:
  void SetUp() override {
    for (const sim::Member* node : nodes()) old[node] = node->pool().save();
    const std::vector<sim::Member*> holders = store_a_block_and_detach();
    ASSERT_EQ(holders.size(), 2);
    keeper = holders[0];
    cut_power(*keeper, [&] { holders[1]->pool().restore(old[holders[1]]); });
    cluster.add(sim::Role::kNode);
    for (const Duration end = world.now() + kPastTheDelay; world.now() < end;
         world.run_for(500ms)) {
      const auto now = try_command(admin::kStatus, {});
      ASSERT_FALSE(now && now->health() == "ok");
    }
    EXPECT_THAT(status(), HasSubstr("start " + keeper->name()));
  }

  std::map<const sim::Member*, sim::Drive::Image> old;
  sim::Member* keeper = nullptr;
};
INSTANTIATE_TEST_SUITE_P(Seeds, PowerCutWithAnOldPool, kSeeds);

TEST_P(PowerCutWithAnOldPool, WhatItLacksIsWaitedFor) {
  client = open(1);
  const Client::Ticket read = client->send_read(0);
  EXPECT_FALSE(client->succeeds(read));
  cluster.start(*keeper);
  EXPECT_TRUE(client->succeeds(read));
  EXPECT_EQ(client->read(0), 1);
  world.run(stage.process, sim::await_health(stage));
}

TEST_P(PowerCutWithAnOldPool, WhatItLacksOutlastsALateMountOfTheOtherPool) {
  const sim::Drive::Image whole = keeper->pool().save();
  restart(*keeper, [&] { keeper->pool().wipe(); });
  world.run_for(kPatience);
  restart(*keeper, [&] { keeper->pool().restore(whole); });
  world.run_for(kPatience);
  EXPECT_EQ(open(1)->read(0), 1);
}

TEST_P(PowerCutWithAnOldPool, TheOtherNodeLeavesItsLogAloneUntilItsPoolIsMounted) {
  client = open(1);
  const Client::Ticket read = client->send_read(0);
  const sim::Drive::Image whole = keeper->pool().save();
  const Bytes log = keeper->log().peek(0, plan.log_bytes);
  restart(*keeper, [&] { keeper->pool().wipe(); });
  world.run_for(kPatience);
  EXPECT_TRUE(keeper->log().peek(0, plan.log_bytes) == log);
  restart(*keeper, [&] { keeper->pool().restore(whole); });
  EXPECT_TRUE(client->succeeds(read));
}

TEST_P(PowerCutWithAnOldPool, WhatItLacksOutlastsAStartOfTheOtherOnAnOldCopy) {
  const sim::Drive::Image whole = keeper->pool().save();
  restart(*keeper, [&] { keeper->pool().restore(old[keeper]); });
  world.run_for(kPatience);
  restart(*keeper, [&] { keeper->pool().restore(whole); });
  world.run_for(kPatience);
  world.run(stage.process, sim::await_health(stage));
  wipe(*keeper);
  EXPECT_EQ(open(1)->read(0), 1);
}

}  // namespace
}  // namespace millpond::host
