// Gives the bucket the notices that the metadata has and it lacks: of disks that were removed,
// given up or taken here. A disk that is only missing, as after a forced recovery, has none.
#pragma once

#include "protocol/admin/backups.h"
#include "protocol/meta/standby.h"
#include "tools/offsite/access.h"
#include "tools/offsite/shared_look.h"

namespace millpond::offsite {

bucket::Notice notice_from(const pb::DiskNotice& left, uint64_t site);
// For a disk that is at its site against that site's last notice. It may have come back from the
// trash, or with older metadata. `standby` is null for an ordinary disk.
std::optional<bucket::Notice> correction_of(const bucket::Notice& last, const pb::Standby* standby,
                                            const meta::Ancestry& ancestry);

class RemovalNotes {
 public:
  RemovalNotes(manager::Context& context, std::optional<bucket::Options> options)
      : context_(context), options_(std::move(options)) {}

  // For a job whose point is whole. Returns once the bucket has every notice from before `asked`,
  // and that of the point's own disk if it is the image of a removed one.
  Task<> cover(pb::BackupJob job, Time asked);
  // Brings them by itself while `leads()`.
  Task<> keep_up(std::function<bool()> leads);

 private:
  Task<> compare();
  Task<> compare_if_due();

  manager::Context& context_;
  const std::optional<bucket::Options> options_;
  BucketClient bucket_{context_.env()};
  SharedLook look_{context_.env()};
  meta::Bookmark compared_at_;
  Time next_comparison_ = Time::min();  // though nothing has changed here
};

}  // namespace millpond::offsite
