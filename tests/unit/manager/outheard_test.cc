// A manager that hears fewer nodes than another leaves its share of the work to that one.
#include "unit/manager/site.h"
#include "unit/probe_count.h"

namespace millpond::manager {
namespace {

using Outheard = Site;

TEST_F(Outheard, ManagerDoesNotEmptyANodeThatOnlyItHasLost) {
  start(2, 4, 1);
  world.run_for(10s);
  const auto groups_of_n0 = [&] {
    return std::ranges::count_if(records(meta::groups()), [&](const pb::Group& group) {
      return std::ranges::count(group.nodes(), nodes["n0"].id) != 0 && group.joining().empty();
    });
  };
  const ptrdiff_t before = groups_of_n0();
  ASSERT_GT(before, 0);
  for (const char* name : {"m0", "m1"}) {
    world.wires().cut(process(name), process("n0"));
    world.run_for(11min);
    world.wires().heal_all();
    EXPECT_EQ(groups_of_n0(), before) << name;
  }
}

}  // namespace
}  // namespace millpond::manager
