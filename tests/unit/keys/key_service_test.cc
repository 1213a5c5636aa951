#include "unit/keys/key_service_test.h"

#include "node/pool/superblock.h"
#include "protocol/cluster/level.h"
#include "sim/cluster/key_replacement.h"

namespace millpond::keys {
namespace {

INSTANTIATE_TEST_SUITE_P(Seeds, KeyServiceTest, testing::Range(1, 4));

TEST_P(KeyServiceTest, EveryNodeGetsTheKeystoreAndNoDriveOrRecordGetsAKey) {
  world.run_for(5s);
  EXPECT_EQ(holders(), 4);
  for (size_t manager = 0; manager < 3; ++manager) EXPECT_TRUE(gives_the_key(manager));

  std::string kept;
  for (const auto& [key, history] : cluster.store().save().keys) {
    for (const auto& version : history) kept += version.value.value_or("");
  }
  EXPECT_FALSE(kept.contains(keystore.substr(keystore.size() - 16)));
  for (const Member* node : nodes) {
    for (const sim::Drive* file : node->files()) {
      for (const auto& [index, block] : file->save().blocks) kept += block.text();
    }
  }
  for (const Secret& secret : {master, tenant_key}) {
    EXPECT_FALSE(kept.contains(Bytes::copy(secret).text()));
  }
}

TEST_P(KeyServiceTest, NoKeyIsGivenBeforeTwoNodesHaveIt) {
  give_managers(std::nullopt);
  world.run_for(5s);
  for (const size_t node : {1, 2, 3}) nodes[node]->pool().write_latency = {2500ms, 2500ms};
  give_managers(master);
  while (!gives_the_key(0)) {
    ASSERT_LT(world.now(), 1min);
    world.run_for(10ms);
  }
  cut_power();
  EXPECT_GE(holders(), 2);
}

TEST_P(KeyServiceTest, OneManagerGivesKeysAtOnceWithNoNodeAndKeepsTheLevel) {
  world.run_for(5s);
  cut_power();
  start({managers[1]}, 100ms);
  trust_metadata(1);
  pb::ReadRequest read;
  read.add_ranges()->set_begin(meta::cluster_key().text);
  while (!call(address_of(1), cluster::kRead, read)) world.run_for(10ms);
  const Duration asked = world.now();
  EXPECT_TRUE(gives_the_key(1));
  EXPECT_LT(world.now() - asked, 100ms);

  world.run_for(4s);
  pb::Pulse pulse;
  pulse.set_want_view(true);
  EXPECT_GE(call(address_of(1), cluster::kPulse, pulse)->view().level(), cluster::kOwnLevel);
}

TEST_P(KeyServiceTest, ANewClusterEncryptsThoughAManagerHasNeverRun) {
  managers[2]->process.kill();
  world.run_for(5s);
  pb::Pulse pulse;
  pulse.set_want_view(true);
  for (const size_t manager : {0, 1}) {
    EXPECT_GE(call(address_of(manager), cluster::kPulse, pulse)->view().level(),
              cluster::kOwnLevel);
  }
  EXPECT_EQ(holders(), 4);
}

TEST_P(KeyServiceTest, NodesThatAreWipedOrAddedGetIt) {
  world.run_for(5s);
  cut_power();
  for (Member* node : nodes) {
    node->damaged = true;
    for (sim::Drive* file : node->files()) file->wipe();
  }
  start(cluster.members());
  trust_metadata(0);
  for (const Member* node : nodes) {
    pb::MemberRequest request;
    request.set_name(node->name());
    ASSERT_TRUE(call(address_of(0), admin::kReplaceLog, request));
  }
  const Member& added = cluster.add(Role::kNode);
  world.run_for(5s);
  EXPECT_EQ(holders(), 4);
  EXPECT_TRUE(holds(added, keystore));
}

TEST_P(KeyServiceTest, OneWipedNodeGetsItUnaided) {
  world.run_for(5s);
  nodes[0]->process.kill();
  nodes[0]->damaged = true;
  for (sim::Drive* file : nodes[0]->files()) file->wipe();
  start({nodes[0]});
  world.run_for(5s);
  EXPECT_TRUE(holds(*nodes[0], keystore));
}

TEST_P(KeyServiceTest, ANodeMendsItsCopyFromItsOtherSuperblock) {
  world.run_for(5s);
  cut_power();
  give_managers(std::nullopt);
  nodes[0]->pool().flip_bit(3 * kBlockBytes + poolstore::kKeystoreOffset + 30);
  nodes[1]->pool().flip_bit(30);
  start(cluster.members());
  ASSERT_TRUE(call(address_of(0), admin::kCheck, {}));
  EXPECT_TRUE(holds(*nodes[0], keystore, 3));
  EXPECT_EQ(holders(), 4);
}

TEST_P(KeyServiceTest, AMissingOrWrongMasterKeyIsNamedAndTheRightOneNeedsNoRestart) {
  world.run_for(5s);
  for (const std::optional<Secret> wrong : {std::optional<Secret>(), std::optional(kOtherMaster)}) {
    for (Member* manager : managers) manager->process.kill();
    give_managers(wrong);
    start(managers);
    EXPECT_THAT(ask(0)->refusal(), HasSubstr(wrong ? "fingerprint" : "no master key"));
    EXPECT_EQ(status().health(), "unavailable");
    EXPECT_THAT(status().problems(0).action(), HasSubstr("millpond key restore"));
    give_managers(master);
    world.run_for(3s);
    EXPECT_TRUE(gives_the_key(0));
    EXPECT_EQ(status().health(), "ok");
  }
}

TEST_P(KeyServiceTest, ManagersWithoutTheMasterKeyAskOneThatHasIt) {
  world.run_for(5s);
  cut_power();
  managers[0]->master_key = kOtherMaster;
  managers[1]->master_key.reset();
  start(cluster.members());
  EXPECT_TRUE(gives_the_key(0));
  EXPECT_TRUE(gives_the_key(1));
  EXPECT_EQ(status(2).health(), "degraded");
}

TEST_P(KeyServiceTest, AMasterKeyThatGoesIsReportedWhileItsManagerStillServes) {
  world.run_for(5s);
  give_managers(std::nullopt);
  world.run_for(3s);
  EXPECT_TRUE(gives_the_key(0));
  EXPECT_EQ(status().health(), "degraded");
}

TEST_P(KeyServiceTest, MetadataOlderThanTheKeystoreDoesNotLetAWrongMasterKeyIn) {
  world.run_for(5s);
  cut_power();
  forget_keystore();
  give_managers(kOtherMaster);
  nodes[0]->damaged = true;
  for (sim::Drive* file : nodes[0]->files()) file->wipe();
  start({managers[0], managers[1], managers[2], nodes[0]});
  EXPECT_FALSE(ask(0));
  start({nodes[1], nodes[2], nodes[3]});
  EXPECT_THAT(ask(0)->refusal(), HasSubstr("fingerprint"));
  EXPECT_EQ(holders(), 4);
  give_managers(master);
  world.run_for(3s);
  EXPECT_TRUE(gives_the_key(0));
}

TEST_P(KeyServiceTest, MetadataOlderThanTheKeystoreGetsItBackWhileAManagerIsAway) {
  world.run_for(5s);
  cut_power();
  forget_keystore();
  start({managers[0], nodes[0], nodes[1]}, 0s);
  trust_metadata(0);
  world.run_for(5s);
  EXPECT_EQ(record().keystore().digest(), record_of(keystore).digest());
}

TEST_P(KeyServiceTest, ManagersThatBeginWithDifferentMasterKeysGiveTheSameKeys) {
  managers[1]->master_key = kOtherMaster;
  managers[2]->master_key = Secret{8};
  world.run_for(5s);
  ASSERT_EQ(ask(0)->secret().size(), sizeof(Secret));
  for (const size_t other : {1, 2}) EXPECT_EQ(ask(other)->secret(), ask(0)->secret());
}

TEST_P(KeyServiceTest, NoOtherKeyReplacesAManagersBeforeThereIsAKeystore) {
  for (Member* node : nodes) node->process.kill();
  world.run_for(5s);
  ASSERT_EQ(record().keystore().digest(), "");
  pb::MasterKeyCheck request;
  request.set_master(fingerprint_of(master));
  EXPECT_TRUE(call(address_of(0), kCheckMasterKey, request));
  request.set_master(fingerprint_of(kOtherMaster));
  EXPECT_FALSE(call(address_of(0), kCheckMasterKey, request));
}

TEST_P(KeyServiceTest, ANodeNeverReplacesItsKeystore) {
  world.run_for(5s);
  pb::KeystoreCopy other;
  other.set_keystore(first_keystore(kOtherMaster));
  EXPECT_EQ(call(nodes[0]->drives[0].pool_address, kOfferKeystore, other)->keystore(), keystore);
  other.set_keystore(std::string(kBlockBytes, 'x'));
  EXPECT_EQ(call(nodes[0]->drives[0].pool_address, kOfferKeystore, other).error().code(),
            Code::kInvalid);
  EXPECT_EQ(holders(), 4);
}

TEST_P(KeyServiceTest, OneNodeAndTheMasterKeyGiveTheKeysOfOtherTenants) {
  give_managers(std::nullopt);
  world.run_for(5s);
  pb::KeystoreCopy wider;
  wider.set_keystore(wrap_keys(master, {{0, tenant_key}, {7, Secret{7}}}));
  ASSERT_TRUE(call(nodes[2]->drives[0].pool_address, kOfferKeystore, wider));
  cut_power();
  give_managers(master);
  start({managers[0], managers[1], managers[2], nodes[0], nodes[1]}, 1500ms);
  start({nodes[2]});
  EXPECT_EQ(ask(0, 7)->secret(), derive_key(Secret{7}, stored({.owner = 5})).secret());
  EXPECT_THAT(ask(0, 8)->refusal(), HasSubstr("no key for that tenant"));
}

TEST_P(KeyServiceTest, NoSecondKeyIsGivenBeforeEveryManagerHasItsMasterKey) {
  world.run_for(5s);
  for (const size_t manager : {0, 1}) sim::give_second_master_key(*managers[manager]);
  world.run_for(10s);
  EXPECT_THAT(status().problems(0).why(), HasSubstr("waits for manager " + address_of(2)));
  managers[2]->process.kill();
  sim::give_second_master_key(*managers[2]);
  world.run_for(10s);
  EXPECT_EQ(ask(0, packing::kSecondTenant)->secret(), "");
  EXPECT_TRUE(gives_the_key(0));
  start({managers[2]});
  EXPECT_NE(ask(0, packing::kSecondTenant)->secret(), "");
}

TEST_P(KeyServiceTest, TheRecordedMasterKeyAloneGivesEveryKeyAfterAPowerCutInItsReplacement) {
  const std::string second = second_keystore(master, sim::second_master_key());
  const auto has_it = [&](const Member* node) { return holds(*node, second, 3); };
  world.run_for(5s);
  // The nodes take it one after another, and the power fails as each does.
  for (int taken = 0; record().keystore().tenant() == 0;) {
    for (int node = 0; node < 4; ++node)
      nodes[node]->pool().write_latency = {20ms * node + 1ms, 20ms * node + 1ms};
    for (Member* manager : managers) sim::give_second_master_key(*manager);
    while (std::ranges::count_if(nodes, has_it) <= taken && record().keystore().tenant() == 0) {
      ASSERT_LT(world.now(), 5min);
      world.run_for(500us);
    }
    cut_power();
    ++taken;
    world.run_for(3s);
    const bool is_replaced = record().keystore().tenant() != 0;
    EXPECT_TRUE(!is_replaced || std::ranges::count_if(nodes, has_it) >= 2);
    for (Member* manager : managers) manager->former_master_key.reset();
    give_managers(is_replaced ? sim::second_master_key() : master);
    start(cluster.members());
    if (!ask(0)) world.run_for(1s);  // its connection broke with the power
    EXPECT_TRUE(gives_the_key(0));
    EXPECT_EQ(unwrap(ask(0, packing::kSecondTenant)).secret().empty(), !is_replaced);
  }
  EXPECT_TRUE(std::ranges::all_of(nodes, has_it));
  EXPECT_FALSE(unwrap_keys(master, second).contains(packing::kSecondTenant));
}

TEST_P(KeyServiceTest, MetadataOlderThanASecondMasterKeyLetsNoThirdIn) {
  world.run_for(5s);
  const pb::Cluster old = record();
  for (Member* manager : managers) sim::give_second_master_key(*manager);
  world.run_for(10s);
  const std::string key = ask(0, packing::kSecondTenant)->secret();
  cut_power();
  put_record(old);
  give_managers(kOtherMaster);
  nodes[0]->damaged = nodes[1]->damaged = true;
  for (const size_t node : {0, 1}) std::ranges::for_each(nodes[node]->files(), &sim::Drive::wipe);
  start(cluster.members(), 10s);
  if (!ask(0)) world.run_for(1s);  // its connection broke with the power
  trust_metadata(0);
  world.run_for(10s);
  EXPECT_EQ(ask(0, packing::kSecondTenant)->secret(), "");

  give_managers(master);
  world.run_for(3s);
  EXPECT_THAT(status().DebugString(), HasSubstr("the new recovery key to `millpond key restore`"));
  pb::MasterKeyCheck request;
  request.set_master(fingerprint_of(sim::second_master_key()));
  EXPECT_TRUE(call(address_of(0), kCheckMasterKey, request));
  managers[0]->master_key = sim::second_master_key();
  world.run_for(5s);
  EXPECT_EQ(unwrap(ask(0, packing::kSecondTenant)).secret(), key);
}

}  // namespace
}  // namespace millpond::keys
