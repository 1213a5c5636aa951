#include "protocol/meta/stopped_vms.h"

#include <algorithm>

#include "protocol/meta/keys.h"
#include "protocol/meta/migration.h"

namespace millpond::meta {
namespace {

constexpr int kMostStoppedVms = 64;

// Whether that changed it.
bool remove_from(Processes& list, const std::optional<pb::Process>& vm) {
  const auto is_it = [&](const pb::Process& each) { return !vm || is_same_process(each, *vm); };
  const int before = list.size();
  list.erase(std::remove_if(list.begin(), list.end(), is_it), list.end());
  return list.size() != before;
}

// Likewise.
bool raise_serial(Processes& list, const pb::Process& vm) {
  const auto found = std::ranges::find_if(list, std::bind_front(is_same_process, std::cref(vm)));
  if (found == list.end() || found->serial() >= vm.serial()) return false;
  found->set_serial(vm.serial());
  return true;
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

Processes stopped_vms(const pb::Disk& disk, LastRecord last) {
  const auto has_written = [&](const pb::Attachment& attachment) {
    return attachment.incarnation() == disk.intent() && may_have_written(attachment, last);
  };
  const bool is_void = disk.stopped_vms().incarnation() != disk.intent() ||
                       std::ranges::any_of(disk.attachments(), has_written);
  return is_void ? Processes() : disk.stopped_vms().processes();
}

void set_stopped_vms(pb::Disk& disk, Processes processes) {
  disk.clear_stopped_vms();
  if (processes.empty()) return;
  if (processes.size() > kMostStoppedVms) processes.erase(processes.begin());
  disk.mutable_stopped_vms()->set_incarnation(disk.intent());
  *disk.mutable_stopped_vms()->mutable_processes() = std::move(processes);
}

void note_stop(pb::Disk& disk, const pb::Attachment& attachment, LastRecord last) {
  if (attachment.incarnation() != disk.intent()) return;
  Processes processes = stopped_vms(disk, last);
  // One that came by name may be a VM that has run since 0.6.0.
  const bool may_be_vm = attachment.kind() == pb::Attachment::VM ||
                         (came_by_name(attachment) && may_have_written(attachment, last));
  const pb::Client& client = attachment.client();
  if (may_be_vm && client.has_process() && !attachment.went_back() &&
      !is_among(client, processes)) {
    (*processes.Add() = client.process()).set_serial(attachment.first_serial());
  }
  set_stopped_vms(disk, std::move(processes));
}

void note_doubt(pb::Disk& disk) {
  disk.clear_stopped_vms();
  for (pb::Attachment& attachment : *disk.mutable_attachments()) {
    if (is_in_use(disk, attachment)) attachment.set_went_back(true);
  }
}

void note_went_back(pb::Disk& disk) {
  end_attachments(disk);
  cancel_migration(disk);
  disk.clear_stopped_vms();
}

void forget_stops(pb::Disk& disk, const std::optional<pb::Process>& vm) {
  if (disk.has_stopped_vms()) remove_from(*disk.mutable_stopped_vms()->mutable_processes(), vm);
}

Task<> forget_stops_in_snapshots(Client meta, DiskId disk, std::optional<pb::Process> vm) {
  return change_in_snapshots(
      meta, disk, [vm = std::move(vm)](Processes& list) { return remove_from(list, vm); });
}

void void_stamps(pb::Disk& disk, const pb::Process& vm) {
  if (disk.has_stopped_vms()) raise_serial(*disk.mutable_stopped_vms()->mutable_processes(), vm);
  for (pb::Attachment& attachment : *disk.mutable_attachments()) {
    if (!is_same_process(attachment.client().process(), vm)) continue;
    attachment.set_first_serial(std::max(attachment.first_serial(), vm.serial()));
  }
}

Task<> void_stamps_in_snapshots(Client meta, DiskId disk, pb::Process vm) {
  return change_in_snapshots(
      meta, disk, [vm = std::move(vm)](Processes& list) { return raise_serial(list, vm); });
}

}  // namespace millpond::meta
