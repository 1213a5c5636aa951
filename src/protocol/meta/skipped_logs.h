// The logs that a disk's takeovers went on without. One that comes back with nothing more stays
// listed, since it may have come with a blank or old drive first.
#pragma once

#include <algorithm>
#include <string_view>

#include "protocol/meta/records.pb.h"

namespace millpond::meta {

inline constexpr std::string_view kSkippedWords =
    "it was opened without one of its logs, which has come back with later writes";

inline void add_skipped_log(pb::Disk& disk, const pb::SkippedLog& skipped) {
  constexpr int kMostListed = 16;
  auto& all = *disk.mutable_skipped_logs();
  const auto oldest = std::ranges::find(all, false, &pb::SkippedLog::has_more);
  if (all.size() >= kMostListed && oldest != all.end()) all.erase(oldest);
  *all.Add() = skipped;
}

inline bool has_skipped_writes(const pb::Disk& disk) {
  return std::ranges::any_of(disk.skipped_logs(), &pb::SkippedLog::has_more);
}

inline bool has_skipped_acknowledged_writes(const pb::Disk& disk) {
  return std::ranges::any_of(disk.skipped_logs(), &pb::SkippedLog::was_acknowledged);
}

// Their logs then free them.
inline void give_up_skipped_writes(pb::Disk& disk) {
  auto& all = *disk.mutable_skipped_logs();
  all.erase(std::ranges::remove_if(all, &pb::SkippedLog::has_more).begin(), all.end());
}

}  // namespace millpond::meta
