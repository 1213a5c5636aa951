// A guest writes a part of a block that cannot be read, for a while.
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class UnreadableBases : public Site {
 protected:
  UnreadableBases() {
    EXPECT_TRUE(client->succeeds(client->send_write(0, 1, 64)));
    std::ranges::copy(ByteSpan(client->read_bytes(0)), std::back_inserter(model));
    stored = as_stored(0, Bytes::copy(model));
    client.reset();
    detach();
    client = open(1);
  }

  // Only drives have the data afterwards.
  void forget_everything() {
    client.reset();
    detach();
    world.run_for(1min);
    for (sim::Member* node : nodes()) restart(*node);
    restart(*cluster.members(sim::Role::kHost)[1]);
    world.run_for(5s);
    client = open(1);
  }
  void write_sectors(uint64_t first_sector, uint64_t count, uint8_t value) {
    const auto bytes = std::span(model).subspan(first_sector * kSectorBytes, count * kSectorBytes);
    std::ranges::fill(bytes, value);
    client->write_bytes(first_sector * kSectorBytes, Bytes::copy(bytes));
  }
  void fail_reads(bool failing) {
    for (sim::Member* node : nodes()) node->pool().read_error_rate = failing ? 1 : 0;
  }
  // In every copy of the block.
  void toggle_damage() {
    int copies = 0;
    for (sim::Member* node : nodes()) {
      const size_t at = node->pool().peek(0, 16 * kMiB).text().find(stored.text().substr(0, 64));
      if (at != std::string::npos) node->pool().flip_bit(at + 99);
      copies += at != std::string::npos ? 1 : 0;
    }
    ASSERT_GE(copies, 2);
  }
  // Whether it is all destaged within a few minutes.
  bool destages() {
    snapshot(fmt::format("d@{}", ++snapshots));
    return eventually([&] { return record().cuts().empty(); }, 3min);
  }
  void expect_model() {
    forget_everything();
    EXPECT_TRUE(client->read_bytes(0) == Bytes::copy(model));
  }

  std::vector<uint8_t> model;
  Bytes stored;
  int snapshots = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, UnreadableBases, kSeeds);

TEST_P(UnreadableBases, KeepTheirOtherSectorsThroughFailingDrives) {
  forget_everything();
  fail_reads(true);
  write_sectors(1, 2, 7);
  snapshot("d@during");
  world.run_for(1min);
  fail_reads(false);
  ASSERT_TRUE(destages());
  expect_model();
}

TEST_P(UnreadableBases, KeepTheirOtherSectorsAndDoNotStopDestage) {
  forget_everything();
  toggle_damage();
  ASSERT_FALSE(client->succeeds(client->send_read(0)));
  write_sectors(1, 2, 7);
  ASSERT_TRUE(destages());
  toggle_damage();
  expect_model();
}

TEST_P(UnreadableBases, TakeOneWriteAfterAnother) {
  forget_everything();
  toggle_damage();
  write_sectors(1, 2, 7);
  ASSERT_TRUE(destages());
  write_sectors(2, 3, 0);
  ASSERT_TRUE(destages());
  toggle_damage();
  expect_model();
  write_sectors(7, 1, 9);
  expect_model();
}

TEST_P(UnreadableBases, AreReplacedOnceEverySectorIsWritten) {
  forget_everything();
  toggle_damage();
  write_sectors(0, 3, 7);
  ASSERT_TRUE(destages());
  write_sectors(3, 5, 8);
  ASSERT_TRUE(destages());
  toggle_damage();
  expect_model();
}

}  // namespace
}  // namespace millpond::host
