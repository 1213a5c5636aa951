// Open bugs. The last line of each test states what should hold, and is expected to fail.
#include "unit/host/site.h"
#include "unit/known_bug.h"

namespace millpond::host {
namespace {

class KnownFaultsOfLargeLogs : public Site {
 protected:
  KnownFaultsOfLargeLogs() : Site(8 * kGiB, kGiB) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, KnownFaultsOfLargeLogs, testing::Values(1));

// So small a host runs out of memory for entries before the tail's own bound.
TEST_P(KnownFaultsOfLargeLogs, SmallWritesGoOnWithoutTheMetadataUntilALogFills) {
  constexpr uint64_t kWrites = 600'000;
  manager().kill();
  const Bytes sector = Bytes::copy(std::string(kSectorBytes, 'x'));
  Client::Ticket last = 0;
  uint64_t sent = 0;
  do {
    for (int i = 0; i < 64; ++i, ++sent) last = client->send_bytes(i * kBlockBytes, sector);
  } while (client->succeeds(last) && sent < kWrites);
  const bool is_written = client->has_succeeded(last);
  ASSERT_GT(sent, 10'000);
  ASSERT_LT(sent * (kSectorBytes + 256), plan.log_bytes / 2);
  cluster.start(*cluster.members(sim::Role::kManager)[0]);
  ASSERT_TRUE(client->succeeds(last, 2min));
  expect_to_fail("all is written", is_written);
}

}  // namespace
}  // namespace millpond::host
