// One tenant's disks, as the bucket and this cluster have them at one time. For one use.
#pragma once

#include "tools/restore/history.h"
#include "tools/restore/receiver.h"

namespace millpond::restore {

// This cluster knows better than the bucket what it has, and what it has removed.
void add_own_notices(bucket::Notices& notices, const pb::HeldDisks& here);

// `point` for the disk itself, which `site` takes over or holds already, or else has a copy of.
Wanted wanted_at(uint64_t site, const BucketDisk& disk, std::string name, pb::RestorePoint point,
                 bool takes_over);

// Whether that standby is at a later point than its disk's newest, which the bucket has lost.
bool is_past_newest(const pb::HeldDisk& standby, const BucketDisk& disk);

class TenantDisks {
 public:
  struct Summary {
    std::vector<std::string> received;
    std::vector<std::string> ready;    // those, and the standbys that were at their newest point
    std::vector<std::string> present;  // ordinary disks that have, or have had, their newest point
    std::vector<std::string> removed;  // at their site. Each has its name here, if it has one
    std::vector<std::string> without_mates;  // as in BucketDisk
    // What is left to do after a restore: for the disks that are taken over, and for the copies.
    pb::PromoteRequest takeover;
    pb::PromoteRequest copies;
    Receiver::Failures failures;
  };

  TenantDisks(const Means& means, Receiver::Purpose purpose)
      : means_(means), purpose_(purpose), receiver_(means, purpose) {}

  // Call it first. `site` is the operator's choice, and `pinned` an earlier `choice().id`, or zero.
  Task<> read(std::string tenant, uint64_t site, uint64_t pinned = 0);
  // Has it take the removed disks for present ones.
  void take_removed();
  // Has it take the disks over.
  void take_over() { takes_over_ = true; }

  const TenantChoice& choice() const { return choice_; }
  bool is_empty() const { return is_empty_; }
  bool is_follower() const { return purpose_ == Receiver::Purpose::kFollow; }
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
  bool takes_over(uint64_t id, const BucketDisk& disk) const;
  bool has_had_newest(const pb::HeldDisk& here, const BucketDisk& disk) const;
  void add_promotion(uint64_t id, const BucketDisk& disk, Summary& summary) const;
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
  bool is_empty_ = true;
  bool takes_over_ = false;
  Sites sites_;
  TenantChoice choice_;
  BucketDisks disks_;
  BucketDisks namesakes_;  // what its disks' sites hold of another tenant of its name
  std::set<uint64_t> revived_;
};

}  // namespace millpond::restore
