// The third members of the groups for images. The cleaner moves images into those groups, and all
// else out of them.
//
// A third copy comes after everything else. It is made only from ample room, and only while no
// second copy is missing. Giving one up is a change of the record, and copies nothing.
#pragma once

#include "manager/repair/plan.h"

namespace millpond::repair {

// Drops the third members that are lost, that must leave and have no successor, or whose room is
// needed. Adds those that are wanted. Rebuilds and drains must have been planned already.
void plan_third_copies(Picture& picture, Plan& plan);

// The nodes for another group for images. Empty if there are enough.
std::vector<NodeId> wanted_image_group(const Picture& picture);

// Whether every group has all its copies within reach, and guests a tenth of their room.
bool is_untroubled(const Picture& picture);
cleaner::RoomForImages room_for_images(const Picture& picture);

// As it would be once every third copy has been given up.
Picture without_third_copies(Picture picture);

}  // namespace millpond::repair
