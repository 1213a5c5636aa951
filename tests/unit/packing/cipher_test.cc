#include "protocol/packing/cipher.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

namespace millpond::packing {
namespace {

void encrypt_with_no_descriptors() {
  const rlimit none{};
  setrlimit(RLIMIT_NOFILE, &none);
  std::array<uint8_t, 16> text{};
  encrypt({}, {}, text, text, text.data());
  _exit(0);
}

TEST(CipherDeathTest, ItsFirstUseNeedsNoFileDescriptor) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // which starts the program anew
  EXPECT_EXIT(encrypt_with_no_descriptors(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace millpond::packing
