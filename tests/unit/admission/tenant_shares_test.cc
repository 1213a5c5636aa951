#include "storage/admission/tenant_shares.h"

#include <gtest/gtest.h>

#include <deque>

#include "sim/world/world.h"
#include "storage/admission/credits.h"

namespace millpond::admission {
namespace {

// Hosts that renew at one log, whose share stays the same.
class SharedLog : public testing::Test {
 protected:
  static constexpr uint64_t kShare = 10 * kBlockBytes;

  SharedLog() {
    for (SessionId session = 0; session < 4; ++session) {
      process.spawn(keep_renewing(hosts.emplace_back(env), session));
    }
  }
  ~SharedLog() override { world.shut_down(); }

  // Each asks for so many shares.
  void add(uint32_t tenant, int disks, double shares, uint32_t weight = 1) {
    for (int i = 0; i < disks; ++i) {
      Account& account = accounts.emplace_back(hosts[i % hosts.size()]);
      account.set_tenant(tenant, weight);
      process.spawn(keep_writing(account, tenant, from_seconds(0.1 / shares)));
    }
  }
  // What each tenant writes, in shares.
  std::map<uint32_t, double> run_for(Duration time) {
    written.clear();
    world.run_for(time);
    for (auto& [tenant, bytes] : written) bytes /= kShare * in_seconds(time);
    return written;
  }
  std::map<uint32_t, double> converged() {
    run_for(5s);
    return run_for(5s);
  }

  bool has_rivals = false;

 private:
  Task<> keep_renewing(Credits& credits, SessionId session) {
    co_await env.sleep(static_cast<int>(session) * 50ms);
    for (pb::RenewReply reply;; co_await env.sleep(200ms)) {
      pb::RenewRequest request;
      request.set_session(session);
      request.add_disks();
      credits.add_loads(request, reply.has_tenants());
      log.update(env.now());
      reply.Clear();
      log.answer(env.now(), request, reply);
      has_rivals = reply.has_tenants();
      credits.set_grant(1, {.share = kShare, .burst = kShare / 2});
      credits.set_boosts(1, request, reply);
    }
  }
  Task<> keep_writing(Account& account, uint32_t tenant, Duration gap) {
    for (Time due = env.now();; co_await env.sleep_until(due += gap)) {
      co_await account.spend(kBlockBytes);
      written[tenant] += kBlockBytes;
    }
  }

  sim::World world;
  sim::Process& process = world.process("hosts");
  Env& env = process.env();
  TenantShares log;
  std::deque<Credits> hosts;
  std::deque<Account> accounts;
  std::map<uint32_t, double> written;
};

TEST_F(SharedLog, OneTenantGetsNoBoost) {
  add(7, 10, 3);
  add(7, 50, 0.2);
  EXPECT_NEAR(converged()[7], 20, 1);
}

TEST_F(SharedLog, AsksForFairQueuesOnlyOnceThereAreTwoTenants) {
  add(7, 4, 3);
  converged();
  EXPECT_FALSE(has_rivals);
  add(0, 1, 3);
  converged();
  EXPECT_TRUE(has_rivals);
}

TEST_F(SharedLog, CountsAHostThatReportsNoTenantAsAnother) {
  add(7, 1, 3);
  converged();
  EXPECT_TRUE(has_rivals);
}

TEST_F(SharedLog, TenantsWriteByTheirWeightsWhateverTheirDisks) {
  add(0, 100, 3);
  add(7, 1, 300);
  add(8, 10, 100, 2);
  auto shares = converged();
  EXPECT_NEAR(shares[0], 100, 5);
  EXPECT_NEAR(shares[7], 100, 5);
  EXPECT_NEAR(shares[8], 200, 10);
}

TEST_F(SharedLog, DisksThatNeverWaitCountForWhatTheyWrite) {
  add(7, 100, 0.5);
  add(8, 1, 100);
  add(8, 40, 0.5);
  auto shares = converged();
  EXPECT_NEAR(shares[7], 50, 2);
  EXPECT_NEAR(shares[8], 50, 5);
}

TEST_F(SharedLog, DisksThatStartTogetherDoNotEachTakeTheBoost) {
  add(0, 100, 3);
  add(7, 1, 300);
  converged();
  add(7, 99, 300);
  EXPECT_LT(run_for(1s)[7], 300);
}

}  // namespace
}  // namespace millpond::admission
