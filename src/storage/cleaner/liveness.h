// What committed maps say is live.
#pragma once

#include <absl/container/btree_map.h>

#include "protocol/pool/weights.h"
#include "storage/cleaner/census.h"

namespace millpond::cleaner {

// The parts of `extents` that `map` has no entry for. Only the ranges near them are looked up.
Task<map::Extents> exposed_by(map::LayerMap map, map::Extents extents);

// Every segment that one version of a map names.
struct Tally {
  struct Use {
    GroupId group = 0;
    uint32_t blocks = 0;  // of data and of pages
    bool has_data = false;
    uint32_t size = 0;  // in blocks of a device, if they have been weighed
  };

  absl::btree_map<pool::SegmentId, Use> segments;
  absl::btree_map<pool::SegmentId, pool::SlotSet> slots;
  uint64_t data_blocks = 0;
  uint64_t page_blocks = 0;
};

// Reads the whole map.
Task<Tally> take_tally(map::PageCache& pages, pb::Layer layer);

// What one version of a map has in one segment.
struct Uses {
  map::Extents data;
  std::set<uint32_t> page_slots;

  std::set<uint32_t> slots() const;  // of both
};

// Reads the whole map. Leaves out the segments that it does not name, and the boot list, whose
// loss harms nobody.
Task<std::map<pool::SegmentId, Uses>> find_uses(map::PageCache& pages, pb::Layer layer,
                                                std::set<pool::SegmentId> segments);

// The layers whose own disks and snapshots read some of these entries of `layer`, each with the
// first such block.
Task<std::map<LayerId, uint64_t>> find_readers(map::PageCache& pages, const Census& census,
                                               LayerId layer, map::Extents extents);

// The data of `layer` within `range` that no disk or snapshot reads, if the layer `without` had one
// reader fewer. A descendant never gives up an entry, so what is unread stays so.
Task<map::Extents> find_unread(map::PageCache& pages, const Census& census, LayerId layer,
                               map::BlockRange range, LayerId without = 0);

// How many blocks one reader of `layer` reads, and no other disk or snapshot does.
Task<uint64_t> count_exclusive(map::PageCache& pages, const Census& census, LayerId layer);

}  // namespace millpond::cleaner
