#include "tools/config/quantities.h"

#include <gtest/gtest.h>

#include "runtime/base/error.h"
#include "runtime/base/wording.h"

namespace millpond::config {
namespace {

TEST(Quantities, ReadsSizesAsQemuImgDoes) {
  EXPECT_EQ(parse_size("512"), 512);
  EXPECT_EQ(parse_size("0512"), 512);
  EXPECT_EQ(parse_size("64K"), 64 * kKiB);
  EXPECT_EQ(parse_size("1.5T"), 1536 * kGiB);
  EXPECT_EQ(parse_size("9007199254740993"), 9007199254740993);
  for (const char* text : {"40G", "40g", "40GiB", "40Gi", "40gb", "40 GiB"}) {
    EXPECT_EQ(parse_size(text), 40 * kGiB) << text;
  }
}

TEST(Quantities, RefusesWhatIsNotASize) {
  for (const char* text : {"", "G", ".", "-1", "1.5", "1,5G", "1.2.3G", "1e3", "0x10", "4X", "4GG",
                           "8E", "99999999999999999999", "inf"}) {
    EXPECT_THROW(parse_size(text), Error) << text;
  }
}

TEST(Quantities, WritesSizes) {
  for (const uint64_t bytes : {uint64_t{0}, uint64_t{1000}, 1536 * kMiB, kTiB, kTiB + 512}) {
    EXPECT_EQ(parse_size(exact_size(bytes)), bytes);
  }
  EXPECT_EQ(exact_size(1536 * kMiB), "1536M");
  EXPECT_EQ(human_size(1023), "1023 B");
  EXPECT_EQ(human_size(1536 * kMiB), "1.5 GiB");
  EXPECT_EQ(human_size(40 * kGiB), "40 GiB");
  EXPECT_EQ(human_size(kGiB - 1), "1.0 GiB");
}

TEST(Quantities, ReadsDurations) {
  EXPECT_EQ(parse_duration("75"), 75s);
  EXPECT_EQ(parse_duration("500ms"), 500ms);
  EXPECT_EQ(parse_duration("1h30m"), 90min);
  for (const char* text : {"", "-1s", "1h30", "soon", "inf"}) {
    EXPECT_THROW(parse_duration(text), Error) << text;
  }
}

}  // namespace
}  // namespace millpond::config
