// The one thing that crosses tenants: a snapshot that its tenant offers to others, who may then
// clone it or reset a disk to it. To them, one that is not offered is as one that does not exist.
#pragma once

#include "manager/commands/lookup.h"
#include "protocol/admin/tenants.pb.h"

namespace millpond::manager {

Task<pb::AdminDone> offer(Context& context, pb::OfferRequest request);
Task<pb::OfferList> list_offers(Context& context, pb::ListOffersRequest request);

// Throws kInvalid unless both are full names in one tenant.
void require_same_tenant(std::string_view name, std::string_view other);

// Unwraps the look-up of `path` for the disk `name`, with an error that its tenant may hear.
SeenSnapshot seen_by(std::string_view name, std::string_view path, Result<SeenSnapshot> found);

// Throws as seen_by does, unless the disk `name` could start from the snapshot as the command
// began. Call it before any other check, whose refusal would show that the snapshot exists.
Task<> require_offered(Context& context, pb::Intent intent, SeenSnapshot seen, std::string name);

// Has `transaction` expect that the snapshot is the tenant's own, or offered to it. Throws
// kNotFound if it is neither.
Task<> expect_offered(meta::Reader& reader, meta::Transaction& transaction, SeenSnapshot seen,
                      std::string tenant);

}  // namespace millpond::manager
