#include "protocol/meta/last_backup.h"

#include <algorithm>

namespace millpond::meta {
namespace {

Task<> change_last_backup(Client client, std::function<void(pb::LastBackup&)> change) {
  for (;;) {
    Reader reader(client);
    auto [record, revision] =
        (co_await reader.get(last_backup_key())).value_or(Versioned<pb::LastBackup>{});
    const std::string before = record.SerializeAsString();
    change(record);
    if (record.SerializeAsString() == before) co_return;
    Transaction transaction(client);
    transaction.expect(last_backup_key(), revision);
    transaction.put(last_backup_key(), record);
    if (co_await transaction.commit()) co_return;
  }
}

}  // namespace

Task<> note_backup_begun(Client client, uint64_t id) {
  return change_last_backup(client, [id](pb::LastBackup& record) {
    record.set_begun(id);
    record.clear_begun_wear();
  });
}

Task<> note_backup_taken(Client client, uint64_t id) {
  return change_last_backup(client, [id, now = client.env.unix_seconds()](pb::LastBackup& record) {
    if (record.begun() != id) return;
    record.set_taken_at(now);
    record.set_wear(record.begun_wear());
    record.clear_begun();
    record.clear_begun_wear();
  });
}

// Older releases noted no backups, so a conversion counts even if none is known.
Task<> wear_backup(Client client, pb::LastBackup::Wear wear) {
  return change_last_backup(client, [wear](pb::LastBackup& record) {
    if (record.begun() != 0) record.set_begun_wear(std::max(record.begun_wear(), wear));
    if (record.taken_at() != 0 || wear == pb::LastBackup::CONVERTED) {
      record.set_wear(std::max(record.wear(), wear));
    }
  });
}

}  // namespace millpond::meta
