// Data that is to leave its group, because the group is too large to move whole. Maps name groups,
// so only the cleaner can split one: it empties segments, whose blocks then go to other groups.
#pragma once

#include <map>

#include "storage/cleaner/policy.h"

namespace millpond::cleaner {

// For third copies, in bytes. There is none while a second copy is missing.
struct RoomForImages {
  uint64_t in_all = 0;
  uint64_t at_once = 0;  // what one group can surely take
};

struct Surplus {
  // Removes what is not surplus from `holding`, and counts the rest as moved.
  void take_from(Holding& holding);

  std::map<GroupId, uint64_t> bytes;  // of one copy
  uint64_t room = 0;                  // how many of them other groups can take at once
  bool is_urgent = false;             // a rebuild or a drain waits for it
  RoomForImages for_images;
  bool is_untroubled = false;  // no copy is missing or away, and guests have room to spare
};

}  // namespace millpond::cleaner
