#include "manager/commands/scheduled_snapshots.h"

#include <algorithm>

#include "manager/commands/bulk_snapshots.h"
#include "manager/commands/lookup.h"
#include "protocol/admin/backups.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/tenants.h"
#include "runtime/base/mix.h"
#include "runtime/base/pieces.h"

namespace millpond::manager {

uint64_t scheduled_intent(std::string_view snapshot) {
  uint64_t intent = 0;
  for (const char c : snapshot) intent = mix(intent, static_cast<uint8_t>(c));
  return intent;
}

bool is_scheduled(const pb::Snapshot& snapshot) {
  return snapshot.intent() == intent_for(snapshot.disk(), scheduled_intent(snapshot.name()));
}

Task<std::vector<std::string>> snapshots_in_the_way(Context& context, meta::Reader& reader,
                                                    const pb::Disk& disk) {
  std::vector<std::string> names;
  if (disk.trashed()) co_return names;  // no command could name one
  const Time began = context.env().now();
  const auto last = co_await reader.get(meta::last_backups() / disk.id());
  for (const auto& [snapshot, revision] : co_await reader.list(meta::snapshots(disk.id()))) {
    const bool is_backups =
        last && ((last->record.owns_snapshot() && last->record.layer() == snapshot.layer()) ||
                 std::ranges::count(last->record.overtaken(), snapshot.layer()) != 0);
    // An image that came from the bucket outlasts the next point, but not its disk.
    const bool was_received = disk.standby().was_received() ||
                              (!snapshot.backed_up_as().empty() && snapshot.backed_up() == 0);
    const bool is_standbys = was_received && disk.standby().snapshot() == snapshot.name();
    if (is_scheduled(snapshot) || is_backups || is_standbys) {
      const LayerId layer = snapshot.layer();
      const auto keepers = co_await reader.get_entries(
          {(meta::protections() / layer).text, (meta::offers() / layer).text});
      if (!keepers[0] && !keepers[1] && co_await context.count_clones(layer, began) == 0) continue;
    }
    names.push_back(snapshot.name());
  }
  co_return names;
}

Task<bool> erase_scheduled_snapshots(Context& context, meta::Reader& reader,
                                     const meta::Versioned<pb::Disk>& disk) {
  constexpr size_t kSnapshotsInCommit = 24;
  const auto snapshots = co_await reader.list(meta::snapshots(disk.record.id()));
  for (const auto some : in_pieces(snapshots, kSnapshotsInCommit)) {
    meta::Transaction transaction(context.meta);
    transaction.expect(meta::disks() / disk.record.id(), disk.revision);
    for (const auto& [snapshot, revision] : some) {
      const auto protection = meta::protections() / snapshot.layer();
      disk.record.trashed() ? transaction.erase(protection) : transaction.expect(protection, 0);
      transaction.erase(meta::offers() / snapshot.layer());
      transaction.expect(key_of(snapshot), revision);
      transaction.erase(key_of(snapshot));
    }
    if (!co_await transaction.commit()) break;
  }
  co_return !snapshots.empty();
}

}  // namespace millpond::manager
