#include "unit/keys/key_table_test.h"

#include "node/pool/format.h"

namespace millpond::keys {
namespace {

INSTANTIATE_TEST_SUITE_P(Seeds, KeyTableTest, testing::Range(1, 4));

// Of a pool of 64 MiB.
uint64_t side_offset(uint64_t side) {
  return (poolstore::index_block(256 - 32, 0) + 32 * side) * kBlockBytes;
}

TEST(TableTest, MergingGivesOneResultInAnyOrder) {
  std::vector entries{TableEntry::wrap(1, {1}, {7}, 0), TableEntry::wrap(1, {1}, {8}, 1),
                      TableEntry::wrap(2, {2}, {7}, 0), TableEntry::wrap(2, {2}, {8}, 1),
                      TableEntry::erasure(2)};
  const Table expected({entries[1], entries[4]});
  do {
    Table table;
    for (const TableEntry& entry : entries) table.merge(Table({entry}));
    ASSERT_EQ(table.bytes(), expected.bytes());
    ASSERT_EQ(Table(entries).bytes(), expected.bytes());
  } while (std::ranges::next_permutation(entries).found);
}

TEST_P(KeyTableTest, KeysThatManagersMakeAtOnceAreEveryManagersAndNoRecords) {
  std::vector<Task<Result<pb::TenantNumbers>>> calls;
  calls.reserve(30);
  for (size_t i = 0; i < 30; ++i) calls.push_back(making(i % 3));
  std::set<std::string> secrets{""};
  for (const auto& made : world.run(stage.process, gather(stage.env, std::move(calls)))) {
    const uint32_t tenant = unwrap(made).numbers(0);
    for (const size_t manager : {0, 1, 2}) secrets.insert(secret_of(tenant, manager));
    EXPECT_EQ(secret_of(tenant, 1), secret_of(tenant, 2));
  }
  EXPECT_EQ(secrets.size(), 31);
  const Wrapped wrapped = table_on(0).entries().front().wrapped;
  EXPECT_EQ(drives_with(wrapped), 4);
  for (const auto& [key, history] : cluster.store().save().keys) {
    for (const auto& version : history) {
      EXPECT_FALSE(version.value.value_or("").contains(Bytes::copy(wrapped).text()));
    }
  }
}

TEST_P(KeyTableTest, NoTenantIsMadeBeforeTwoNodesHaveItsKey) {
  make();
  for (const size_t node : {1, 2, 3}) nodes[node]->pool().write_latency = {1s, 1s};
  const uint32_t tenant = make();
  const std::string secret = secret_of(tenant);
  cut_power();
  wipe(*nodes[0]);
  start(cluster.members(), 20s);
  EXPECT_EQ(secret_of(tenant, 2), secret);
  EXPECT_NE(secret, "");
}

TEST_P(KeyTableTest, AnOldCopyLosesNoKeyAndBringsNoneBack) {
  const uint32_t erased = make();
  const Wrapped wrapped = table_on(0).find(erased)->wrapped;
  const sim::Drive::Image old = nodes[0]->pool().save();
  const uint32_t later = make();
  const std::string secret = secret_of(later);
  ASSERT_TRUE(offer(1, Table({TableEntry::erasure(erased)})));
  world.run_for(15s);
  EXPECT_EQ(drives_with(wrapped), 0);
  cut_power();
  nodes[0]->damaged = true;
  nodes[0]->pool().restore(old);
  start({managers[0], nodes[0]});
  start({managers[1], managers[2], nodes[1], nodes[2], nodes[3]});
  EXPECT_EQ(drives_with(wrapped), 0);
  EXPECT_THAT(ask(0, erased)->refusal(), HasSubstr("erased"));
  EXPECT_EQ(secret_of(later), secret);
  EXPECT_EQ(table_on(0).digest(), table_on(1).digest());
}

TEST_P(KeyTableTest, EitherSideOfOneNodeIsEnoughAndAScrubMendsTheOther) {
  const uint32_t tenant = make();
  const std::string secret = secret_of(tenant);
  for (const uint64_t side : {0, 1}) {
    cut_power();
    for (const size_t node : {1, 2, 3}) wipe(*nodes[node]);
    nodes[0]->pool().flip_bit(side_offset(side) + 30);
    start(cluster.members());
    EXPECT_EQ(secret_of(tenant), secret);
    nodes[0]->pool().flip_bit(side_offset(1 - side) + 31);
    ASSERT_TRUE(call(address_of(0), admin::kCheck, {}));
    EXPECT_EQ(nodes[0]->pool().peek(side_offset(0), 64), nodes[0]->pool().peek(side_offset(1), 64));
  }
}

TEST_P(KeyTableTest, ItHoldsThousandsAndThenSaysThatItIsFull) {
  std::vector<TableEntry> many;
  for (uint32_t i = 1; i < 2339; ++i) many.push_back(TableEntry::wrap(i, {1}, master, 0));
  ASSERT_EQ(offer(0, Table(many))->refusal(), "");
  world.run_for(11s);
  const uint32_t last = make();
  const std::string secret = secret_of(last);
  EXPECT_EQ(world.run(stage.process, making(0)).error().code(), Code::kNoSpace);
  ASSERT_TRUE(rotate(0, kOtherMaster));
  restart_with_only(kOtherMaster);
  EXPECT_EQ(secret_of(last, 1), secret);
}

TEST_P(KeyTableTest, ARotationKeepsEveryKeyAndLeavesNoneUnderTheOldMasterKey) {
  const uint32_t tenant = make();
  const std::string secret = secret_of(tenant);
  const Wrapped wrapped = table_on(0).find(tenant)->wrapped;
  EXPECT_THAT(unwrap(rotate(1, kOtherMaster)).retired(),
              testing::ElementsAre(fingerprint_of(master)));
  EXPECT_EQ(drives_with(wrapped), 0);
  EXPECT_EQ(secret_of(tenant, 2), secret);
  world.run_for(3s);
  EXPECT_EQ(status().health(), "degraded");
  restart_with_only(master);
  EXPECT_EQ(secret_of(tenant), "");
  restart_with_only(kOtherMaster);
  EXPECT_EQ(secret_of(tenant), secret);
  EXPECT_TRUE(gives_the_key(0));
  EXPECT_EQ(status().health(), "ok");
}

TEST_P(KeyTableTest, MetadataFromBeforeARotationTakesThePresentMasterKey) {
  const uint32_t tenant = make();
  const std::string secret = secret_of(tenant);
  ASSERT_TRUE(rotate(0, kOtherMaster));
  cut_power();
  forget_keystore();
  restart_with_only(kOtherMaster);
  EXPECT_TRUE(gives_the_key(0));
  EXPECT_EQ(secret_of(tenant), secret);
  EXPECT_EQ(record().keystore().master(), fingerprint_of(kOtherMaster));
}

TEST_P(KeyTableTest, ARotationIsRefusedWhileANodeIsAway) {
  nodes[3]->process.kill();
  EXPECT_THAT(rotate(0, kOtherMaster).error().what(), HasSubstr(nodes[3]->name()));
  EXPECT_EQ(record().keystore().master(), fingerprint_of(master));
  EXPECT_NE(secret_of(make()), "");
}

TEST_P(KeyTableTest, OfTwoRotationsAtOnceOneIsRefused) {
  const uint32_t tenant = make();
  const std::string secret = secret_of(tenant);
  cluster.store().latency = {20ms, 20ms};
  std::vector<Task<Result<pb::MasterKeyCheck>>> both;
  both.push_back(rotating(0, {20}, 0));
  both.push_back(rotating(1, {21}, 1));
  const auto results = world.run(stage.process, gather(stage.env, std::move(both)));
  ASSERT_NE(results[0].has_value(), results[1].has_value());
  EXPECT_EQ(record().keystore().generation(), 1);
  restart_with_only(results[0] ? Secret{20} : Secret{21});
  EXPECT_EQ(secret_of(tenant), secret);
}

TEST_P(KeyTableTest, AManagerThatSleptThroughARotationMakesNoKeyUnderTheOldMasterKey) {
  make();
  nodes[3]->process.pause();  // the manager waits for it before it draws the key
  const Promise<Result<pb::TenantNumbers>> made;
  TaskGroup tasks(stage.env);
  tasks.spawn(relay(making(2), made));
  world.run_for(20ms);
  managers[2]->process.pause();
  nodes[3]->process.resume();
  ASSERT_TRUE(rotate(0, kOtherMaster));
  managers[0]->process.kill();
  managers[2]->process.resume();
  const auto answer = world.run(stage.process, made.get());
  restart_with_only(kOtherMaster);
  EXPECT_TRUE(!answer || !secret_of(answer->numbers(0)).empty());
}

class KeyTableUnderFaultsTest : public KeyTableTest {
 protected:
  // The fault falls in the middle of the calls.
  template <class Reply>
  std::vector<Reply> disturb(std::vector<Task<Reply>> calls) {
    const Promise<std::vector<Reply>> done;
    TaskGroup tasks(stage.env);
    tasks.spawn(relay(gather(stage.env, std::move(calls)), done));
    world.run_for(stage.random.between(0us, 12'000us));
    std::vector struck{cluster.members()[stage.env.random() % cluster.members().size()]};
    if (stage.env.random() % 3 == 0) struck = cluster.members();
    for (Member* member : struck) member->process.cut_power();
    if (struck.back()->role == Role::kNode) wipe(*struck.back());
    start(struck, 12s);
    return world.run(stage.process, done.get());
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, KeyTableUnderFaultsTest, testing::Range(1, 13));

TEST_P(KeyTableUnderFaultsTest, NoKeyThatWasGivenIsLostOrChanged) {
  std::map<uint32_t, std::string> secrets{{0, secret_of(0)}};
  for (uint8_t round = 1; round <= 3; ++round) {
    std::vector<Task<Result<pb::TenantNumbers>>> makings;
    for (const size_t manager : {0, 1, 2}) makings.push_back(making(manager));
    for (const auto& made : disturb(std::move(makings))) {
      if (made) secrets[made->numbers(0)] = secret_of(made->numbers(0));
    }
    std::vector<Task<Result<pb::MasterKeyCheck>>> rotation;
    rotation.push_back(rotating(round % 3, {round, 1}, 0));
    disturb(std::move(rotation));
    ASSERT_EQ(unwrap(rotate(round % 3, {round, 1})).retired_size(), round);
    restart_with_only({round, 1});
    for (const auto& [tenant, secret] : secrets) {
      ASSERT_NE(secret, "");
      ASSERT_EQ(secret_of(tenant, round % 2), secret);
    }
  }
}

}  // namespace
}  // namespace millpond::keys
