// A change to a disk's record reaches the host that serves it.
#include "runtime/base/outcome.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class Limiting : public Site {};
INSTANTIATE_TEST_SUITE_P(Seeds, Limiting, kSeeds);

TEST_P(Limiting, SucceedsOnlyOnceTheHostHasHeard) {
  pb::LimitsRequest request;
  request.set_operations_per_second(5);
  request.set_name("d");
  admin::Client impatient(stage.network, {manager().name() + ":1"});
  wires.cut(host(0), manager());
  const auto told = world.run(stage.process, attempt(impatient.call(admin::kSetLimits, request)));
  ASSERT_TRUE(!told && is_left_open(told.error()));
  wires.heal_all();
  world.run_for(5s);
  command(admin::kSetLimits, request);
  const Duration start = world.now();
  for (int read = 0; read < 50; ++read) client->read(0);
  EXPECT_GT(world.now() - start, 5s);
}

TEST_P(Limiting, ASilentHostThatKeepsItsDiskLearnsOfALimit) {
  for (const size_t other : {1, 2}) host(other).kill();
  host(0).pause();
  world.run_for(10s);
  pb::LimitsRequest request;
  request.set_operations_per_second(5);
  request.set_name("d");
  command(admin::kSetLimits, request);
  host(0).resume();
  world.run_for(10s);
  const Duration start = world.now();
  for (int read = 0; read < 50; ++read) client->read(0);
  EXPECT_GT(world.now() - start, 5s);
}

}  // namespace
}  // namespace millpond::host
