// One tenant's disks, as the bucket and this cluster have them at one time. For one use.
#pragma once

#include "tools/restore/history.h"
#include "tools/restore/receiver.h"

namespace millpond::restore {

class TenantDisks {
 public:
  struct Summary {
    std::vector<std::string> received;
    std::vector<std::string> present;  // ordinary disks that have, or have had, their newest point
    Receiver::Failures failures;
  };

  TenantDisks(const Means& means, Receiver::Purpose purpose)
      : means_(means), receiver_(means, purpose) {}

  // Call it first. `site` is the operator's choice, or zero.
  Task<> read(std::string tenant, uint64_t site);

  bool is_empty() const { return newest_.empty(); }
  // As of its last point.
  pb::Tenant settings() const;
  // Whose keys its points need: its own, and its images'.
  std::set<std::string> tenants() const;
  // Names the disks of the bucket that are ordinary disks here.
  pb::DemoteRequest demotion() const;

  // Brings each disk that is absent or a standby to its newest point, and changes no other.
  Task<Summary> receive();

 private:
  const Means& means_;
  Receiver receiver_;
  Sites sites_;
  std::map<std::string, Points> points_;
  std::map<std::string, Result<pb::RestorePoint>> newest_;
};

}  // namespace millpond::restore
