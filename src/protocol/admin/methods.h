// What operators ask of a manager. Call these through admin::Client. An Error's message is written
// for the operator.
#pragma once

#include "protocol/admin/admin.pb.h"
#include "protocol/admin/loss.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::admin {

// Shows that a manager is alive and, if it is asked for a revision, that it reaches etcd.
inline constexpr rpc::Method<pb::HelloRequest, pb::HelloReply> kHello{0x0601,
                                                                      rpc::kFromCheckedHosts};
// Starts a new era, so that no earlier attempt at any command can still commit.
inline constexpr rpc::Method<pb::HelloRequest, pb::HelloReply> kStartEra{0x0602};

inline constexpr rpc::Method<pb::CreateDiskRequest, pb::AdminDone> kCreateDisk{0x0610};
inline constexpr rpc::Method<pb::ListDisksRequest, pb::DiskList> kListDisks{0x0611};
inline constexpr rpc::Method<pb::DiskInfoRequest, pb::DiskInfo> kDiskInfo{0x0612};
inline constexpr rpc::Method<pb::AttachRequest, pb::Outcomes> kAttach{0x0613,
                                                                      rpc::kFromCheckedHosts};
// Returns once the disks' logs are destaged. A disk with no owner is left as it is.
inline constexpr rpc::Method<pb::DetachRequest, pb::Outcomes> kDetach{0x0614};
// Refuses, with kBusy, a disk that has a client or a snapshot.
inline constexpr rpc::Method<pb::RemoveRequest, pb::Outcomes> kRemoveDisks{0x0615};
// Only grows.
inline constexpr rpc::Method<pb::ResizeRequest, pb::AdminDone> kResize{0x0616};
inline constexpr rpc::Method<pb::RenameRequest, pb::AdminDone> kRename{0x0617};
// Restores the snapshot's contents and size. Refuses, with kBusy, a disk that has a client.
inline constexpr rpc::Method<pb::SnapshotRequest, pb::AdminDone> kRollback{0x0618};
// As a rollback, for many disks and to a snapshot of any disk.
inline constexpr rpc::Method<pb::ResetRequest, pb::Outcomes> kReset{0x0619};
inline constexpr rpc::Method<pb::LimitsRequest, pb::Limits> kSetLimits{0x061a};
// Lets a disk serve again without the log records that it lost, or clears a doubt of its last.
inline constexpr rpc::Method<pb::AcceptLossRequest, pb::AcceptLossReply> kAcceptLoss{0x061b};
// Lets a host read the disks while they are in use elsewhere, and take each by writing to it.
inline constexpr rpc::Method<pb::MigrateRequest, pb::Outcomes> kMigrate{0x061c};
// Closes the disks' connections. Their clients keep their attachments.
inline constexpr rpc::Method<pb::DetachRequest, pb::Outcomes> kDisconnect{0x061e};
// Keeps a temporary disk or snapshot, which managers remove once this stops. Throws kNotFound if
// there is none. See protocol/admin/renewal.h.
inline constexpr rpc::Method<pb::RenewalRequest, pb::AdminDone> kRenew{0x061d};

inline constexpr rpc::Method<pb::SnapshotRequest, pb::AdminDone> kCreateSnapshot{0x0620};
inline constexpr rpc::Method<pb::DiskInfoRequest, pb::SnapshotList> kListSnapshots{0x0621};
inline constexpr rpc::Method<pb::RemoveRequest, pb::Outcomes> kRemoveSnapshots{0x0622};
// If any of the names is taken, throws kExists and makes none.
inline constexpr rpc::Method<pb::CloneRequest, pb::CloneReply> kClone{0x0623};
// Takes all at one instant, or none. Throws kBusy if their writes cannot all be paused together.
inline constexpr rpc::Method<pb::GroupSnapshotRequest, pb::AdminDone> kCreateSnapshots{0x0624};
// Ends the import of a backup in one commit: a staged disk becomes a snapshot, and the contents, of
// another. Refuses, with kBusy, a disk that has a client or has changed since the base.
inline constexpr rpc::Method<pb::AdoptRequest, pb::AdminDone> kAdopt{0x0625};

// Answers while etcd is down too. It also serves `node ls`.
inline constexpr rpc::Method<pb::StatusRequest, pb::ClusterStatus> kStatus{0x0630};
inline constexpr rpc::Method<pb::CheckRequest, pb::CheckReport> kCheck{0x0631};
// Returns at once: NodeStatus.groups falls to zero as the data moves.
inline constexpr rpc::Method<pb::MemberRequest, pb::AdminDone> kDrainNode{0x0632};
// Forgets a node for good. It must be drained, or else down.
inline constexpr rpc::Method<pb::MemberRequest, pb::AdminDone> kRemoveNode{0x0633};
// Marks a host as draining, and detaches its disks: there is an outcome for each.
inline constexpr rpc::Method<pb::MemberRequest, pb::Outcomes> kDrainHost{0x0660};
// Forgets a host that is down and owns no disks.
inline constexpr rpc::Method<pb::MemberRequest, pb::AdminDone> kRemoveHost{0x0634};
// After a restore of the metadata: lets the cleaner delete whatever the restored records do not
// name.
inline constexpr rpc::Method<pb::ResumeDeletionRequest, pb::AdminDone> kResumeDeletion{0x0635};
// The two steps of `start-without`. The first has a manager that has started serve the metadata,
// though those machines' nodes have not confirmed it. The second has takeovers skip the logs of one
// machine, and throws kBusy if it is up.
inline constexpr rpc::Method<pb::TrustRequest, pb::AdminDone> kTrustMetadata{0x0671};
inline constexpr rpc::Method<pb::MemberRequest, pb::AdminDone> kSkipLogs{0x0672};
// Puts off the rebuilding of a node's copies until it has restarted, or the time has passed.
inline constexpr rpc::Method<pb::MemberRequest, pb::AdminDone> kExcuseNode{0x0636};
// Lets a node format a blank log in place of its own, at its present or its next start.
inline constexpr rpc::Method<pb::MemberRequest, pb::AdminDone> kReplaceLog{0x0665};

// For those who show health and problems, and so can tell "unknown" from "none".
inline pb::StatusRequest health_request() {
  pb::StatusRequest request;
  request.set_even_without_members(true);
  return request;
}

}  // namespace millpond::admin
