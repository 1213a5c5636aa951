#include "protocol/meta/stopped_vms.h"

#include <algorithm>

#include "protocol/meta/keys.h"
#include "protocol/meta/migration.h"

namespace millpond::meta {
namespace {

constexpr int kMostStoppedVms = 64;
constexpr size_t kListedIdBytes = 4;

// Whether that changed it.
bool remove_from(Processes& list, const std::optional<pb::Process>& vm) {
  const auto is_it = [&](const pb::Process& each) { return !vm || is_same_process(each, *vm); };
  const int before = list.size();
  list.erase(std::remove_if(list.begin(), list.end(), is_it), list.end());
  return list.size() != before;
}

pb::Process* find_stop(Processes& list, const pb::Process& vm) {
  const auto found = std::ranges::find_if(list, std::bind_front(is_same_process, std::cref(vm)));
  return found == list.end() ? nullptr : &*found;
}

bool has_list(const pb::Disk& disk) {
  return disk.has_stopped_vms() && disk.stopped_vms().incarnation() == disk.intent();
}

void set_stopped_vms(pb::Disk& disk, Processes processes) {
  if (processes.size() > kMostStoppedVms) processes.erase(processes.begin());
  disk.mutable_stopped_vms()->set_incarnation(disk.intent());
  *disk.mutable_stopped_vms()->mutable_processes() = std::move(processes);
}

Task<> change_in_snapshots(Client meta, DiskId disk, std::function<bool(Processes&)> change) {
  Reader reader(meta, Urgency::kUrgent);
  for (auto& [snapshot, revision] : co_await reader.list(snapshots(disk))) {
    if (!change(*snapshot.mutable_stopped_vms())) continue;
    Transaction transaction(meta, Urgency::kUrgent);
    transaction.expect(snapshots(disk) / snapshot.name(), revision);
    transaction.put(snapshots(disk) / snapshot.name(), snapshot);
    if (!co_await transaction.commit()) throw Error(Code::kStale, "a snapshot has changed");
  }
}

}  // namespace

const pb::Process& vm_of(const pb::Attachment& attachment) {
  return attachment.has_peer() ? attachment.peer() : attachment.client().process();
}

Processes stopped_vms(const pb::Disk& disk, LastRecord last) {
  const auto has_written = [&](const pb::Attachment& attachment) {
    return attachment.incarnation() == disk.intent() && may_have_written(attachment, last);
  };
  const bool is_void = disk.stopped_vms().incarnation() != disk.intent() ||
                       std::ranges::any_of(disk.attachments(), has_written);
  return is_void ? Processes() : disk.stopped_vms().processes();
}

Processes vms_of(const pb::Disk& disk) {
  Processes vms;
  const auto add_attached = [&](bool in_use) {
    for (const pb::Attachment& each : disk.attachments()) {
      if (each.kind() == pb::Attachment::VM && each.incarnation() == disk.intent() &&
          each.client().has_process() && is_in_use(disk, each) == in_use) {
        *vms.Add() = each.client().process();
      }
    }
  };
  add_attached(false);
  if (disk.stopped_vms().incarnation() == disk.intent())
    vms.MergeFrom(disk.stopped_vms().processes());
  add_attached(true);
  return vms;
}

bool awaits_reset(const pb::Disk& disk) {
  const auto is_running = [&](const pb::Attachment& each) {
    return kind_of(each) != pb::Attachment::TOOL && each.role() == pb::Attachment::WRITER &&
           each.incarnation() == disk.intent();
  };
  return disk.on_stop().reset() && (has_list(disk) || !vms_of(disk).empty() ||
                                    std::ranges::any_of(disk.attachments(), is_running));
}

void forget_stops(pb::Disk& disk) {
  if (disk.has_stopped_vms()) disk.mutable_stopped_vms()->clear_processes();
}

void note_stop(pb::Disk& disk, const pb::Attachment& attachment, LastRecord last) {
  if (attachment.incarnation() != disk.intent()) return;
  Processes processes = stopped_vms(disk, last);
  // One that came by name may be a VM.
  const bool may_be_vm = kind_of(attachment) != pb::Attachment::TOOL ||
                         (came_by_name(attachment) && may_have_written(attachment, last));
  const pb::Process& vm = vm_of(attachment);
  if (may_be_vm && vm.pid() != 0 && !attachment.went_back()) {
    remove_from(processes, vm);
    pb::Process& listed = *processes.Add() = vm;
    listed.set_serial(attachment.first_serial());
    listed.set_attachment(attachment.client().id().substr(0, kListedIdBytes));
  }
  // The VM has not written if the one whose stamp it inherited is still listed.
  const auto is_unspent = [&](const pb::InheritedStamp& each) {
    return is_same_process(each.heir(), vm) && find_stop(processes, each.stamp()) != nullptr;
  };
  if (std::ranges::any_of(disk.inherited_stamps(), is_unspent)) forget_heir(disk, vm);
  const bool has_run = may_be_vm && attachment.role() == pb::Attachment::WRITER;
  if (has_run || has_list(disk) || !processes.empty()) set_stopped_vms(disk, std::move(processes));
}

void note_doubt(pb::Disk& disk) {
  forget_stops(disk);
  for (pb::Attachment& attachment : *disk.mutable_attachments()) {
    if (is_in_use(disk, attachment)) attachment.set_went_back(true);
  }
}

void note_went_back(pb::Disk& disk) {
  end_attachments(disk);
  cancel_migration(disk);
  forget_stops(disk);
}

Task<> forget_stops_in_snapshots(Client meta, DiskId disk, std::optional<pb::Process> vm) {
  return change_in_snapshots(
      meta, disk, [vm = std::move(vm)](Processes& list) { return remove_from(list, vm); });
}

void vouch_for(pb::Disk& disk, const pb::Process& stamp, LastRecord last) {
  for (pb::Attachment& attachment : *disk.mutable_attachments()) {
    if (!is_same_process(vm_of(attachment), stamp)) continue;
    attachment.set_first_serial(stamp.serial());
    // Nothing else may show that a relayed client has exited.
    if (attachment.has_peer() && is_active(disk, attachment)) make_idle(disk, attachment, last);
    attachment.clear_peer();
  }
  if (!disk.has_stopped_vms()) return;
  if (pb::Process* listed = find_stop(*disk.mutable_stopped_vms()->mutable_processes(), stamp)) {
    listed->set_serial(stamp.serial());
    listed->set_memory(stamp.memory());
    listed->set_drives(stamp.drives());
    listed->set_written_from(stamp.written_from());
    listed->set_written_until(stamp.written_until());
  }
}

// A snapshot may list the VM from a time when it had only been cut off.
Task<> vouch_in_snapshots(Client meta, pb::Disk disk, pb::Process stamp) {
  const pb::Process* last = find_stop(*disk.mutable_stopped_vms()->mutable_processes(), stamp);
  if (last == nullptr) co_return;
  co_await change_in_snapshots(meta, disk.id(), [last](Processes& list) {
    pb::Process* listed = find_stop(list, *last);
    if (listed == nullptr || listed->attachment() != last->attachment()) return false;
    *listed = *last;
    return true;
  });
}

bool is_same_save(const pb::Process& file, const pb::Process& vouched) {
  if (file.memory() != 0 && vouched.memory() != 0) return file.memory() == vouched.memory();
  return vouched.written_from() != 0 && vouched.written_from() <= file.written_from() &&
         file.written_until() <= vouched.written_until();
}

void note_heir(pb::Disk& disk, const pb::Process& stamp, const pb::Process& heir) {
  auto& all = *disk.mutable_inherited_stamps();
  if (all.size() >= kMostStoppedVms) all.erase(all.begin());
  pb::InheritedStamp& added = *all.Add();
  *added.mutable_stamp() = stamp;
  *added.mutable_heir() = heir;
}

void forget_heir(pb::Disk& disk, const pb::Process& heir) {
  auto& all = *disk.mutable_inherited_stamps();
  const auto is_its = [&](const auto& each) { return is_same_process(each.heir(), heir); };
  all.erase(std::remove_if(all.begin(), all.end(), is_its), all.end());
}

void roll_back_stops(pb::Disk& disk, const pb::Snapshot& snapshot) {
  Processes processes = snapshot.stopped_vms();
  for (const pb::InheritedStamp& each : disk.inherited_stamps())
    remove_from(processes, each.stamp());
  if (!processes.empty()) set_stopped_vms(disk, std::move(processes));
}

}  // namespace millpond::meta
