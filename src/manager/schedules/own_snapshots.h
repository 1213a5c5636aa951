// Finding and removing the snapshots that a schedule has taken.
#pragma once

#include <vector>

#include "manager/commands/context.h"
#include "protocol/admin/schedules.h"

namespace millpond::manager {

uint64_t id_of(const pb::ScheduleSettings& schedule);
// Its runs are held to an era of this calendar, which ends when its settings do.
uint32_t calendar_of(const pb::ScheduleSettings& schedule);

struct ScheduledDisk {
  pb::Disk disk;
  std::vector<pb::Snapshot> snapshots{};  // the schedule's
  std::string being_backed_up{};          // the last of them that has a job
  bool is_failing = false;                // that job
};

Task<std::vector<pb::Disk>> covered_disks(meta::Reader& reader, pb::ScheduleSettings schedule);
Task<std::vector<ScheduledDisk>> find_own_snapshots(Env& env, meta::Reader& reader,
                                                    pb::ScheduleSettings schedule,
                                                    std::vector<pb::Disk> disks);

// Spares each that is protected, offered or cloned, that waits to be backed up, or that its disk's
// next backup starts from. Returns how many it removed.
Task<size_t> remove_unneeded(Context& context, std::vector<pb::Snapshot> snapshots);

}  // namespace millpond::manager
