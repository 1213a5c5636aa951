// A disk that has gone quiet leaves the logs within two minutes.
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class QuietDisks : public Site {
 protected:
  QuietDisks() : Site(kGiB, 256 * kMiB) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, QuietDisks, testing::Values(1));

// A sector takes a whole block of a batch, so these fill several before they are many bytes.
TEST_P(QuietDisks, ATailOfSeveralBatchesIsDestagedAtOnce) {
  constexpr uint64_t kWrites = 3000;
  const Bytes sector = Bytes::copy(std::string(kSectorBytes, 'x'));
  for (uint64_t i = 0; i < kWrites; ++i) client->write_bytes(i % 64 * kBlockBytes, sector);
  ASSERT_EQ(record().destaged(), 0);
  ASSERT_TRUE(eventually([&] { return record().destaged() > 0; }, 3min));
  EXPECT_TRUE(eventually([&] { return record().destaged() == kWrites; }));
}

}  // namespace
}  // namespace millpond::host
