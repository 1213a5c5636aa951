// The changes to standby disks: see protocol/meta/standby.h. Call these through admin::Client.
#pragma once

#include "protocol/admin/receiving.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::admin {

inline constexpr rpc::Method<pb::HeldDisksRequest, pb::HeldDisks> kHeldDisks{0x0b80};
inline constexpr rpc::Method<pb::AdminDone, pb::LostSnapshots> kLostSnapshots{0x0b98};

// Readies a standby disk for a point, or makes one, and cuts off whoever was writing it. Throws
// kExists for any other disk, and kBusy if it is at another point than the caller has seen.
inline constexpr rpc::Method<pb::BeginReceivingRequest, pb::BeginReceivingReply> kBeginReceiving{
    0x0b81};
// These two throw kBusy if another command has begun on the disk since, or promoted it.
inline constexpr rpc::Method<pb::ReceivingProgressRequest, pb::AdminDone> kReceivingProgress{
    0x0b82};
inline constexpr rpc::Method<pb::FinishReceivingRequest, pb::AdminDone> kFinishReceiving{0x0b83};

// As kRename and kRemoveDisks, for a follower: they throw kBusy unless the tenant is followed.
inline constexpr rpc::Method<pb::RenameRequest, pb::AdminDone> kRenameFollowed{0x0b8e};
inline constexpr rpc::Method<pb::RemoveRequest, pb::Outcomes> kRemoveFollowed{0x0b8f};

// Makes disks standbys, unless they are in use. One that has changed since its point gets the
// snapshot, and its outcome a warning.
inline constexpr rpc::Method<pb::DemoteRequest, pb::Outcomes> kDemote{0x0b84};
// Makes standbys ordinary disks, each at its last whole point. One with none fails with kNotFound.
inline constexpr rpc::Method<pb::PromoteRequest, pb::Outcomes> kPromote{0x0b85};

}  // namespace millpond::admin
