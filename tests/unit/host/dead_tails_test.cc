// A disk whose log holds more than the pools can take, and whose guest then trims all of it.
#include "unit/host/site.h"

namespace millpond::host {
namespace {

class DeadTails : public Site {
 protected:
  static constexpr uint64_t kBlocks = 1 << 16;
  static constexpr uint64_t kStored = 2048;

  DeadTails() : Site(8 * kGiB, kGiB) {
    create("long", kBlocks);
    guest = open(1, "long");
    EXPECT_TRUE(write(0, kStored, 64));
    world.run_for(3min);
  }

  // Whether all of it is taken.
  bool write(uint64_t from, uint64_t blocks, uint32_t each) {
    for (uint64_t at = from; at < from + blocks;) {
      Client::Ticket last = 0;
      for (int i = 0; i < 32; ++i, at += each) last = guest->send_write(at, 1, each);
      if (!guest->succeeds(last)) return false;
    }
    return true;
  }

  // Another file takes the file systems' room while the tail waits for a manager.
  void strand(uint64_t blocks, uint32_t each, bool fits) {
    manager().kill();
    ASSERT_EQ(write(kStored, blocks, each), fits);
    for (sim::Member* node : nodes()) node->pool().full = true;
    cluster.start(*cluster.members(sim::Role::kManager)[0]);
    world.run_for(1min);
    ASSERT_FALSE(is_drained());
  }

  bool is_drained() { return command(admin::kStatus, {}).log().used_bytes() < kMiB; }

  void expect_a_trim_to_drain_it() {
    ASSERT_TRUE(guest->succeeds(guest->send_trim(0, kBlocks * kBlockBytes)));
    for (int minutes = 0; minutes < 10 && !is_drained(); ++minutes) world.run_for(1min);
    EXPECT_TRUE(is_drained());
    for (const uint64_t block : {uint64_t{0}, kStored}) EXPECT_EQ(guest->read(block), 0);
  }

  std::unique_ptr<Client> guest;
};
INSTANTIATE_TEST_SUITE_P(Seeds, DeadTails, testing::Values(2));

TEST_P(DeadTails, WritesThatWereTrimmedDoNotKeepThePoolFull) {
  strand(8192, 8, true);
  expect_a_trim_to_drain_it();
}

TEST_P(DeadTails, ATailThatIsFullTakesATrim) {
  strand(45056, 1, false);
  // These free nothing, and take the places of the few writes that did fit.
  for (int i = 0; i < 4096; i += 64) {
    Client::Ticket last = 0;
    for (int k = 0; k < 64; ++k) last = guest->send_trim(kBlocks * kBlockBytes - kMiB, kMiB);
    ASSERT_TRUE(guest->succeeds(last)) << i;
  }
  expect_a_trim_to_drain_it();
}

}  // namespace
}  // namespace millpond::host
