// What the impairments in a view mean to those who choose nodes.
#pragma once

#include "protocol/cluster/cluster.pb.h"

namespace millpond::cluster {

// It is up, and what it holds is within reach of hosts.
inline bool is_readable(const pb::NodeView& node) {
  return node.up() && node.impairment() < pb::STALLED;
}

// It is up, and hosts can write to it and read from it.
inline bool is_usable(const pb::NodeView& node) {
  return node.up() && node.impairment() < pb::UNWRITABLE;
}

// It is up, and nothing is amiss with its drives.
inline bool stores_well(const pb::NodeView& node) {
  return node.up() && node.impairment() <= pb::SLOW_LINK;
}

// It is usable, and no slower than the others.
inline bool is_sound(const pb::NodeView& node) {
  return node.up() && node.impairment() == pb::SOUND;
}

// As in "node a is ...".
inline const char* word_for(pb::Impairment impairment) {
  switch (impairment) {
    case pb::SOUND:
      return "sound";
    case pb::LOSSY:
      return "lossy";
    case pb::SLOW_LINK:
    case pb::SLOW_DRIVE:
      return "slow";
    case pb::UNWRITABLE:
      return "full";
    case pb::STALLED:
      return "stalled";
    default:
      return "unreachable";
  }
}

}  // namespace millpond::cluster
