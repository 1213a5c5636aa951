// What a tenant's restore points say: which disks it has, and which point of each is its newest.
// Disks and tenants go by their first ids. Their names may have been others' too.
//
// Clocks of different sites are never compared. A point *covers* the earlier ones of its own site,
// and those that its ancestry reaches. If two points are covered by no other, the history has
// forked.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "protocol/meta/standby.h"
#include "runtime/base/error.h"
#include "tools/bucket/repository.h"

namespace millpond::restore {

using Points = std::vector<pb::RestorePoint>;

struct Sites {
  uint64_t own = 0;
  uint64_t chosen = 0;  // by an operator; zero for none
};

bool covers(const pb::RestorePoint& point, const pb::RestorePoint& other);

// Of a disk that goes on from `point`.
meta::Ancestry ancestry_after(const pb::RestorePoint& point);

// `points` are one disk's, and at least one. Throws kInvalid if an operator must choose.
const pb::RestorePoint& newest_of(const Points& points, Sites sites);

// Whether the names in `point` were read before those in `other`. That decides only who gets one.
bool is_named_before(const pb::RestorePoint& point, const pb::RestorePoint& other);

// For a disk that cannot have `name`.
std::string spare_name(const std::string& name, uint64_t id);

struct BucketDisk {
  Points points{};
  std::string name{};  // its last, or a spare one if another disk has had that since
  Result<pb::RestorePoint> newest{};
  std::optional<Error> doubt{};  // a point that cannot be opened may be newer
  bool is_removed = false;       // see "Notices" in docs/dev/formats/bucket.md
};
using BucketDisks = std::map<uint64_t, BucketDisk>;  // by first id

struct Listing {
  static Listing read(bucket::Repository& repository, const bucket::Selection& selection);

  Points points{};
  std::vector<bucket::Verified::Fault> faults{};
  bucket::Notices notices{};
  // Each tenant with the sites that have backed up a disk which they took from another.
  std::set<std::pair<std::string, uint64_t>> backing_up{};
};
BucketDisks disks_in(const Listing& listing, Sites sites);

// Which of the tenants that have had one name is meant.
struct TenantChoice {
  uint64_t id = 0;
  bool is_adopted = false;  // this cluster's tenant of that name is to take the id
};
// `points` have one or more of each key of each site. `here` is this cluster's tenant, or an empty
// record. `pinned` is an earlier choice, or zero. Throws kInvalid if an operator must choose.
TenantChoice choose_tenant(const Points& points, const pb::Tenant& here, Sites sites,
                           uint64_t pinned = 0);
// Keeps the disks that have a point of that tenant, or none that opens.
void keep_tenant(BucketDisks& disks, uint64_t id);

}  // namespace millpond::restore
