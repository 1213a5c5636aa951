#include "protocol/keys/ring.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "protocol/keys/names.h"
#include "protocol/keys/secret.h"
#include "sim/world/memory_store.h"

namespace millpond::keys {
namespace {

class RingTest : public testing::Test {
 protected:
  using Outcomes = std::vector<Result<packing::Keys>>;

  Outcomes get_side_by_side(const std::vector<packing::KeyName>& names) {
    std::vector<Task<Result<packing::Keys>>> asks;
    asks.reserve(names.size());
    for (const packing::KeyName name : names) asks.push_back(attempt(ring.get({name, name})));
    return world.run(process, gather(process.env(), std::move(asks)));
  }

  sim::World world;
  sim::Process& process = world.process("p");
  sim::MemoryStore store{world};
  Ring ring{{process.env(), store}};
};

TEST_F(RingTest, HundredsOfAsksShareOneCall) {
  std::vector<packing::KeyName> names;
  for (uint64_t owner = 1; owner <= 500; ++owner) names.push_back({.owner = owner});
  const Outcomes outcomes = get_side_by_side(names);
  EXPECT_EQ(store.key_calls, 1);
  std::set<Secret> secrets;
  for (size_t i = 0; i < names.size(); ++i) secrets.insert(outcomes[i]->find(names[i])->secret);
  EXPECT_EQ(secrets.size(), names.size());
}

TEST_F(RingTest, AnErasedTenantsKeysGoFromEveryRingThatSharesThemAndTheSecondKeyNever) {
  Ring other{{process.env(), store}};
  other.share_keys(ring);
  other.forget(7);
  other.forget(packing::kSecondTenant);
  EXPECT_FALSE(ring.want({.owner = 1, .tenant = 7}));
  const Outcomes outcomes =
      get_side_by_side({{.owner = 1, .tenant = 7}, {.owner = 1, .tenant = packing::kSecondTenant}});
  ASSERT_FALSE(outcomes[0]);
  EXPECT_THAT(outcomes[0].error().what(), testing::HasSubstr("erased"));
  EXPECT_TRUE(outcomes[1]);
}

TEST_F(RingTest, KeysOutlastTheManagers) {
  ASSERT_TRUE(get_side_by_side({{.owner = 1}})[0]);
  store.available = false;
  const Outcomes outcomes = get_side_by_side({{.owner = 1}, {.owner = 2}});
  EXPECT_TRUE(outcomes[0]);
  EXPECT_EQ(outcomes[1].error().code(), Code::kUnavailable);
  EXPECT_EQ(ring.find({.owner = 2}), nullptr);
  store.available = true;
  EXPECT_TRUE(get_side_by_side({{.owner = 2}})[0]);
}

TEST_F(RingTest, AMissingKeyIsNamedAndHoldsUpNoOther) {
  const packing::KeyName missing{.owner = 1, .tenant = 7};
  const Outcomes outcomes = get_side_by_side({missing, {.owner = 1}});
  EXPECT_EQ(outcomes[0].error().code(), Code::kNoKey);
  EXPECT_THAT(outcomes[0].error().what(), testing::HasSubstr(describe(missing)));
  EXPECT_TRUE(outcomes[1]);
}

// It judges a call as it is sent.
struct StoreWithRights final : meta::Store {
  explicit StoreWithRights(meta::Store& inner) : store(inner) {}
  Task<pb::ReadReply> read(pb::ReadRequest request) override { return store.read(request); }
  Task<pb::CommitReply> commit(pb::CommitRequest request) override { return store.commit(request); }
  Task<pb::DerivedKeys> derive_keys(pb::KeyNames names) override {
    const bool is_refused = !has_right;
    pb::DerivedKeys reply = co_await store.derive_keys(std::move(names));
    if (is_refused) reply.mutable_keys(0)->clear_secret();
    co_return reply;
  }

  meta::Store& store;
  bool has_right = false;
};

// A host fetches ahead for an image that it was not given, and is then given one of its clones.
TEST_F(RingTest, ARefusalFromBeforeAnAskDoesNotAnswerIt) {
  StoreWithRights manager(store);
  store.latency = {10ms, 10ms};
  Ring hosts{{process.env(), manager}};
  const auto want = [](Ring& any) -> Task<bool> { co_return any.want({.owner = 1}); };
  ASSERT_FALSE(world.run(process, want(hosts)));
  world.run_for(1ms);
  ASSERT_EQ(store.key_calls, 1);
  manager.has_right = true;
  world.run(process, hosts.get({{.owner = 1}}));
  EXPECT_NE(hosts.find({.owner = 1}), nullptr);
}

TEST_F(RingTest, AnErasedTenantsKeyIsWrittenOverAndNotFetchedAgain) {
  const packing::KeyName name{.owner = 1, .tenant = 8};
  const Secret secret = unwrap(get_side_by_side({name})[0]).find(name)->secret;
  ring.forget(8);
  EXPECT_EQ(get_side_by_side({name})[0].error().code(), Code::kNoKey);
  EXPECT_NE(ring.find(name)->secret, secret);
}

// Stored data depends on it.
TEST(SecretTest, ADerivedKeyNeverChanges) {
  EXPECT_EQ(absl::BytesToHexString(derive_key(Secret{1, 2, 3}, stored({.owner = 5})).secret()),
            "59a786bff6ba2a597770c19539dbbad0e889f27c994ffa77f8f9db66035cf7c4");
}

}  // namespace
}  // namespace millpond::keys
