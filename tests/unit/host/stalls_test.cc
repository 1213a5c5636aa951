// Work that has waited for etcd is not followed by a rest in proportion.
#include <gmock/gmock.h>

#include "manager/images/clone_count.h"
#include "protocol/meta/loss_finding.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class Stalls : public Site {
 protected:
  Stalls() { world.run_for(10s); }

  bool is_doubted() {
    meta::Reader reader(store);
    return world.run(stage.process, reader.get(meta::cluster_key()))->record.loss_finding() != 0;
  }
  void doubt() { world.run(stage.process, meta::suspect_loss(store)); }

  const meta::Client store{stage.env, cluster.store()};
};
INSTANTIATE_TEST_SUITE_P(Seeds, Stalls, kSeeds);

TEST_P(Stalls, DoNotHoldUpTheNextCountOfClones) {
  manager::CloneCount count(store);
  const auto usual = std::exchange(cluster.store().latency, {500ms, 500ms});
  world.run(stage.process, count.count_unless_since(stage.env.now()));
  cluster.store().latency = usual;
  const Duration began = world.now();
  world.run(stage.process, count.count_unless_since(stage.env.now()), 5min);
  EXPECT_LT(world.now() - began, 2s);
}

TEST_P(Stalls, DoNotProlongADoubtAboutLostData) {
  // One of these meets the reading of the maps.
  for (Duration delay{}; delay < 600ms; delay += 50ms) {
    doubt();
    world.run_for(delay);
    const auto usual = std::exchange(cluster.store().latency, {200ms, 200ms});
    world.run_for(3s);
    cluster.store().latency = usual;
    ASSERT_TRUE(eventually([&] { return !is_doubted(); }, 4s)) << delay / 1ms;
  }
}

TEST_P(Stalls, ADoubtDoesNotWaitForTheRestAfterTheLast) {
  for (int i = 0; i < 2; ++i) {
    doubt();
    command(admin::kStatus, {});  // The manager reads the record for it.
    ASSERT_TRUE(eventually([&] { return !is_doubted(); }, 2s)) << i;
  }
}

TEST_P(Stalls, ACleanCheckEndsADoubt) {
  doubt();
  ASSERT_THAT(command(admin::kCheck, {}).faults(), testing::IsEmpty());
  EXPECT_FALSE(is_doubted());
}

}  // namespace
}  // namespace millpond::host
