// Whether a log still has all of a disk's records past a point. A release leaves no trace, so
// metadata that has gone back in time may ask for records that it believes were never destaged.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/log/index.h"

namespace millpond::logstore {

class Continuity {
 public:
  // Right after recovery, which found every generation from `unbroken_from` on.
  Continuity(const Layout& layout, const Space& space, const Index& index, Generation unbroken_from)
      : layout_(layout), space_(space), index_(index), unbroken_from_(unbroken_from) {
    for (const auto& [id, disk] : index.disks()) last_at_start_[id] = disk.last_seq;
  }

  // If it holds none past `after`, this says nothing of those that came since the start.
  bool has_all_after(DiskId id, Seq after) const;

 private:
  Layout layout_;
  const Space& space_;
  const Index& index_;
  Generation unbroken_from_;
  absl::flat_hash_map<DiskId, Seq> last_at_start_;
};

}  // namespace millpond::logstore
