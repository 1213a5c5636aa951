// Commands on a disk that cannot open until a node is back.
#include <gmock/gmock.h>

#include "unit/host/site.h"

namespace millpond::host {
namespace {

using AwaitedLog = Site;
INSTANTIATE_TEST_SUITE_P(Seeds, AwaitedLog, kSeeds);

TEST_P(AwaitedLog, IsNamedByAnAttach) {
  client->write(0, 1);
  host(0).kill();
  for (sim::Member* node : nodes()) node->process.kill();
  for (sim::Member* member : {second, spare, cluster.members(sim::Role::kHost)[0]}) {
    cluster.start(*member);
  }
  world.run_for(1min);

  pb::AttachRequest request;
  request.add_names("d");
  admin::Client impatient(stage.network, cluster.manager_addresses());
  const Result<pb::Outcomes> reply =
      world.run(stage.process, attempt(impatient.call(admin::kAttach, request)), 5min);
  EXPECT_THAT(reply ? reply->outcomes(0).error() : reply.error().what(),
              testing::HasSubstr("does not reach the log of node"));
}

}  // namespace
}  // namespace millpond::host
