// Keeps the backups of a VM's disks in step, so that the bucket gets whole instants: see
// tools/bucket/instants.h.
#pragma once

#include <map>

#include "manager/schedules/own_snapshots.h"
#include "protocol/admin/backups.pb.h"

namespace millpond::manager {

class Mates {
 public:
  // For the run whose snapshots are named `snapshot`.
  Mates(const std::vector<ScheduledDisk>& disks, const std::string& snapshot);

  // The DISK@SNAPSHOT of an earlier run that a mate is still sending, or nothing. A backup that is
  // failing holds up no other.
  std::string awaited_by(const pb::Disk& disk) const;
  void add_to(pb::BackupJob& job, const pb::Disk& disk) const;

 private:
  struct Vm {
    std::vector<pb::Mate> disks;
    std::string awaited;
  };

  std::map<std::tuple<std::string, uint32_t, uint64_t>, Vm> vms_;  // by process
  std::map<DiskId, const Vm*> by_disk_;
};

}  // namespace millpond::manager
