// Operators' commands that decide how long data lasts. Call them as those of methods.h.
#pragma once

#include "protocol/admin/lifecycle.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::admin {

// A protected disk is not removed, reset or rolled back, and a protected snapshot is not removed:
// those commands are refused with kBusy, even with force.
inline constexpr rpc::Method<pb::ProtectRequest, pb::Outcomes> kProtect{0x0aa8};

inline constexpr rpc::Method<pb::ListTrashRequest, pb::TrashList> kListTrash{0x0aa9};
// Throws kNotFound, or kExists if the name is taken.
inline constexpr rpc::Method<pb::TrashRequest, pb::AdminDone> kRestoreFromTrash{0x0aaa};
inline constexpr rpc::Method<pb::TrashRequest, pb::AdminDone> kPurgeFromTrash{0x0aab};
// For the whole cluster, and for disks that are removed from now on.
inline constexpr rpc::Method<pb::TrashTimeRequest, pb::AdminDone> kSetTrashTime{0x0aac};

// What becomes of clones when their VMs stop.
inline constexpr rpc::Method<pb::OnStopRequest, pb::Outcomes> kSetOnStop{0x0aad};
// Their VM has stopped, and was not saved: does to each disk what it is set to do then, if
// anything. Hosts call this too, for libvirt's VMs.
inline constexpr rpc::Method<pb::VmStoppedRequest, pb::Outcomes> kVmStopped{0x0ab0,
                                                                            rpc::kFromCheckedHosts};

// Removes a tenant with its disks and snapshots, and destroys its key. Refuses, with kBusy, while
// one of them is in use or protected, or another tenant's clones read them. It also takes a tenant
// that has been removed, and so may be repeated until nothing is outstanding.
inline constexpr rpc::Method<pb::EraseTenantRequest, pb::ErasureReport> kEraseTenant{0x0aae};

}  // namespace millpond::admin
