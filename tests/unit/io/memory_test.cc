#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "runtime/base/bytes.h"
#include "runtime/base/spares.h"

namespace millpond {
namespace {

struct Slot final : Lender {
  void returned() override { ++returns; }
  std::array<uint8_t, 8> memory{1, 2, 3, 4, 5, 6, 7, 8};
  int returns = 0;
};

TEST(Bytes, ALenderHearsWhenTheLastSliceHasGone) {
  Slot slot;
  for (int round = 1; round <= 2; ++round) {
    Bytes slice = Bytes(slot, slot.memory).slice(2, 3);
    EXPECT_EQ(slice.data(), &slot.memory[2]);
    Bytes second(slot, slot.memory);
    second = {};
    EXPECT_TRUE(slot.is_lent());
    EXPECT_EQ(slot.returns, round - 1);
    std::thread([moved = std::move(slice)] {}).join();
    EXPECT_FALSE(slot.is_lent());
    EXPECT_EQ(slot.returns, round);
  }
}

TEST(Bytes, BorrowedMemoryIsReturnedOnce) {
  int returns = 0;
  Bytes bytes = Bytes::borrow(bytes_in("abcdef"), [&] { ++returns; });
  bytes = bytes.slice(3);
  EXPECT_EQ(bytes.text(), "def");
  EXPECT_EQ(returns, 0);
  bytes = {};
  EXPECT_EQ(returns, 1);
}

TEST(Bytes, BuffersOfAnySizeNeverOverlap) {
  std::mt19937 random(1);
  std::vector<Bytes> held(256);
  for (int round = 0; round < 20'000; ++round) {
    const auto at = static_cast<uint8_t>(random());
    ASSERT_EQ(held[at].text().find_first_not_of(static_cast<char>(at)), std::string_view::npos);
    const size_t size = 1 + random() % (size_t{2} << random() % 17);
    const bool aligned = round % 4 == 0;
    held[at] = aligned ? Bytes::allocate_aligned(size) : Bytes::allocate(size);
    ASSERT_EQ(reinterpret_cast<uintptr_t>(held[at].data()) % (aligned ? kBlockBytes : 16), 0);
    std::memset(held[at].mutable_data(), at, size);
  }
}

#if !__has_feature(address_sanitizer)
TEST(Spares, SizesThatAreNoLongerUsedMakeWay) {
  const auto churn = [](size_t count, size_t size) {
    const uint64_t before = spares::counts().from_heap;
    std::vector<Bytes> held(count);
    for (Bytes& bytes : held) bytes = Bytes::allocate(size);
    return spares::counts().from_heap - before;
  };
  churn(1000, 32 * kKiB);
  EXPECT_GT(churn(1000, 32 * kKiB), 900) << "what is kept is bounded";
  for (int round = 0; round < 8; ++round) churn(100, kBlockBytes);
  EXPECT_EQ(churn(100, kBlockBytes), 0);
}
#endif

}  // namespace
}  // namespace millpond
