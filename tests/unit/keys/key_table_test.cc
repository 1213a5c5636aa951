#include "unit/keys/key_table_test.h"
#include "protocol/admin/tenants.h"
#include "protocol/meta/tenants.h"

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
    trust_metadata(0);
    EXPECT_EQ(secret_of(tenant), secret);
    nodes[0]->pool().flip_bit(side_offset(1 - side) + 31);
    ASSERT_TRUE(call(address_of(0), admin::kCheck, {}));
    EXPECT_EQ(nodes[0]->pool().peek(side_offset(0), 64), nodes[0]->pool().peek(side_offset(1), 64));
  }
}

TEST_P(KeyTableTest, ItHoldsThousandsAndThenSaysThatItIsFull) {
  std::vector<TableEntry> many;
  for (uint32_t i = 2; i <= 2340; ++i) many.push_back(TableEntry::wrap(i, {1}, tenant_key, 0));
  ASSERT_EQ(offer(0, Table(many))->refusal(), "");
  world.run_for(11s);
  const uint32_t last = make();
  const std::string secret = secret_of(last);
  EXPECT_EQ(world.run(stage.process, making(0)).error().code(), Code::kNoSpace);
  restart_with_only(master);
  EXPECT_EQ(secret_of(last, 1), secret);
}

TEST_P(KeyTableTest, OnlyTheNewMasterKeyOpensATenantMadeAfterAReplacement) {
  give_second_key();
  world.run_for(10s);
  const uint32_t tenant = make();
  const std::string secret = secret_of(tenant);
  for (const Secret& former : {master, tenant_key}) {
    EXPECT_FALSE(unwrap_key(former, tenant, table_on(0).find(tenant)->wrapped));
  }
  restart_with_only(sim::second_master_key());
  EXPECT_NE(secret, "");
  EXPECT_EQ(secret_of(tenant, 1), secret);
}

TEST_P(KeyTableTest, TheMasterKeyIsNotReplacedUntilEveryTenantIsErased) {
  pb::TenantRequest request;
  request.set_name("acme");
  world.run(stage.process, stage.admin.call(admin::kCreateTenant, request));
  const uint32_t tenant = stage.cluster.store().records(meta::tenants()).front().number();
  pb::MasterKeyCheck question;
  question.set_master(fingerprint_of(master));
  question.set_asks_for_tenants(true);
  EXPECT_TRUE(unwrap(call(address_of(2), kCheckMasterKey, question)).has_tenants());
  give_second_key();
  world.run_for(20s);
  EXPECT_EQ(record().keystore().master(), fingerprint_of(master));
  EXPECT_THAT(status().DebugString(), HasSubstr("the new master key cannot be used"));
  ASSERT_TRUE(offer(1, Table({TableEntry::erasure(tenant)})));
  world.run_for(20s);
  EXPECT_EQ(record().keystore().master(), fingerprint_of(sim::second_master_key()));
}

TEST_P(KeyTableTest, NoTenantIsMadeWhileTheMasterKeyIsBeingReplaced) {
  sim::give_second_master_key(*managers[1]);
  world.run_for(5s);
  for (const size_t manager : {0, 1}) {
    const auto made = world.run(stage.process, making(manager));
    ASSERT_FALSE(made);
    EXPECT_THAT(made.error().what(), HasSubstr("is being replaced"));
  }
  EXPECT_TRUE(table_on(0).empty());
}

TEST_P(KeyTableTest, ATenantThatRacesAReplacementIsRefusedOrPreventsIt) {
  nodes[3]->process.pause();  // which draws out the making
  give_second_key();
  world.run_for(stage.random.between(0ms, 1500ms));
  const auto made = world.run(stage.process, making(2));
  nodes[3]->process.resume();
  world.run_for(30s);
  const bool is_first = made && table_on(0).find(made->numbers(0))->generation == 0;
  EXPECT_NE(is_first, record().keystore().tenant() != 0);
}

// Only nodes that are away during the whole replacement have its key.
TEST_P(KeyTableTest, TheNewMasterKeyOpensATenantThatAReplacementMissed) {
  give_second_key();
  world.run_for(10s);
  ASSERT_TRUE(offer(0, Table({TableEntry::wrap(7, {7}, tenant_key, 0)})));
  restart_with_only(sim::second_master_key());
  EXPECT_EQ(secret_of(7), derive_key(Secret{7}, stored({.owner = 5})).secret());
  EXPECT_THAT(status().DebugString(), HasSubstr("former master key opens the data of 1 tenant"));
}

TEST_P(KeyTableTest, NoCallErasesEitherKeyOfDefault) {
  pb::TenantNumbers both;
  both.add_numbers(packing::kDefaultTenant);
  both.add_numbers(packing::kSecondTenant);
  ASSERT_TRUE(call(address_of(0), kForgetTenants, both));
  world.run_for(15s);
  EXPECT_TRUE(table_on(0).empty());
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
  const bool replaces = GetParam() % 2 == 0;
  if (replaces) give_second_key();
  world.run_for(10s);
  const Secret own = replaces ? sim::second_master_key() : master;
  std::map<uint32_t, std::string> secrets{{0, secret_of(0)}};
  for (uint8_t round = 1; round <= 3; ++round) {
    std::vector<Task<Result<pb::TenantNumbers>>> makings;
    for (const size_t manager : {0, 1, 2}) makings.push_back(making(manager));
    for (const auto& made : disturb(std::move(makings))) {
      if (made) secrets[made->numbers(0)] = secret_of(made->numbers(0));
    }
    restart_with_only(own);
    for (const auto& [tenant, secret] : secrets) {
      ASSERT_NE(secret, "");
      ASSERT_EQ(secret_of(tenant, round % 2), secret);
    }
  }
}

}  // namespace
}  // namespace millpond::keys
