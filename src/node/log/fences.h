// Which terms of each disk are shut out of a log, and how long their read leases last. Belongs to
// the log's thread. It lives in memory only: epochs name a boot, so a restart fences them all.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "runtime/base/ids.h"
#include "runtime/base/units.h"

namespace millpond::logstore {

class Fences {
 public:
  // Leases from before `start` are unknown, and are waited out.
  explicit Fences(Time start);

  bool is_fenced(DiskId disk, uint32_t term) const;
  // Grants a lease from `now`, unless the term is fenced. That of a host which confirms its reads
  // ends with a fence, so it is not waited out.
  bool grant(DiskId disk, uint32_t term, Time now, bool confirms_reads);
  // Fences every term below `successor`, and returns when the last of their leases runs out.
  Time fence(DiskId disk, uint32_t successor);
  // Those with a lease that has not been forgotten.
  std::vector<DiskId> leased() const;
  void forget_expired(Time now);

 private:
  // A successor's own leases must not delay its survey, so the latest term is timed apart.
  struct Leases {
    uint32_t latest_term = 0;
    Time latest_until;
    Time earlier_until;
    Time renewed;
  };

  Time unknown_until_;
  absl::flat_hash_map<DiskId, uint32_t> lowest_term_;
  absl::flat_hash_map<DiskId, Leases> leases_;
};

}  // namespace millpond::logstore
