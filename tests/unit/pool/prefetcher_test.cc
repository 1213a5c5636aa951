#include "storage/pool/prefetcher.h"

#include "unit/pool/rig.h"

namespace millpond::pool {
namespace {

constexpr uint32_t kBootReads = 509;
// Those of its own first report, and those that no earlier boot lasted long enough to report.
constexpr uint32_t kUnguidedReads = 32 + kBootReads % 32;

class PrefetcherTest : public testing::Test, protected Rig {
 protected:
  PrefetcherTest() {
    repair_delay = 1h;
    start_cluster(3);
    image_ = write(kBootReads);
  }

  // Boots a clone on a cold cache, checks its reads, and counts those that had to wait.
  Task<uint32_t> boot(SegmentId filling) {
    Client cold(network, directory, {host.env(), store}, 4 * kMiB);
    Prefetcher disk(cold, filling);
    uint32_t waits = 0;
    for (uint32_t i = 0; i < kBootReads; ++i) {
      const uint32_t slot = i * 101 % kBootReads;
      const Time start = host.env().now();
      const Rope data = co_await disk.read(image_.address + slot, 1, slot, Purpose::kGuest);
      EXPECT_TRUE(data.front() == content_of(image_.seed, slot));
      waits += host.env().now() > start + 10us ? 1 : 0;
      co_await host.env().sleep(2ms);
    }
    co_return waits;
  }
  uint32_t waits_in_boot() {
    return world.run(host, boot({.layer = ~image_.address.segment.layer}));
  }

  Written image_;
};

TEST_F(PrefetcherTest, ALaterBootOnAnotherHostWaitsOnlyAtItsEnds) {
  EXPECT_EQ(waits_in_boot(), kBootReads);
  EXPECT_LE(waits_in_boot(), kUnguidedReads);
}

TEST_F(PrefetcherTest, ADiskDoesNotReportTheLayerThatItWrites) {
  world.run(host, boot(image_.address.segment));
  EXPECT_EQ(waits_in_boot(), kBootReads);
}

TEST_F(PrefetcherTest, LeavesADamagedBlockToTheReadThatWantsIt) {
  for (uint32_t slot = 0; slot < kBootReads; slot += 10) {
    corrupt(*holders(image_)[slot / 10 % 2], image_, slot);
  }
  for (int boots = 0; boots < 2; ++boots) waits_in_boot();
}

TEST_F(PrefetcherTest, BootsGoOnWithoutAnyOneNode) {
  waits_in_boot();
  for (Node& node : nodes) {
    node.process.kill();
    waits_in_boot();
    start(node);
    world.run_for(3s);
    waits_in_boot();
    EXPECT_LE(waits_in_boot(), kUnguidedReads);
  }
}

}  // namespace
}  // namespace millpond::pool
