#include "host/disk/tail.h"

#include <gtest/gtest.h>

namespace millpond::disk {
namespace {

void write(Tail& tail, uint64_t length) {
  tail.add({{.seq = tail.last() + 1, .length = length}, Bytes::zeros(length)});
}

void trim(Tail& tail) {
  tail.add({.header = {.seq = tail.last() + 1, .length = kBlockBytes, .kind = log::Kind::kZero}});
}

TEST(Tail, TrimsTakeMemoryAndStopOnlyTheDiskThatHasMost) {
  TailMemory memory{.limit = 8 * kMiB};  // enough for the share to bind, and not the least count
  Tail busy(memory, 0);
  Tail quiet(memory, 0);
  trim(quiet);
  while (!busy.has_too_many_records() && memory.used < memory.limit) trim(busy);
  EXPECT_TRUE(busy.has_too_many_records());
  EXPECT_FALSE(quiet.has_too_many_records());

  busy.drop_through(busy.last());
  quiet.drop_through(quiet.last());
  EXPECT_FALSE(busy.has_too_many_records());
  while (busy.has_leftovers()) busy.free_some_leftovers();
  EXPECT_EQ(memory.used, 0);
}

TEST(Tail, IsReadBackForAWhileAfterAReadHasFoundARecord) {
  TailMemory memory{.limit = 8 * kMiB};
  Tail tail(memory, 0);
  EXPECT_TRUE(tail.is_read_back());
  for (int i = 0; i < 10'000; ++i) trim(tail);
  tail.find(kBlockBytes, kBlockBytes);
  EXPECT_FALSE(tail.is_read_back());
  tail.find(0, kBlockBytes);
  tail.drop_through(1);
  trim(tail);
  EXPECT_TRUE(tail.is_read_back());
  for (int i = 0; i < 50'000; ++i) trim(tail);
  EXPECT_FALSE(tail.is_read_back());
}

TEST(Tail, ShowsNoLeftoversAndFreesOneForEachNewRecord) {
  constexpr Seq kRecords = 2000;
  TailMemory memory{.limit = 64 * kMiB};
  {
    Tail tail(memory, 0);
    const auto write_next = [&] {
      tail.add(
          {{.seq = tail.last() + 1, .offset = tail.last() * kBlockBytes, .length = kBlockBytes},
           Bytes::zeros(kBlockBytes)});
    };
    while (tail.last() < kRecords) write_next();
    tail.drop_through(kRecords - 1);
    ASSERT_TRUE(tail.has_leftovers());
    EXPECT_EQ(tail.find(0, kTiB), (Pieces{{(kRecords - 1) * kBlockBytes, kBlockBytes, kRecords}}));
    const uint64_t used = memory.used;
    for (int i = 0; i < 100; ++i) write_next();
    EXPECT_EQ(memory.used, used);
    const Tail moved = std::move(tail);
  }
  EXPECT_EQ(memory.used + memory.records + memory.holders, 0);
}

TEST(Tail, KeepsNoScrapsOfLongWritesUntilItsNextDestage) {
  TailMemory memory{.limit = log::kMaxRecordBytes * 3 / 2};
  Tail other(memory, 0);
  Tail tail(memory, 0);
  write(other, log::kMaxRecordBytes);
  write(tail, log::kMaxRecordBytes);
  other.drop_through(1);
  write(tail, log::kMaxRecordBytes);
  EXPECT_TRUE(tail.at(2).only_in_log());

  tail.drop_through(1);
  write(tail, log::kMaxRecordBytes);
  EXPECT_FALSE(tail.at(3).only_in_log());
}

}  // namespace
}  // namespace millpond::disk
