// What managers say to hosts, and to each other, to have backups made.
#pragma once

#include "runtime/rpc/method.h"
#include "tools/offsite/backup_order.pb.h"

namespace millpond::offsite {

// Starts the snapshot's backup unless it is running, and answers when it ends or well within a
// second. No host with a credential may answer, so none is ever sent the secrets in it.
inline constexpr rpc::Method<pb::BackupOrder, pb::BackupReport> kBackUp{0x0b68};
// A host also stops a backup whose order has not been repeated for this long. That is enough for
// another manager to take it over.
inline constexpr rpc::Method<pb::BackupNotice, pb::BackupNotice> kStopBackup{0x0b69};
inline constexpr Duration kOrderLife = 15s;

inline constexpr rpc::Method<pb::BackupNotice, pb::BackupNotice> kBackupJobsChanged{0x0b6a};

}  // namespace millpond::offsite
