#include "manager/schedules/mates.h"

#include <algorithm>

#include "protocol/meta/standby.h"
#include "protocol/meta/stopped_vms.h"
#include "protocol/meta/vms.h"

namespace millpond::manager {

Mates::Mates(const std::vector<ScheduledDisk>& disks, const std::string& snapshot) {
  for (const ScheduledDisk& each : disks) {
    const pb::Attachment* writer = meta::find_writer(each.disk);
    const auto taken = std::ranges::find(each.snapshots, snapshot, &pb::Snapshot::name);
    if (writer == nullptr || taken == each.snapshots.end()) continue;
    const pb::Process& process = meta::vm_of(*writer);
    if (process.pid() == 0) continue;
    Vm& vm = vms_[{process.boot(), process.pid(), process.started()}];
    by_disk_[each.disk.id()] = &vm;
    pb::Mate& mate = vm.disks.emplace_back();
    mate.set_disk(meta::first_id_of(each.disk));
    mate.set_number(taken->number());
    if (!each.being_backed_up.empty() && each.being_backed_up != snapshot && !each.is_failing) {
      vm.awaited = each.disk.name() + "@" + each.being_backed_up;
    }
  }
  // No more have one instant.
  std::erase_if(by_disk_,
                [](const auto& each) { return each.second->disks.size() > meta::kMostDisksOfVm; });
}

std::string Mates::awaited_by(const pb::Disk& disk) const {
  const auto vm = by_disk_.find(disk.id());
  return vm == by_disk_.end() ? "" : vm->second->awaited;
}

void Mates::add_to(pb::BackupJob& job, const pb::Disk& disk) const {
  const auto vm = by_disk_.find(disk.id());
  if (vm == by_disk_.end()) return;
  for (const pb::Mate& mate : vm->second->disks) {
    if (mate.disk() != meta::first_id_of(disk)) *job.add_mates() = mate;
  }
}

}  // namespace millpond::manager
