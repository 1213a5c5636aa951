// When the metadata was last backed up, and whether the data that it named is still there. A backup
// holds nothing in the pool, so this is only for `status` to tell.
#pragma once

#include "protocol/meta/client.h"
#include "protocol/meta/last_backup.pb.h"

namespace millpond::meta {

inline Key<pb::LastBackup> last_backup_key() { return {"backup"}; }

// Before a backup is taken, and once it is safe in its file.
Task<> note_backup_begun(Client client, uint64_t id);
Task<> note_backup_taken(Client client, uint64_t id);
// Before the cleaner does so.
Task<> wear_backup(Client client, pb::LastBackup::Wear wear);

}  // namespace millpond::meta
