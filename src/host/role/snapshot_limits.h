// Holds the readers of snapshots to their tenant's limits for a disk. All connections to one disk's
// snapshots share one allowance, which outlasts them until it owes nothing. Owned by the loop.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "protocol/meta/client.h"
#include "storage/admission/limiter.h"

namespace millpond::host {

class SnapshotLimits {
 public:
  class Allowance {
   public:
    Allowance(meta::Client meta, std::string tenant)
        : meta_(meta), tenant_(std::move(tenant)), limiter_(meta.env) {}

    // Reads the tenant's present limits.
    Task<> refresh();
    admission::Limiter& limiter() { return limiter_; }

   private:
    meta::Client meta_;
    std::string tenant_;
    std::pair<uint64_t, uint64_t> limits_;
    admission::Limiter limiter_;
  };

  explicit SnapshotLimits(meta::Client meta) : meta_(meta) {}

  Task<std::shared_ptr<Allowance>> of(DiskId disk, std::string tenant);

 private:
  meta::Client meta_;
  std::map<DiskId, std::shared_ptr<Allowance>> allowances_;
};

}  // namespace millpond::host
