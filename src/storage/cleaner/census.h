// The tree of layers at one revision, and what the pool holds.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "storage/cleaner/rewrite.h"

namespace millpond::cleaner {

// A layer gains a child or a reader only through a reader that it has already. So a frozen layer
// that has no reader here never will, and one that is not in use here never will be.
struct Census {
  struct Layer {
    pb::Layer record;
    Revision revision = 0;
    uint32_t readers = 0;           // the disks and snapshots that start from it
    bool in_use = false;            // it or a descendant has a reader
    std::vector<LayerId> children;  // those in use
    bool can_clean = false;         // not while a snapshot's last writes are on their way
    std::string owner;              // the address of the host that writes it, if one does

    bool is_unnamed() const { return in_use && readers == 0 && record.disk() == 0; }
  };

  const Layer* find(LayerId id) const {
    const auto found = layers.find(id);
    return found == layers.end() ? nullptr : &found->second;
  }

  Revision revision = 0;
  bool deletion_stopped = false;
  std::map<LayerId, Layer> layers;
};

Task<Census> take_census(meta::Client meta);

struct Inventory {
  std::vector<pool::StoredSegment> segments;  // sorted
  std::set<GroupId> answered;
};

// Leaves out the groups that cannot be reached.
Task<Inventory> take_inventory(Tools tools, const cluster::Directory& directory);

}  // namespace millpond::cleaner
