#include "protocol/log/packing.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/log/record.h"
#include "runtime/base/checksum.h"

namespace millpond::log {
namespace {

// Runs of one byte, `run` long.
Bytes runs_of(size_t size, size_t run, std::mt19937& random) {
  Bytes data = Bytes::allocate(size);
  uint8_t* at = data.mutable_data();
  for (size_t i = 0; i < size; ++i) at[i] = i % run == 0 ? random() : at[i - 1];
  return data;
}

TEST(Packing, GivesBackEveryPrefixOfEverySize) {
  std::mt19937 random(1);
  for (size_t size = 2 * kSectorBytes; size <= kMaxRecordBytes; size += size / 1024 * 512) {
    const Bytes data = runs_of(size, 20 + random() % 200, random);
    const Bytes packed = pack(data);
    ASSERT_FALSE(packed.empty());
    EXPECT_EQ(packed.size() % kSectorBytes, 0);
    EXPECT_EQ(unpack_checked(packed, size, checksum(data)), data);
    Bytes part = Bytes::allocate(random() % size + 1);
    ASSERT_TRUE(unpack(packed, {part.mutable_data(), part.size()}));
    EXPECT_EQ(part, data.slice(0, part.size()));
  }
}

TEST(Packing, LeavesAloneWhatWouldGainNothing) {
  std::mt19937 random(2);
  EXPECT_TRUE(pack(runs_of(64 * kKiB, 1, random)).empty());
  EXPECT_TRUE(pack(Bytes::zeros(kSectorBytes)).empty());
  EXPECT_TRUE(pack({}).empty());
}

TEST(Packing, ANodeTakesNoRecordThatUnpacksToOtherBytes) {
  std::mt19937 random(3);
  const Bytes data = runs_of(16 * kKiB, 30, random);
  RecordHeader header{.length = data.size(), .data_checksum = checksum(data)};
  seal(header);
  Bytes message = flatten({Bytes::copy(bytes_of(header)), pack(data)});
  EXPECT_EQ(packed_record(message).data, pack(data));
  message.mutable_data()[sizeof header + 1] ^= 1;
  EXPECT_THROW(packed_record(message), Error);
}

}  // namespace
}  // namespace millpond::log
