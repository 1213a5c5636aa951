// One of two managers is cut off from a part of the cluster. Operators must get the other's
// answers.
#include "unit/manager/site.h"

namespace millpond::manager {
namespace {

struct Cut {
  const char* manager;
  Duration before_command;  // a manager takes over a second to notice
};

class DeafManager : public Site, public testing::WithParamInterface<Cut> {
 protected:
  DeafManager() {
    start(2, 3, 2);
    create("a");
  }

  void cut_off(const std::vector<std::string>& others) {
    for (const std::string& other : others) {
      world.wires().cut(process(GetParam().manager), process(other));
    }
    world.run_for(GetParam().before_command);
  }
};
INSTANTIATE_TEST_SUITE_P(Cuts, DeafManager,
                         testing::Values(Cut{"m0", 0s}, Cut{"m1", 0s}, Cut{"m0", 600ms},
                                         Cut{"m1", 600ms}, Cut{"m0", 5s}, Cut{"m1", 5s}));

TEST_P(DeafManager, ReportsNoHostAsDown) {
  cut_off({"h0", "h1"});
  const pb::ClusterStatus status = ask(admin::kStatus);
  EXPECT_EQ(std::ranges::count(status.hosts(), true, &pb::HostStatus::up), 2);
}

TEST_P(DeafManager, ReportsNoNodeAsDown) {
  cut_off({"n0", "n1", "n2"});
  EXPECT_EQ(ask(admin::kStatus).health(), "ok");
}

TEST_P(DeafManager, DoesNotSpeakForEtcd) {
  cut_off({"etcd"});
  EXPECT_TRUE(ask(admin::kStatus).etcd_up());
}

TEST_P(DeafManager, KeepsNoDiskFromBeingAttached) {
  cut_off({"h0", "h1"});
  EXPECT_EQ(attach({"a"}, "h1").outcomes(0).error(), "");
  EXPECT_EQ(disk("a").owner(), "h1");
}

TEST_P(DeafManager, ThatTakesOnlyHeartbeatsHoldsUpNoHost) {
  world.wires().block_new(process("h0"), process(GetParam().manager));
  meta::Reader reader(hosts["h0"].uplink->meta());
  EXPECT_TRUE(world.run(process("h0"), reader.get(meta::cluster_key()), 5s));
}

TEST_P(DeafManager, RemovesNoHost) {
  cut_off({"h0", "h1"});
  EXPECT_EQ(refusal(admin::kRemoveHost, about<pb::MemberRequest>("h1")), Code::kBusy);
}

}  // namespace
}  // namespace millpond::manager
