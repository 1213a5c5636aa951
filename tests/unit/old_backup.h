// Old backups of the metadata, in the simulated world.
#pragma once

#include "protocol/admin/recovery.h"
#include "runtime/rpc/network.h"
#include "sim/world/memory_store.h"

namespace millpond::sim {

inline pb::BackupRecords backup_of(const MemoryStore::Copy& copy, uint64_t command) {
  pb::BackupRecords records;
  records.set_command(command);
  records.set_revision(copy.revision);
  for (const auto& [key, history] : copy.keys) {
    if (history.empty() || !history.back().value) continue;
    pb::Entry& entry = *records.add_entries();
    entry.set_key(key);
    entry.set_value(*history.back().value);
    entry.set_revision(history.back().revision);
  }
  return records;
}

// `metadata recover --from`.
inline Task<pb::RecoverReply> recover_from(rpc::Network& network, std::string manager,
                                           MemoryStore::Copy backup, bool force) {
  pb::RecoverRequest request;
  request.set_id(network.env().random() | 1);
  request.set_force(force);
  const pb::BackupRecords records = backup_of(backup, request.id());
  request.set_backup_records(records.entries_size());
  // The manager may have just started.
  while (!co_await attempt(network.peer(manager).call(admin::kOfferBackup, records, 5s))) {
    co_await network.env().sleep(100ms);
  }
  co_return co_await network.peer(manager).call(admin::kRecover, request, 5min);
}

}  // namespace millpond::sim
