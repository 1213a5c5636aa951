// One tenant's disks, as the bucket and this cluster have them at one time. For one use.
#pragma once

#include "tools/restore/history.h"
#include "tools/restore/receiver.h"

namespace millpond::restore {

// The highest of their snapshots' numbers.
uint64_t last_number_in(const Points& points);

class TenantDisks {
 public:
  struct Summary {
    std::vector<std::string> received;
    std::vector<std::string> present;  // ordinary disks that have, or have had, their newest point
    std::vector<std::string> removed;  // at their site. Each has its name here, if it has one
    std::vector<uint64_t> removed_ids;
    std::vector<std::string> revived;  // the same disks, after `take_removed`
    Receiver::Failures failures;
  };

  TenantDisks(const Means& means, Receiver::Purpose purpose)
      : means_(means), purpose_(purpose), receiver_(means, purpose) {}

  // Call it first. `site` is the operator's choice, and `pinned` an earlier `choice().id`, or zero.
  Task<> read(std::string tenant, uint64_t site, uint64_t pinned = 0);
  // Has it take the removed disks for present ones.
  void take_removed();

  const TenantChoice& choice() const { return choice_; }
  bool is_empty() const { return disks_.empty(); }
  bool has_only_removed() const;
  bool is_here() const { return is_here_; }
  // As of its last point.
  pb::Tenant settings() const;
  // Whose keys its points need: its own, and those of the layers below them.
  std::set<std::string> tenants() const;
  // Names the disks of the bucket that are ordinary disks here.
  pb::DemoteRequest demotion() const;

  // Brings each disk that is absent or a standby to its newest point and its last name, and
  // removes the standbys of removed disks. It changes no other.
  Task<Summary> receive();

 private:
  bool is_follower() const { return purpose_ == Receiver::Purpose::kFollow; }
  Task<> look_here();
  const pb::HeldDisk* held(uint64_t id) const;
  Task<bool> remove_standbys();
  Task<bool> rename_standbys();
  Task<bool> rename(const pb::HeldDisk& disk, std::string from, std::string to);
  void plan(uint64_t id, const BucketDisk& disk, std::vector<Wanted>& wanted,
            Summary& summary) const;

  const Means& means_;
  const Receiver::Purpose purpose_;
  Receiver receiver_;
  std::string tenant_;
  bool is_here_ = false;
  Sites sites_;
  TenantChoice choice_;
  BucketDisks disks_;
  std::set<uint64_t> revived_;
};

}  // namespace millpond::restore
