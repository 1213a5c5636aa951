// What a disk's record says about a log that cannot be destaged.
#pragma once

#include <string>

#include "protocol/meta/records.pb.h"

namespace millpond::meta {

// Begins that of a takeover which waits for a log.
inline constexpr std::string_view kCannotOpen = "it cannot open";

// Empty unless its present owner has been failing, and has destaged nothing since.
inline std::string obstacle_of(const pb::Disk& disk) {
  const pb::Obstacle& obstacle = disk.obstacle();
  const bool holds = obstacle.term() == disk.term() && obstacle.destaged() == disk.destaged();
  return holds ? obstacle.what() : "";
}

inline void set_obstacle(pb::Disk& disk, std::string what) {
  pb::Obstacle& obstacle = *disk.mutable_obstacle();
  obstacle.set_what(std::move(what));
  obstacle.set_term(disk.term());
  obstacle.set_destaged(disk.destaged());
}

}  // namespace millpond::meta
