// A change to a disk's record reaches the host that serves it.
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class Limiting : public Site {};
INSTANTIATE_TEST_SUITE_P(Seeds, Limiting, kSeeds);

TEST_P(Limiting, ALimitThatIsLiftedDuringAShortCutIsLifted) {
  pb::LimitsRequest request;
  request.set_name("d");
  request.set_operations_per_second(1);
  command(admin::kSetLimits, request);
  wires.cut(host(0), manager());
  world.after(2500ms, [&] { wires.heal_all(); });
  request.set_operations_per_second(0);
  command(admin::kSetLimits, request);
  world.run_for(5s);
  const Duration start = world.now();
  for (int read = 0; read < 50; ++read) client->read(0);
  EXPECT_LT(world.now() - start, 5s);
}

}  // namespace
}  // namespace millpond::host
