// Which of the tenants that have had one name may be erased from the bucket.
#pragma once

#include "tools/restore/history.h"

namespace millpond::restore {

struct Erasable {
  std::set<uint64_t> numbers{};  // of their keys
  bool lacks_notice = false;  // one has only removed disks, and is not known to be removed itself
};

// A tenant may be erased once its disks have all been removed, and so has it, at the site that
// they went to last. `listing` and `series` are all of that name.
Erasable erasable_keys(const Listing& listing, const std::vector<bucket::SeriesState>& series,
                       const std::set<bucket::TenantNotice>& notices);

}  // namespace millpond::restore
