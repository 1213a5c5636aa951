// Open bugs. The last line of each test states what should hold, and is expected to fail.
#include "protocol/meta/catalog.h"
#include "protocol/meta/keys.h"
#include "unit/host/site.h"
#include "unit/known_bug.h"

namespace millpond::host {
namespace {

class KnownFaultsOfLargeLogs : public Site {
 protected:
  KnownFaultsOfLargeLogs() : Site(8 * kGiB, kGiB) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownFaultsOfLargeLogs, testing::Values(1));

// So small a host runs out of memory for entries before the tail's own bound.
TEST_P(KnownFaultsOfLargeLogs, SmallWritesGoOnWithoutTheMetadataUntilALogFills) {
  constexpr uint64_t kWrites = 600'000;
  manager().kill();
  const Bytes sector = Bytes::copy(std::string(kSectorBytes, 'x'));
  Client::Ticket last = 0;
  uint64_t sent = 0;
  do {
    for (int i = 0; i < 64; ++i, ++sent) last = client->send_bytes(i * kBlockBytes, sector);
  } while (client->succeeds(last) && sent < kWrites);
  const bool is_written = client->has_succeeded(last);
  ASSERT_GT(sent, 10'000);
  ASSERT_LT(sent * (kSectorBytes + 256), plan.log_bytes / 2);
  cluster.start(*cluster.members(sim::Role::kManager)[0]);
  ASSERT_TRUE(client->succeeds(last, 2min));
  expect_to_fail("all is written", is_written);
}

class KnownFaults : public Site {
 protected:
  Task<> once_detached(std::function<void()> fault) {
    while (!record().owner().empty()) co_await stage.env.sleep(50us);
    fault();
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownFaults, testing::Values(1));

// After a trial that succeeds, the import may fail for a cause of its own, with status 1.
TEST_P(KnownFaults, TheTrialOfAnImportLeavesItsTargetAttachedThoughTheHostFails) {
  client->write(0, 1);
  snapshot("d@base");
  client->say_goodbye();
  pb::AdoptRequest trial;
  trial.set_snapshot("d@imported");
  trial.set_base("d@base");
  trial.set_base_identity(
      meta::identity_of(cluster.store().records(meta::snapshots(record().id())).at(0)));
  TaskGroup fault(stage.env);
  fault.spawn(once_detached([&] { host(0).kill(); }));
  const bool has_passed = try_command(admin::kAdopt, trial).has_value();
  ASSERT_TRUE(fault.empty());
  cluster.start(*cluster.members(sim::Role::kHost)[0]);
  world.run_for(30s);
  EXPECT_TRUE(!has_passed || !record().owner().empty());
}

// With no leader, etcd loses commits and says nothing. An election can take 2 s.
TEST_P(KnownFaults, ADiskServesWithin3SecondsThoughEtcdHoldsAnElection) {
  host(0).kill();
  cluster.store().lost_request_rate = 1;
  world.run_for(2s);
  cluster.store().lost_request_rate = 0;
  const auto has_moved = [&] { return record().owner() != host(0).name(); };
  const bool is_in_time = eventually(has_moved, 1s);
  ASSERT_TRUE(eventually(has_moved));
  expect_to_fail("it moves in time", is_in_time);
}

}  // namespace
}  // namespace millpond::host
