// A cache that real threads share. The simulated world never runs one inside another's turn.
#include <gtest/gtest.h>

#include <thread>

#include "runtime/os/os.h"
#include "storage/pool/cached_reader.h"

namespace millpond::pool {
namespace {

Task<SealedRun> first_of(SealedRun run, uint32_t count) { co_return part_of(run, 0, count); }

Task<> read_while_a_block_comes_and_goes(Env& env) {
  constexpr int kChanges = 200'000;
  const Address address{{1, 1, 1}, 1, 0};
  const Bytes data = Bytes::copy(std::string(kBlockBytes, 'x'));
  const SealedRun block = join_blocks({{seal_of(address, 7, data), data}});
  const auto load = [&](Address /*at*/, uint32_t count) { return first_of(block, count); };
  CachedReader reader(env, kMiB, load, Check::kYes);

  std::atomic<int> changes = 0;
  const std::jthread other([&] {
    for (; changes < kChanges; ++changes) {
      reader.cache().insert(address, block);
      reader.cache().forget_if([](const SegmentId& /*segment*/) { return true; });
    }
  });
  while (changes < kChanges) {
    const SealedRuns runs = co_await reader.read(address, 1);
    EXPECT_TRUE(runs.size() == 1 && runs.front().data == data);
    co_await env.yield();
  }
}

TEST(SharedCache, AReadGetsABlockThatAnotherThreadInsertsMeanwhile) {
  os::run(read_while_a_block_comes_and_goes);
}

}  // namespace
}  // namespace millpond::pool
