#include "runtime/os/write_buffers.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>
#include <set>

#include "runtime/os/loop.h"
#include "unit/os/fixture.h"

namespace millpond::os {
namespace {

TEST(WriteBuffersTest, NoBufferInUseIsGivenOutAgain) {
  WriteBuffers buffers;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::deque<std::pair<Bytes, uint8_t>> held;
  for (int i = 0; i < 400; ++i) {
    const size_t blocks = 1 + random() % (i % 50 == 0 ? 4000 : 256);
    Bytes buffer = buffers.take(blocks * kBlockBytes);
    ASSERT_EQ(buffer.size(), blocks * kBlockBytes);
    ASSERT_EQ(reinterpret_cast<uintptr_t>(buffer.data()) % kBlockBytes, 0);
    const auto mark = static_cast<uint8_t>(i);
    std::memset(buffer.mutable_data(), mark, buffer.size());
    held.emplace_back(std::move(buffer), mark);
    // From no writes in flight to more than the halves hold, ending in any order.
    while (std::ssize(held) > i % 40) {
      const auto ended = held.begin() + static_cast<ptrdiff_t>(random() % held.size());
      ASSERT_EQ(ended->first.text().find_first_not_of(static_cast<char>(ended->second)),
                std::string_view::npos);
      held.erase(ended);
    }
  }
}

TEST(WriteBuffersTest, WritesThatEndInTimeShareTwoHalves) {
  WriteBuffers buffers;
  std::set<const uint8_t*> places;
  Bytes previous;
  for (int i = 0; i < 1000; ++i) {
    previous = buffers.take(60 * kBlockBytes);
    places.insert(previous.data());
  }
  EXPECT_EQ(places.size(), 2 * (WriteBuffers::kHalfBytes / previous.size()));
}

Task<> note_next_turn(Env& env, bool& has_come) {
  co_await env.sleep(0ns);
  has_come = true;
}

LOOP_TEST(WriteBuffers, GoToAFileInMemoryWithoutAThread) {
  const ScratchDirectory directory("/dev/shm");
  const auto file = co_await env.open(directory / "file", kMiB);
  Bytes bytes = file->write_buffer(kMiB);
  std::copy_n(noise(kMiB, 1).data(), kMiB, bytes.mutable_data());
  bool has_waited = false;
  TaskGroup watching(env);
  watching.spawn(note_next_turn(env, has_waited));
  co_await env.yield();
  co_await file->write(0, bytes, File::Durability::kAtNextSync);
  co_await file->sync();
  EXPECT_EQ(has_waited, Loop::of(env).backend() != Backend::kIoUring);
  EXPECT_TRUE(co_await file->read(0, kMiB) == bytes);
}

}  // namespace
}  // namespace millpond::os
