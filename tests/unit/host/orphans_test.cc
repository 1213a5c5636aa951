// Which members a group keeps, of those that a restore of the metadata has gathered.
#include "manager/membership/orphans.h"

#include <gmock/gmock.h>

namespace millpond::manager {
namespace {

TEST(OrphanCopies, ThoseThatStayAreInDifferentFailureDomains) {
  Roster::Records records;
  records.cluster.set_copies(2);
  pb::Group group;
  for (const char* domain : {"a", "b", "b"}) {
    pb::Node& node = records.nodes.emplace_back();
    node.set_id(records.nodes.size());
    node.set_boot(std::to_string(node.id()));
    node.set_domain(domain);
    group.add_nodes(node.id());
    group.add_boots(node.boot());
  }
  const auto kept = trimmed(group, records, [](const BootId& /*boot*/) { return true; });
  EXPECT_THAT(kept.value_or(group).nodes(), testing::UnorderedElementsAre(1, 3));
  EXPECT_FALSE(trimmed(group, records, [](const BootId& boot) { return boot != "1"; }));
}

}  // namespace
}  // namespace millpond::manager
