// What managers do for the HTTP API.
#include <gmock/gmock.h>

#include "protocol/admin/tokens.h"
#include "unit/manager/site.h"

namespace millpond::manager {
namespace {

class ApiCalls : public Site {
 protected:
  void SetUp() override { start(1, 3, 1); }
};

TEST_F(ApiCalls, AreNotUrgentWhereCommandsAre) {
  create("d");
  std::vector<bool> urgent;
  store.on_commit = [&](const pb::CommitRequest& commit) {
    for (const pb::Entry& put : commit.puts()) {
      if (put.key().starts_with(meta::all_snapshots().text)) urgent.push_back(commit.urgent());
    }
  };
  snapshot("d@command");
  auto request = about<pb::SnapshotRequest>("d@call");
  request.mutable_intent()->set_can_wait(true);
  ask(admin::kCreateSnapshot, request);
  store.on_commit = nullptr;
  EXPECT_THAT(urgent, testing::ElementsAre(true, false));
}

TEST_F(ApiCalls, HaveTheirTokenLookedUpAheadOfOrdinaryCommits) {
  sim::Process& survivor = world.process("survivor");
  store.time_for_a_commit = 3s;
  const Promise<pb::CommitReply> ordinary;
  survivor.spawn(relay(store.commit({}), ordinary));
  world.run_for(3ms);
  store.time_for_a_commit = 1ms;
  pb::TokenQuery query;
  query.set_name("platform");
  ask(admin::kListTokens, query);
  EXPECT_FALSE(ordinary.is_ready());
}

TEST_F(ApiCalls, FindTheirTokenInMemoryDuringAnElection) {
  pb::TokenRequest request;
  request.mutable_token()->set_name("platform");
  request.mutable_token()->set_role(pb::Token::USER);
  const std::string text = admin::issue_token(*request.mutable_token());
  ask(admin::kCreateToken, request);
  world.run_for(3s);
  store.leaderless_until = world.now() + 1min;
  world.run_for(1500ms);
  pb::TokenQuery query = admin::query_for_token(text).value();
  query.set_from_memory(true);
  const pb::TokenList found = ask(admin::kListTokens, query);
  EXPECT_LT(world.now(), store.leaderless_until);
  ASSERT_EQ(found.tokens_size(), 1);
  EXPECT_TRUE(admin::is_text_of(found.tokens(0), text));
}

TEST_F(ApiCalls, StoreALongAnswerInFewCommits) {
  std::string noise(1200 * kKiB, 0);
  std::ranges::generate(noise,
                        [this] { return static_cast<char>(world.random().between(0, 255)); });
  for (const auto& [body, expected] : {std::pair(std::string(2 * kMiB, 'a'), 1), {noise, 3}}) {
    pb::KeyedCallRequest request;
    request.set_key(std::to_string(expected));
    request.mutable_call()->set_intent(1);
    ask(admin::kBeginKeyedCall, request);
    pb::KeyedCallRequest ending = request;
    ending.mutable_call()->set_status(200);
    ending.mutable_call()->set_body(body);
    int commits = 0;
    store.on_commit = [&](const pb::CommitRequest& commit) {
      commits += !commit.puts().empty() && commit.puts(0).key().starts_with("receipt/key/");
    };
    ask(admin::kEndKeyedCall, ending);
    store.on_commit = nullptr;
    EXPECT_EQ(commits, expected);
    EXPECT_TRUE(ask(admin::kBeginKeyedCall, request).call().body() == body);
  }
}

TEST_F(ApiCalls, KeepTheirFirstAnswerUnlessARefusalIsOvertakenByASuccess) {
  pb::KeyedCallRequest request;
  request.set_key("k");
  request.mutable_call()->set_intent(1);
  const Revision first = ask(admin::kBeginKeyedCall, request).revision();
  request.mutable_call()->set_intent(2);
  const pb::KeyedCallReply again = ask(admin::kBeginKeyedCall, request);
  EXPECT_EQ(again.revision(), first);
  EXPECT_EQ(again.call().intent(), 1);

  *request.mutable_call() = again.call();
  std::vector<uint32_t> kept;
  for (const uint32_t status : {409, 404, 201, 409}) {
    request.mutable_call()->set_status(status);
    kept.push_back(ask(admin::kEndKeyedCall, request).call().status());
  }
  EXPECT_THAT(kept, testing::ElementsAre(409, 409, 201, 201));
}

}  // namespace
}  // namespace millpond::manager
