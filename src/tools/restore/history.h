// What a tenant's restore points say: which disks it has, and which point of each is its newest.
// Disks and tenants go by their first ids. Their names may have been others' too.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "protocol/meta/standby.h"
#include "runtime/base/error.h"
#include "tools/bucket/repository.h"
#include "tools/restore/judge.h"

namespace millpond::restore {

struct Sites {
  uint64_t own = 0;
  uint64_t chosen = 0;  // by an operator; zero for none
};

// Whether the names in `point` were read before those in `other`. That decides only who gets one.
bool is_named_before(const pb::RestorePoint& point, const pb::RestorePoint& other);

// Whether `other` has the better claim to a name that both have. A removed image's has none.
bool yields_name(const pb::RestorePoint& point, const pb::RestorePoint& other);

// For a disk that cannot have `name`.
std::string spare_name(const std::string& name, uint64_t id);

struct BucketDisk {
  // Its points go only once no site that wrote its newest still has it.
  bool may_be_freed() const;

  Points points{};
  bucket::Notices::OfDisk notices{};
  Verdict verdict{};
  std::string name{};  // its last, or a spare one if another disk has had that since
  // The verdict's head, or an earlier point if that is of its VM's newest whole instant.
  Result<pb::RestorePoint> newest{};
  bool lacks_mate = false;       // no instant of its VM is whole
  std::optional<Error> doubt{};  // a point that cannot be opened may be newer
  bool is_removed = false;
};
using BucketDisks = std::map<uint64_t, BucketDisk>;  // by first id

struct Listing {
  static Listing read(bucket::Repository& repository, const bucket::Selection& selection);

  Points points{};
  std::vector<bucket::Verified::Fault> faults{};
  bucket::Notices notices{};
};
// Those that have points. `chosen` is as in `judge`.
BucketDisks disks_in(const Listing& listing, uint64_t chosen = 0);

// The tenants whose name their site has since given to another.
std::set<uint64_t> former_tenants(const Points& points);

// Which of the tenants that have had one name is meant.
struct TenantChoice {
  uint64_t id = 0;
  bool is_adopted = false;  // this cluster's tenant of that name is to take the id
};
// `points` have one or more of each key of each site. `here` is this cluster's tenant, or an empty
// record. `pinned` is an earlier choice, or zero. Throws kInvalid if an operator must choose.
TenantChoice choose_tenant(const Points& points, const pb::Tenant& here, Sites sites,
                           uint64_t pinned = 0);
// Whether the tenant has a disk that was not removed. Then neither was it, though its site has
// given its name to another: a recovery has forgotten it.
bool has_lasting_disk(const BucketDisks& disks, uint64_t tenant);
// Keeps the disks that have a point of that tenant, or none that opens. Gives those of the others
// that have not been removed.
BucketDisks keep_tenant(BucketDisks& disks, uint64_t id);
// For one of those.
Error is_a_namesakes(const BucketDisk& disk);

}  // namespace millpond::restore
