// A *standby disk* is filled from the bucket, by a restore or by the follower of another site. Its
// contents are those of the snapshot that its record names. Its writable layer may hold a part of
// the next restore point, so it takes no client but the one that writes that, and no snapshot.
#pragma once

#include "protocol/meta/keys.h"
#include "protocol/meta/standby.pb.h"
#include "protocol/meta/tenants.pb.h"

namespace millpond::meta {

inline Prefix<pb::Following> followings() { return {"following/"}; }  // by tenant
// In place of a tenant's name, for the Following that takes up each new tenant of the bucket.
inline constexpr std::string_view kLaterTenants = "*";

// What a disk or a tenant is known by in the bucket, and at every site that restores it. Its name
// is only a label there. That of `default` is zero.
inline uint64_t first_id_of(const pb::Disk& disk) {
  return disk.first_id() != 0 ? disk.first_id() : disk.id();
}
inline uint64_t first_id_of(const pb::Tenant& tenant) {
  return tenant.first_id() != 0 ? tenant.first_id() : tenant.intent();
}

// Throws kDenied for a standby disk.
void refuse_standby(const pb::Disk& disk);

using Ancestry = google::protobuf::RepeatedPtrField<pb::SitePosition>;

// How a disk with that ancestry came to `site`. All zero if it has been nowhere else.
struct Takeover {
  uint32_t generation = 0;  // how often it has changed sites
  uint64_t number = 0;      // of the last site's snapshot that it goes on from
};
Takeover takeover_by(uint64_t site, const Ancestry& ancestry);

// For two of one disk at one site.
bool is_before(const pb::SitePosition& a, const pb::SitePosition& b);
// Whether it has that position, or a later one of the same site.
bool reaches(const Ancestry& ancestry, const pb::SitePosition& position);
// Makes it so. No site's generation goes back.
void advance(Ancestry& ancestry, const pb::SitePosition& position);
// Gives the disk at `site` that generation, unless it has a higher one.
void raise_generation(Ancestry& ancestry, uint64_t site, uint32_t generation);

}  // namespace millpond::meta
