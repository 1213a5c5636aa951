// What commands do for the sake of other sites, which know of this one only through the bucket.
#pragma once

#include "manager/commands/context.h"
#include "protocol/admin/backups.h"

namespace millpond::manager {

// Has `transaction` leave a notice for the bucket, if that may have points of the disk.
Task<> leave_notice(Context& context, meta::Reader& reader, meta::Transaction& transaction,
                    const pb::Disk& disk, pb::DiskNotice::Fate fate, bool takes_over = false);

// This site's removals of its copies of those disks count from now on as a successor's.
Task<> take_over_removals(Context& context, std::vector<uint64_t> first_ids);

// Every change by a follower has this, so none comes after a promotion has begun. Throws kBusy.
// Any other caller names no tenant.
Task<> expect_following(meta::Reader& reader, meta::Transaction& transaction,
                        std::string_view tenant);

}  // namespace millpond::manager
