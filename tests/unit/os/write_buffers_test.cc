#include "runtime/os/write_buffers.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>
#include <set>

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

}  // namespace
}  // namespace millpond::os
