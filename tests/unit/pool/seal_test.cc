#include "protocol/pool/seal.h"

#include <gtest/gtest.h>

namespace millpond::pool {
namespace {

TEST(Seal, HoldsForOneAddressOnly) {
  const Address address{.segment = {1, 2, 3}, .group = 4, .slot = 5};
  const Bytes data = Bytes::zeros(kBlockBytes);
  const SealedBlock block{seal_of(address, 6, data), data};
  EXPECT_TRUE(is_intact(address, block));
  EXPECT_FALSE(is_intact(address + 1, block));
  for (const SegmentId other : {SegmentId{9, 2, 3}, SegmentId{1, 9, 3}, SegmentId{1, 2, 9}}) {
    EXPECT_FALSE(is_intact({.segment = other, .group = 4, .slot = 5}, block));
  }
}

}  // namespace
}  // namespace millpond::pool
