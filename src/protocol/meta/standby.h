// A *standby disk* is filled from the bucket, by a restore or by the follower of another site. Its
// contents are those of the snapshot that its record names. Its writable layer may hold a part of
// the next restore point, so it takes no client but the one that writes that, and no snapshot.
#pragma once

#include "protocol/meta/keys.h"
#include "protocol/meta/standby.pb.h"

namespace millpond::meta {

inline Prefix<pb::Following> followings() { return {"following/"}; }  // by tenant

// Throws kDenied for a standby disk.
void refuse_standby(const pb::Disk& disk);

using Ancestry = google::protobuf::RepeatedPtrField<pb::SitePosition>;

// For two of one site.
bool is_before(const pb::SitePosition& a, const pb::SitePosition& b);
// Whether it has that position, or a later one of the same site.
bool reaches(const Ancestry& ancestry, const pb::SitePosition& position);
// Makes it so.
void advance(Ancestry& ancestry, const pb::SitePosition& position);

}  // namespace millpond::meta
