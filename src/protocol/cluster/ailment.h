// What the ailments in a view mean to those who choose nodes.
#pragma once

#include "protocol/cluster/cluster.pb.h"

namespace millpond::cluster {

// It is up, and hosts can write to it and read from it.
inline bool is_usable(const pb::NodeView& node) {
  return node.up() && node.ailment() < pb::UNWRITABLE;
}

// It is usable, and no slower than the others.
inline bool is_sound(const pb::NodeView& node) { return node.up() && node.ailment() == pb::SOUND; }

}  // namespace millpond::cluster
