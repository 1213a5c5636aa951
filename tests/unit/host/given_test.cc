// A host that has the cluster's key is still given what it attaches, for the day that it has not.
#include <gmock/gmock.h>

#include "protocol/meta/keys.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class HostWithTheKey : public testing::TestWithParam<int> {
 protected:
  HostWithTheKey() {
    world.run_for(8s);
    pb::CreateDiskRequest disk;
    disk.set_name("d");
    disk.set_size(kMiB);
    command(admin::kCreateDisk, disk);
    pb::SnapshotRequest snapshot;
    snapshot.set_snapshot("d@s");
    command(admin::kCreateSnapshot, snapshot);
  }

  static sim::Plan make_plan() {
    sim::Plan made{};
    made.copies = 2;
    made.nodes = 3;
    made.hosts = made.managers = 1;
    made.log_bytes = 4 * kMiB;
    made.pool_bytes = 256 * kMiB;
    made.cache_bytes = kMiB;
    made.host_bytes = 64 * kMiB;
    made.repair_delay = 1min;
    made.has_credentials = false;
    return made;
  }

  template <class Request, class Reply>
  Reply command(rpc::Method<Request, Reply> method, Request request) {
    return world.run(stage.process, stage.admin.call(method, std::move(request)), kPatience);
  }

  void attach_for_libvirt(const std::string& path) {
    pb::AttachRequest request;
    request.add_names(path);
    request.set_host("host0");
    request.set_for_libvirt(true);
    ASSERT_EQ(command(admin::kAttach, request).outcomes(0).error(), "");
  }

  // It has no view of the cluster until it has given the dead node time to report.
  void restart_manager_without_a_node() {
    cluster.members(sim::Role::kNode)[0]->process.kill();
    sim::Member& manager = *cluster.members(sim::Role::kManager)[0];
    manager.process.kill();
    cluster.start(manager);
  }

  sim::World world{static_cast<uint64_t>(GetParam())};
  const sim::Plan plan = make_plan();
  sim::Stage stage{world, plan};
  sim::Cluster& cluster = stage.cluster;
};
INSTANTIATE_TEST_SUITE_P(Seeds, HostWithTheKey, kSeeds);

TEST_P(HostWithTheKey, KeepsItsDiskUnderAManagerThatHasJustStarted) {
  attach_for_libvirt("d");
  ASSERT_EQ(cluster.store().records(meta::disks()).at(0).given_to(), "host0");
  restart_manager_without_a_node();
  attach_for_libvirt("d");
  EXPECT_EQ(cluster.store().records(meta::disks()).at(0).given_to(), "host0");
}

TEST_P(HostWithTheKey, IsGivenASnapshotByAManagerThatHasJustStarted) {
  restart_manager_without_a_node();
  attach_for_libvirt("d@s");
  EXPECT_THAT(cluster.store().records(meta::all_snapshots()).at(0).given_to(),
              testing::ElementsAre("host0"));
}

}  // namespace
}  // namespace millpond::host
