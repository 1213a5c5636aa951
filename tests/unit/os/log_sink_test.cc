#include "runtime/os/log_sink.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <spdlog/logger.h>
#include <unistd.h>

#include <array>

namespace millpond::os {
namespace {

TEST(LogSinkTest, AReaderThatStallsStopsNobodyAndIsToldWhatItMissed) {
  constexpr int kLines = 100'000;
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  {
    spdlog::logger logger("test", make_log_sink(ends[1]));
    logger.set_pattern("%v");
    for (int i = 0; i < kLines; ++i) logger.warn("{:099}", i);

    FILE* reader = fdopen(ends[0], "r");
    std::array<char, 200> line{};
    int next = 0;
    int missed = 0;
    while (next < kLines) {
      ASSERT_NE(fgets(line.data(), line.size(), reader), nullptr);
      const int number = std::stoi(line.data());
      if (std::string_view(line.data()).contains("left out")) {
        next += number;
        missed += number;
      } else {
        ASSERT_EQ(number, next++);
      }
    }
    EXPECT_EQ(next, kLines);
    EXPECT_GT(missed, kLines / 2);
    fclose(reader);
  }
  close(ends[1]);
}

}  // namespace
}  // namespace millpond::os
