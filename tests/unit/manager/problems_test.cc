// The order of problems, and which of them come of maintenance.
#include "protocol/admin/problems.h"

#include <gmock/gmock.h>

#include <ranges>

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

}  // namespace
}  // namespace millpond::admin
