// The order of problems, and which of them come of maintenance.
#include "protocol/admin/problems.h"

#include <gmock/gmock.h>

#include <ranges>

#include "manager/health/problems.h"

namespace millpond::admin {
namespace {

using pb::Problem;

std::vector<std::string> traced(pb::ClusterStatus& status) {
  trace_causes(status);
  std::vector<std::string> lines;
  for (const Problem& each : status.problems()) lines.push_back(each.code() + ": " + each.action());
  return lines;
}

TEST(Problems, EachCauseIsListedBeforeItsEffects) {
  std::vector<std::string_view> earlier;
  for (const auto& [code, causes] : kProblemKinds) {
    EXPECT_THAT(earlier, testing::Not(testing::Contains(code)));
    for (const auto cause : std::views::split(causes, ' ')) {
      EXPECT_THAT(earlier, testing::Contains(std::string_view(cause.begin(), cause.end()))) << code;
    }
    earlier.push_back(code);
  }
}

TEST(Problems, AfterAPowerCutOnlyTheFirstHasARemedyOfItsOwn) {
  pb::ClusterStatus status;
  add(status, "too-few-nodes", Problem::UNAVAILABLE, "", "", "start nodes");
  add(status, "recovery-key-unsaved", Problem::WARNING, "", "", "save it");
  add(status, "node-down", Problem::WARNING, "", "", "remove it");
  add(status, "etcd-down", Problem::DEGRADED, "", "", "start without it");
  EXPECT_THAT(traced(status), testing::ElementsAre("etcd-down: start without it",
                                                   "node-down: see to etcd-down first",
                                                   "too-few-nodes: see to etcd-down first",
                                                   "recovery-key-unsaved: save it"));
}

TEST(Problems, AreMaintenanceOnlyWhileNothingElseExplainsThem) {
  pb::ClusterStatus status;
  status.set_health("degraded");
  add(status, "no-spare-node", Problem::DEGRADED, "", "", "");
  add(status, "machine-away", Problem::WARNING, "", "", "");
  trace_causes(status);
  EXPECT_FALSE(status.maintenance());
  add(status, "node-away", Problem::WARNING, "", "", "");
  trace_causes(status);
  EXPECT_TRUE(status.maintenance());
  add(status, "node-down", Problem::WARNING, "", "", "");
  trace_causes(status);
  EXPECT_FALSE(status.maintenance());
}

TEST(Problems, AMachineIsAwayOnlyWhileAllItsNodesAre) {
  std::vector<pb::Node> nodes(3);
  nodes[0].set_log_address("10.0.0.1:7401");
  nodes[1].set_log_address("10.0.0.1:7403");
  nodes[2].set_log_address("10.0.0.2:7401");
  nodes[0].set_away_until(1);
  EXPECT_FALSE(manager::is_machine_away(nodes, "10.0.0.1:2379"));
  nodes[1].set_away_until(1);
  EXPECT_TRUE(manager::is_machine_away(nodes, "10.0.0.1:2379"));
  EXPECT_FALSE(manager::is_machine_away(nodes, "10.0.0.2:2379"));
  EXPECT_FALSE(manager::is_machine_away(nodes, "10.0.0.3:2379"));
}

}  // namespace
}  // namespace millpond::admin
