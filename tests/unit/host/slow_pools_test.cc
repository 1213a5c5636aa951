// Pools that are slow, but do write, beside logs that are quick. An opening waits for the nodes'
// copy of the metadata, which is in the pools.
#include "protocol/meta/keys.h"
#include "unit/host/site.h"
#include "unit/known_bug.h"

namespace millpond::host {
namespace {

class SlowPools : public Site {
 protected:
  explicit SlowPools(int seed = GetParam()) : Site(Seed{seed}) { create("other"); }

  // The disk is left with no owner.
  void get_a_name() {
    open(1, "other")->say_goodbye();
    pb::DetachRequest request;
    request.add_names("other");
    admin::require_success(command(admin::kDetach, request));
  }

  // Each try hangs up after kPatience.
  bool opens_within(int writes, Duration each_write) {
    delay_destage(each_write);
    const Duration end = world.now() + writes * each_write;
    while (world.now() < end && try_open(1, "other") == nullptr) world.run_for(1s);
    return world.now() < end;
  }

  // It waits, as QEMU does.
  Task<> open_once() {
    const std::string socket = sim::Cluster::socket_of(sim::Cluster::host_name(1));
    co_await sim::NbdClient::open(co_await wires.connect(stage.process, socket, sim::kOldProgram),
                                  given(1, "other"), /*structured=*/true);
  }
  bool opens_at_one_try_within(int writes, Duration each_write) {
    delay_destage(each_write);
    const Duration limit = writes * each_write;
    return world.run(stage.process, attempt(with_timeout(stage.env, limit, open_once())), 2 * limit)
        .has_value();
  }

  Task<> keep_changing_a_record() {
    pb::CommitRequest request;
    pb::Entry& put = *request.add_puts();
    put.set_key((meta::tickets() / 1).text);
    put.set_value(meta::encode_value(0, pb::Ticket()));
    for (;; co_await world.sleep(200ms)) cluster.store().commit_now(request);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, SlowPools, kSeeds);

TEST_P(SlowPools, DelayAnOpeningByAFewOfTheirWrites) { EXPECT_TRUE(opens_within(4, 700ms)); }

TEST_P(SlowPools, DelayItNoMoreWhenAWriteTakesFiveSeconds) {
  EXPECT_TRUE(opens_within(4, 5s));
  delay_destage(1ms);
  world.run_for(1min);
  open(1, "other")->write(0, 1);
}

TEST_P(SlowPools, DelayItNoMoreWhileOtherRecordsKeepChanging) {
  get_a_name();
  TaskGroup changes(stage.env);
  changes.spawn(keep_changing_a_record());
  EXPECT_TRUE(opens_at_one_try_within(4, 10s));
}

class PoolsOfTenSeconds : public SlowPools {
 public:
  explicit PoolsOfTenSeconds(int seed) : SlowPools(seed) {}

  bool opens_in_time() {
    const bool has_opened = opens_within(4, 10s);
    delay_destage(1ms);
    world.run_for(1min);
    open(1, "other")->write(0, 1);
    return has_opened;
  }

 private:
  void TestBody() override {}
};

// Whether a commit just misses a write of the copy is a matter of timing.
TEST(SlowPoolsOnEverySeed, DelayItNoMoreWhenAWriteOutlastsTheManagersPatience) {
  for (int seed = 1; seed <= 64; ++seed)
    EXPECT_TRUE(PoolsOfTenSeconds(seed).opens_in_time()) << seed;
}

// Its leaving takes commits too, and so does the next opening.
TEST_P(SlowPools, ShouldSoonLetInAClientThatHangsUpAndTriesAgain) {
  const bool has_opened = opens_within(4, 30s);
  delay_destage(1ms);
  world.run_for(1min);
  open(1, "other")->write(0, 1);
  expect_to_fail("an opening waits for a few writes of the pools", has_opened);
}

}  // namespace
}  // namespace millpond::host
