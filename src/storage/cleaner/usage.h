// How much of the pool counts as each disk's and each snapshot's.
//
// A layer's record does not name its children, so this keeps the whole tree, without its maps, and
// follows its changes. A question then costs one chain, and what has changed since the last.
#pragma once

#include "runtime/io/sync.h"
#include "storage/cleaner/census.h"

namespace millpond::cleaner {

// Bytes are those of one copy, before compression.
struct DiskUsage {
  struct Snapshot {
    uint64_t bytes = 0;
    uint32_t clones = 0;
  };

  uint64_t bytes = 0;  // with its snapshots'
  std::map<LayerId, Snapshot> snapshots;
};

// Each answer is of one revision, which is no older than the time `since`.
class Usage {
 public:
  explicit Usage(Tools tools);

  Task<std::vector<DiskUsage>> of_disks(std::vector<DiskId> disks, Time since);
  // For each of `layers`, the layer of one disk or snapshot: the bytes that it reads and nothing
  // else does. Removing it alone frees them. Throws kUnavailable if a map is out of reach.
  Task<std::vector<uint64_t>> exclusive_bytes(std::vector<LayerId> layers, Time since);

  // Follows the changes while `is_worthwhile`, so that no question waits for many. Never returns.
  Task<> keep_up(std::function<bool()> is_worthwhile);

 private:
  // The tree stays as it is while the permit lasts.
  Task<Semaphore::Permit> update(Time since);
  Task<Census> relatives_of(std::vector<LayerId> layers, Time since);
  Task<> count_rest(std::vector<LayerId> layers, Time since, std::map<LayerId, uint64_t>& counted);

  Tools tools_;
  CensusTaker taker_;
  Semaphore turn_;
  Time updated_from_ = Time::min();
  Time failed_at_ = Time::min();
  Result<bool> last_update_ = false;
};

}  // namespace millpond::cleaner
