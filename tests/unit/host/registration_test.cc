// A running host must be on record, or no manager would move its disks when it fails.
#include "unit/host/site.h"

namespace millpond::host {
namespace {

using Registration = Site;
INSTANTIATE_TEST_SUITE_P(Seeds, Registration, kSeeds);

TEST_P(Registration, IsRenewedByAHostThatWasRemovedWhileCutOff) {
  wires.cut(host(2), manager());
  world.run_for(5s);
  pb::MemberRequest request;
  request.set_name(sim::Cluster::host_name(2));
  command(admin::kRemoveHost, request);
  world.run_for(1s);
  ASSERT_EQ(command(admin::kStatus, {}).hosts_size(), 2);
  wires.heal_all();
  world.run_for(5s);
  const pb::ClusterStatus status = command(admin::kStatus, {});
  EXPECT_EQ(std::ranges::count(status.hosts(), true, &pb::HostStatus::up), 3);
}

}  // namespace
}  // namespace millpond::host
