#include "host/cache/loan.h"

#include <gtest/gtest.h>

#include "sim/world/world.h"

namespace millpond::cache {
namespace {

class LoanTest : public testing::Test {
 protected:
  LoanTest() {
    tasks.spawn(loan.run([this] {
      ++looks;
      looked.notify_all();
      return unused - static_cast<int64_t>(cache.borrowed_bytes());
    }));
    world.run_for(1s);
  }

  void miss(uint64_t bytes) {
    const Bytes data = Bytes::zeros(kBlockBytes);
    for (uint64_t i = 0; i < bytes / kBlockBytes; ++i, ++blocks, world.run_for(10us)) {
      loan.note_read();
      loan.note_miss();
      const pool::Address address{{1, 1, blocks / 1024}, 1, blocks % 1024};
      cache.insert(address, bytes_of(seal_of(address, blocks, data)), data);
    }
  }

  Task<> note_loan_after_next_look(std::optional<uint64_t>& borrowed) {
    co_await looked.wait();
    borrowed = cache.borrowed_bytes();
  }

  sim::World world;
  Env& env = world.process("host").env();
  pool::ExtentCache cache{env, 8 * kMiB};
  Loan loan{env, cache};
  int64_t unused = 16 * kMiB;
  int looks = 0;
  Condition looked;
  uint32_t blocks = 0;
  TaskGroup tasks{env};
};

TEST_F(LoanTest, CostsNothingWhileTheCacheHasRoom) {
  miss(6 * kMiB);
  world.run_for(1min);
  EXPECT_EQ(looks, 0);
}

TEST_F(LoanTest, TakesWhatIsUnusedAndGivesWayAtOnce) {
  miss(40 * kMiB);
  EXPECT_GT(cache.held_bytes(), 20 * kMiB);
  EXPECT_LE(cache.borrowed_bytes(), 16 * kMiB);
  unused = 4 * kMiB;
  world.run_for(25ms);
  EXPECT_LE(cache.borrowed_bytes(), 4 * kMiB);
  EXPECT_GT(cache.held_bytes(), 9 * kMiB);
  unused = -static_cast<int64_t>(kGiB);
  world.run_for(25ms);
  EXPECT_EQ(cache.borrowed_bytes(), 0);
  EXPECT_GT(cache.held_bytes(), 6 * kMiB);
}

// Each turn of a busy loop takes in more writes.
TEST_F(LoanTest, GivesWayBeforeItsLoopDoesAnythingElse) {
  miss(40 * kMiB);
  ASSERT_GT(cache.borrowed_bytes(), 12 * kMiB);
  std::optional<uint64_t> borrowed;
  tasks.spawn(note_loan_after_next_look(borrowed));
  unused = 0;
  world.run_for(25ms);
  EXPECT_EQ(borrowed, 0);
}

TEST_F(LoanTest, EndsWithTheBoots) {
  miss(20 * kMiB);
  for (int i = 0; i < 10; ++i, world.run_for(10s)) loan.note_read();
  EXPECT_GT(cache.borrowed_bytes(), 8 * kMiB);
  world.run_for(10s);
  EXPECT_EQ(cache.borrowed_bytes(), 0);
  looks = 0;
  world.run_for(1min);
  EXPECT_EQ(looks, 0);
}

}  // namespace
}  // namespace millpond::cache
