// A log that is replaced while disks stay attached.
#include "unit/host/site.h"

namespace millpond::host {
namespace {

using ReplacedLog = Site;
INSTANTIATE_TEST_SUITE_P(Seeds, ReplacedLog, kSeeds);

TEST_P(ReplacedLog, IsNotCalledDamagedForWritesThatItNeverHad) {
  client->write(0, 1);
  restart(*spare, [&] { spare->log().wipe(); });
  EXPECT_TRUE(eventually(
      [&] { return command(admin::kStatus, admin::health_request()).health() == "ok"; }));
  EXPECT_EQ(record().destaged(), 0U) << "a destage would have cleared it anyway";
  host(0).kill();
  first->process.kill();
  attach(1, /*force=*/true);
  EXPECT_EQ(open(1)->read(0), 1);
}

}  // namespace
}  // namespace millpond::host
