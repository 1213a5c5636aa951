// A log that is damaged where it has the last copy of a pool's blocks.
#include "node/log/format.h"
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class DamagedChunk : public Site {};
INSTANTIATE_TEST_SUITE_P(Seeds, DamagedChunk, testing::Values(1));

// A clone's blocks stay in the logs after their destage. One that is damaged costs only itself.
TEST_P(DamagedChunk, TheSoundBlocksOfALogsDamagedLastChunkOutlastASecondStart) {
  snapshot("d@gold");
  make_clone("d@gold", "c");
  const auto clone = open(0, "c");
  for (uint64_t block = 0; block <= 189; block += 3) clone->write(block, 1);
  const Bytes last = as_stored(189, clone->read_bytes(189), "c");
  snapshot("c@s");
  ASSERT_TRUE(eventually([&] { return record("c").cuts().empty(); }));

  second->process.kill();
  restart(*first, [&, &log = first->log()] {
    uint64_t at = log.peek(0, plan.log_bytes).text().find(last.text());
    ASSERT_LT(at, plan.log_bytes);
    log.flip_bit(at);
    at = round_down(at, kBlockBytes);
    while (load<logstore::Header>(log.peek(at, kBlockBytes)).position != at) at -= kBlockBytes;
    log.flip_bit(at);
  });
  world.run_for(3s);
  restart(*first);
  world.run_for(3s);
  for (uint64_t sent = 0; sent < 3 * plan.log_bytes; sent += 64 * kBlockBytes) {
    ASSERT_TRUE(client->succeeds(client->send_write(0, 2, 64)));
  }
  wipe(*second);
  world.run_for(1min);
  const auto reader = open(1, "c@s");
  EXPECT_TRUE(reader->succeeds(reader->send_read(186), 2min));
}

}  // namespace
}  // namespace millpond::host
