#include "host/appender/loss.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

#include "runtime/base/checksum.h"

namespace millpond::appender {
namespace {

// A host of 0.8.4 stores and reads only words. Any other reason ends with the number of a record.
constexpr std::string_view kLogsWords =
    "every log that may have held its last writes is damaged or gone";
constexpr std::string_view kReusedWords =
    "it was attached when the metadata was backed up, and the logs have been reused";

Loss from_words(std::string_view words) {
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

}  // namespace

Loss Loss::of(const pb::Disk& disk) {
  const pb::LossFacts& facts = disk.loss_facts();
  if (facts.words() != checksum(bytes_in(disk.loss()))) return from_words(disk.loss());
  return {.through = facts.through(), .logs = facts.logs(), .reused = facts.reused()};
}

void Loss::record_in(pb::Disk& disk, const std::string& words) const {
  disk.set_loss(words);
  pb::LossFacts& facts = *disk.mutable_loss_facts();
  facts.set_through(through);
  facts.set_logs(logs);
  facts.set_reused(reused);
  facts.set_words(checksum(bytes_in(words)));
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
