// What commands do for the sake of other sites, which know of this one only through the bucket.
#pragma once

#include "manager/commands/context.h"
#include "protocol/admin/backups.h"

namespace millpond::manager {

// Whether the site succeeds the one that it has a disk from. One that does not has a *copy*.
enum class Claim : uint8_t { kAsBefore, kNone, kTakesOver };

// What the site says of the disk now. `last` is its last word, or empty. `taken` is the identity of
// the point that the disk has just come with, or zero.
pb::DiskNotice next_notice(pb::DiskNotice last, uint64_t site, const pb::Disk& disk,
                           pb::DiskNotice::Fate fate, Claim claim, uint64_t taken);

// Has `transaction` leave that for the bucket, if that may have points of the disk.
Task<> leave_notice(Context& context, meta::Reader& reader, meta::Transaction& transaction,
                    const pb::Disk& disk, pb::DiskNotice::Fate fate, Claim claim = Claim::kAsBefore,
                    uint64_t taken = 0);

inline bool is_of_copy(const pb::DiskNotice& notice) {
  return notice.generation() != 0 && !notice.took_over();
}
// Why an ordinary disk gets no backups: only its holder makes them. Nothing unless it is a copy.
Task<std::optional<Error>> refusal_of_copy(meta::Reader& reader, const pb::Disk& disk);

// This site's removals of its copies of those disks count from now on as a successor's.
Task<> take_over_removals(Context& context, std::vector<uint64_t> first_ids);

// Every change by a follower has this, so none comes after a promotion has begun. Throws kBusy.
// Any other caller names no tenant.
Task<> expect_following(meta::Reader& reader, meta::Transaction& transaction,
                        std::string_view tenant);

}  // namespace millpond::manager
