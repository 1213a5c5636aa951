#include "manager/role/routes.h"

#include "manager/access/commands.h"
#include "manager/commands/backups.h"
#include "manager/commands/bulk_snapshots.h"
#include "manager/commands/busiest.h"
#include "manager/commands/checkpoint.h"
#include "manager/commands/clients.h"
#include "manager/commands/flatten.h"
#include "manager/commands/labels.h"
#include "manager/commands/lost_groups.h"
#include "manager/commands/offers.h"
#include "manager/commands/on_stop.h"
#include "manager/commands/protection.h"
#include "manager/commands/reaper.h"
#include "manager/commands/receiving.h"
#include "manager/commands/tenants.h"
#include "manager/commands/tokens.h"
#include "manager/commands/trash.h"
#include "manager/keys/erasure.h"
#include "manager/schedules/commands.h"
#include "protocol/admin/lifecycle_methods.h"
#include "protocol/admin/methods.h"
#include "protocol/admin/tenants.h"

namespace millpond::manager {
namespace {

void route_disks(const CommandRouter& router) {
  router.on(admin::kCreateDisk, create_disk);
  router.on(admin::kListDisks, list_disks);
  router.on(admin::kAttach, attach);
  router.on(admin::kDetach, detach);
  router.on(admin::kRemoveDisks, remove_disks);
  router.on(admin::kResize, resize);
  router.on(admin::kRename, rename);
  router.on(admin::kRollback, rollback);
  router.on(admin::kReset, reset);
  router.on(admin::kFlatten, flatten_disks);
  router.on(admin::kFlattenProgress, flatten_progress);
  router.on(admin::kCreateBackups, create_backups);
  router.on(admin::kCancelBackups, cancel_backups);
  router.on(admin::kBackupProgress, backup_progress);
  router.on(admin::kSetLimits, set_limits);
  router.on(admin::kAcceptLoss, accept_any_loss);
  router.on(admin::kMigrate, migrate);
  router.on(admin::kDisconnect, disconnect);
  router.on(admin::kRenew, renew);
  router.on(admin::kLabel, label_disks);
  router.on(admin::kProtect, protect);
  router.on(admin::kListTrash, list_trash);
  router.on(admin::kRestoreFromTrash, restore_from_trash);
  router.on(admin::kPurgeFromTrash, purge_from_trash);
  router.on(admin::kSetTrashTime, set_trash_time);
  router.on(admin::kSetOnStop, set_on_stop);
  router.on(admin::kVmStopped, reset_stopped);
}

void route_snapshots(const CommandRouter& router) {
  router.on(admin::kCreateSnapshot, create_snapshot);
  router.on(admin::kCreateSnapshots, create_snapshots);
  router.on(admin::kSnapshotEach, snapshot_each);
  router.on(admin::kRemoveFromEach, remove_from_each);
  router.on(admin::kAdopt, adopt);
  router.on(admin::kListSnapshots, list_snapshots);
  router.on(admin::kRemoveSnapshots, remove_snapshots);
  router.on(admin::kClone, clone);
  router.on(admin::kCreateSchedule, create_schedule);
  router.on(admin::kRemoveSchedule, remove_schedule);
  router.on(admin::kListSchedules, list_schedules);
}

void route_tenants(const CommandRouter& router) {
  router.on(admin::kCreateToken, create_token);
  router.on(admin::kRemoveToken, remove_token);
  router.on(admin::kListTokens, list_tokens);
  router.on(admin::kBeginKeyedCall, begin_keyed_call);
  router.on(admin::kEndKeyedCall, end_keyed_call);
  router.on(admin::kCreateTenant, create_tenant);
  router.on(admin::kSetTenant, set_tenant);
  router.on(admin::kRemoveTenant, remove_tenant);
  router.on(admin::kBusiestDisks, busiest_disks);
  router.on(admin::kOffer, offer);
  router.on(admin::kListOffers, list_offers);
  router.on(admin::kEraseTenant, remove_and_erase_tenant);
}

void route_standby(const CommandRouter& router) {
  router.on(admin::kHeldDisks, held_disks);
  router.on(admin::kBeginReceiving, begin_receiving);
  router.on(admin::kReceivingProgress, note_receiving_progress);
  router.on(admin::kFinishReceiving, finish_receiving);
  router.on(admin::kRenameFollowed, rename_followed);
  router.on(admin::kRemoveFollowed, remove_followed);
  router.on(admin::kDemote, demote);
  router.on(admin::kPromote, promote);
}

void route_cluster(const CommandRouter& router) {
  router.on(admin::kCheckProgress, check_progress);
  router.on(admin::kResumeDeletion, resume_deletion);
  router.on(admin::kDrainNode, drain_node);
  router.on(admin::kExcuseNode, excuse_node);
  router.on(admin::kReplaceLog, replace_log);
  router.on(admin::kRemoveNode, remove_node);
  router.on(admin::kSkipLogs, skip_logs);
  router.on(admin::kDrainHost, drain_host);
  router.on(admin::kRemoveHost, remove_host);
  router.on(admin::kAllowHost, access::allow_host);
  router.on(admin::kRevokeHost, access::revoke_host);
}

}  // namespace

void route_commands(const CommandRouter& router) {
  route_disks(router);
  route_snapshots(router);
  route_tenants(router);
  route_standby(router);
  route_cluster(router);
}

}  // namespace millpond::manager
