// Removing a snapshot that has clones.
#include <gmock/gmock.h>

#include "unit/host/site.h"

namespace millpond::host {
namespace {

using ImageRemoval = Site;
INSTANTIATE_TEST_SUITE_P(Seeds, ImageRemoval, kSeeds);

TEST_P(ImageRemoval, OutlastsACompactionOfEtcdsHistoryAtAnyMoment) {
  for (int round = 0; round < 60; ++round) {
    pb::RemoveRequest request;
    request.add_names(fmt::format("d@{}", round));
    snapshot(request.names(0));
    make_clone(request.names(0), fmt::format("desk{}", round));
    // So that the manager must list the disks afresh.
    cluster.store().compact(cluster.store().revision());
    TaskGroup etcd(stage.env);
    etcd.spawn(after(round * 250us, [&] {
      pb::CommitRequest change;
      change.add_puts()->set_key("anything");
      cluster.store().compact(cluster.store().commit_now(change).revision());
    }));
    const pb::Outcome outcome = command(admin::kRemoveSnapshots, request).outcomes(0);
    ASSERT_EQ(outcome.error(), "");
    EXPECT_THAT(outcome.warning(), testing::HasSubstr("1 clone"));
    world.run_for(200ms);
  }
}

}  // namespace
}  // namespace millpond::host
