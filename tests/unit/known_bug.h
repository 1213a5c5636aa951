// For tests of open bugs.
#pragma once

#include <gtest/gtest-spi.h>

namespace millpond {

// States what should hold, and fails the test once it does. Any other failure counts as usual.
inline void expect_to_fail(const char* promise, bool holds) {
  SCOPED_TRACE(testing::Message() << "if the bug is fixed, make this an expectation: " << promise);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(holds) << promise, promise);
}

}  // namespace millpond
