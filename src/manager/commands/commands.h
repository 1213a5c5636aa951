// Operators' commands. protocol/admin/methods.h says what each does.
//
// Any of them may arrive twice, at two managers at once, or long after its sender gave up. So each
// acts on the ids that its names had at the intent's revision, and knows its own work by the
// intent's id. See era.h for attempts that were abandoned.
#pragma once

#include "manager/commands/converge.h"
#include "manager/commands/lookup.h"
#include "manager/commands/release.h"
#include "protocol/admin/loss.pb.h"

namespace millpond::manager {

// creation.cc
Task<pb::AdminDone> create_disk(Context& context, pb::CreateDiskRequest request);
Task<pb::CloneReply> clone(Context& context, pb::CloneRequest request);

// disks.cc
Task<pb::Outcomes> remove_disks(Context& context, pb::RemoveRequest request);
Task<pb::AdminDone> resize(Context& context, pb::ResizeRequest request);
Task<pb::AdminDone> rename(Context& context, pb::RenameRequest request);
Task<pb::Limits> set_limits(Context& context, pb::LimitsRequest request);
// As accept_loss, or has a disk whose destage waits for absent pools give those up, or clears
// a doubt of its last write.
Task<pb::AcceptLossReply> accept_any_loss(Context& context, pb::AcceptLossRequest request);

// migration.cc
Task<pb::Outcomes> migrate(Context& context, pb::MigrateRequest request);

// attachments.cc
Task<pb::Outcomes> attach(Context& context, pb::AttachRequest request);
Task<pb::Outcomes> detach(Context& context, pb::DetachRequest request);
Task<pb::Outcomes> disconnect(Context& context, pb::DetachRequest request);
Task<pb::AdminDone> accept_loss(Context& context, pb::AcceptLossRequest request);

// snapshots.cc
Task<pb::AdminDone> create_snapshot(Context& context, pb::SnapshotRequest request);
// Ignores the path in the request.
Task<> snapshot_resolved(Context& context, pb::SnapshotRequest request, pb::Disk seen,
                         std::string name);
Task<pb::Outcomes> remove_snapshots(Context& context, pb::RemoveRequest request);
Task<> end_exports_of_removed(Context& context, DiskId any);  // after snapshots' removal
Task<pb::AdminDone> rollback(Context& context, pb::SnapshotRequest request);
Task<pb::Outcomes> reset(Context& context, pb::ResetRequest request);
// To the snapshot, or else to its removed origin. The disk does not shrink.
Task<> reset_at_stop(Context& context, pb::Disk seen, std::optional<SeenSnapshot> to,
                     uint64_t intent, std::string token);
// A disk becomes a clone of another's snapshot, and at one of its own is again what it was then.
Task<> set_origin(meta::Reader& reader, pb::Disk& disk, const SeenSnapshot& target);

// group_snapshot.cc
Task<pb::AdminDone> create_snapshots(Context& context, pb::GroupSnapshotRequest request);

// adoption.cc
Task<pb::AdminDone> adopt(Context& context, pb::AdoptRequest request);
// Whether nothing was written between `base` and `top`.
Task<bool> adds_nothing_to(meta::Reader& reader, pb::Layer top, LayerId base);

// listing.cc
Task<pb::DiskList> list_disks(Context& context, pb::ListDisksRequest request);
Task<pb::DiskInfo> disk_info(Context& context, pb::DiskInfoRequest request);
Task<pb::SnapshotList> list_snapshots(Context& context, pb::DiskInfoRequest request);

// members.cc
Task<pb::AdminDone> drain_node(Context& context, pb::MemberRequest request);
Task<pb::AdminDone> excuse_node(Context& context, pb::MemberRequest request);
Task<pb::AdminDone> replace_log(Context& context, pb::MemberRequest request);
Task<pb::AdminDone> skip_logs(Context& context, pb::MemberRequest request);
Task<pb::AdminDone> remove_node(Context& context, pb::MemberRequest request);
Task<pb::Outcomes> drain_host(Context& context, pb::MemberRequest request);
Task<pb::AdminDone> remove_host(Context& context, pb::MemberRequest request);
Task<pb::AdminDone> resume_deletion(Context& context, pb::ResumeDeletionRequest request);
Task<pb::CheckReport> check(Context& context, pb::CheckRequest request);

}  // namespace millpond::manager
