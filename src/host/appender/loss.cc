#include "host/appender/loss.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

namespace millpond::appender {
namespace {

// These are stored. Any other reason ends with the number of a record.
constexpr std::string_view kLogsWords =
    "every log that may have held its last writes is damaged or gone";
constexpr std::string_view kReusedWords =
    "it was attached when the metadata was backed up, and the logs have been reused";

}  // namespace

Loss Loss::from_words(std::string_view words) {
  Loss loss;
  const std::vector<std::string> reasons =
      absl::StrSplit(std::string(words), "; ", absl::SkipEmpty());
  for (const std::string& reason : reasons) {
    Seq number = 0;
    const bool is_numbered = absl::SimpleAtoi(reason.substr(reason.rfind(' ') + 1), &number);
    loss.add({.through = is_numbered ? number : 0,
              .logs = reason == kLogsWords,
              .reused = reason == kReusedWords});
  }
  return loss;
}

std::string Loss::words() const {
  std::vector<std::string> reasons;
  if (through > 0) reasons.push_back(fmt::format("the logs lack some writes up to {}", through));
  if (logs) reasons.emplace_back(kLogsWords);
  if (reused) reasons.emplace_back(kReusedWords);
  return fmt::format("{}", fmt::join(reasons, "; "));
}

void Loss::add(const Loss& other) {
  through = std::max(through, other.through);
  logs |= other.logs;
  reused |= other.reused;
}

}  // namespace millpond::appender
