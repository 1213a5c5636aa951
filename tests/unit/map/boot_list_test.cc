#include "storage/map/boot_list.h"

#include <gtest/gtest.h>

namespace millpond::map {
namespace {

TEST(BootList, IsStoredAsTheManualSays) {
  const BootList list{{{0x1234, 64}, 3}, {{0, 1}, 0}};
  const Bytes stored = encode_boot_list(list);
  ASSERT_EQ(stored.size(), kBlockBytes);
  EXPECT_EQ(load<uint64_t>(stored), 0x1234'03'40U);
  EXPECT_EQ(decode_boot_list(stored), list);
}

TEST(BootList, EntriesThatMakeNoSenseAreLeftOut) {
  const BootList list{{{5, 65}}, {{5, 0}}, {{kBootListBlocks.first, 1}}, {{7, 2}}};
  EXPECT_EQ(decode_boot_list(encode_boot_list(list)), BootList{list.back()});
}

}  // namespace
}  // namespace millpond::map
