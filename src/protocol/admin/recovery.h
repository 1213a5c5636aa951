// Filling etcd from the nodes' copy of the metadata. Call it as the commands of methods.h.
#pragma once

#include "protocol/admin/admin.pb.h"
#include "protocol/admin/recovery.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::admin {

// Returns once the recovered metadata is served, and has been copied to the nodes again.
inline constexpr rpc::Method<pb::RecoverRequest, pb::RecoverReply> kRecover{0x0b10};
// To each manager, before that.
inline constexpr rpc::Method<pb::BackupRecords, pb::AdminDone> kOfferBackup{0x0b11};
// Members of etcd keep asking each manager whether a recovery waits for an empty etcd.
inline constexpr rpc::Method<pb::FreshStart, pb::FreshStart> kFreshStart{0x0b12};
// Returns once this manager does nothing more for that command.
inline constexpr rpc::Method<pb::RecoveryWithdrawal, pb::AdminDone> kWithdrawRecovery{0x0b13};

}  // namespace millpond::admin
