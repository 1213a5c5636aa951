// What a disk's record says about a log that cannot be destaged.
#pragma once

#include <string>

#include "protocol/meta/records.pb.h"
#include "runtime/base/error.h"

namespace millpond::meta {

// Empty unless its present owner has been failing, and has destaged nothing since.
inline std::string obstacle_of(const pb::Disk& disk) {
  const pb::Obstacle& obstacle = disk.obstacle();
  const bool holds = obstacle.term() == disk.term() && obstacle.destaged() == disk.destaged();
  return holds ? obstacle.what() : "";
}

// Whether the obstacle is that its takeover waits for a log. A host of 0.8.4 says so only in words.
inline bool awaits_log(const pb::Disk& disk) {
  const std::string what = obstacle_of(disk);
  return !what.empty() && (disk.obstacle().awaits_log() || what.starts_with("it cannot open"));
}

inline void set_obstacle(pb::Disk& disk, const Error& why) {
  pb::Obstacle& obstacle = *disk.mutable_obstacle();
  obstacle.set_what(why.what());
  obstacle.set_awaits_log(why.reason() == Error::Reason::kLogAwaited);
  obstacle.set_term(disk.term());
  obstacle.set_destaged(disk.destaged());
}

}  // namespace millpond::meta
