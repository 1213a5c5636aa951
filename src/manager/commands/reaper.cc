#include "manager/commands/reaper.h"

#include <spdlog/spdlog.h>

#include <map>

#include "manager/commands/audited_store.h"
#include "manager/commands/converge.h"
#include "manager/commands/lookup.h"
#include "manager/commands/release.h"
#include "protocol/admin/renewal.h"
#include "runtime/base/probe.h"

namespace millpond::manager {
namespace {

// Looks are counted, and not seconds, since nobody can renew while etcd or the managers are away.
constexpr int kLooksToReap = 8;
constexpr Duration kLookInterval = admin::kTemporaryLife / kLooksToReap;
constexpr Duration kLongestReaping = 10s;

using Mark = meta::Versioned<pb::Temporary>;

Task<bool> try_renew(Context& context, uint64_t intent) {
  meta::Reader reader(context.meta, meta::Urgency::kUrgent);
  const meta::Key<pb::Temporary> key = meta::temporaries() / intent;
  const std::optional<Mark> mark = co_await reader.get(key);
  if (!mark) throw Error(Code::kNotFound, "the command has no temporary disk or snapshot");
  meta::Transaction transaction(context.meta, meta::Urgency::kUrgent);
  transaction.expect(key, mark->revision);
  transaction.put(key, mark->record);
  co_return (co_await transaction.commit()).has_value();
}

// A mark that no longer fits its disk or snapshot goes alone.
Task<bool> try_reap(Context& context, const Mark& seen, Discarding& discarding) {
  const pb::Temporary& mark = seen.record;
  const meta::Key<pb::Temporary> key = meta::temporaries() / mark.intent();
  meta::Reader reader(context.meta);
  const std::optional<Mark> present = co_await reader.get(key);
  if (!present || present->revision != seen.revision) co_return true;
  meta::Transaction transaction(context.meta);
  transaction.expect(key, seen.revision);
  transaction.erase(key);

  if (mark.snapshot()) {
    const meta::Key<pb::Snapshot> named = meta::snapshots(mark.disk()) / mark.name();
    const auto snapshot = co_await reader.get(named);
    if (snapshot && snapshot->record.intent() == mark.intent()) {
      probe("manager.reaping_snapshot");
      transaction.expect(named, snapshot->revision);
      transaction.erase(named);
    }
  } else if (const auto disk = co_await reader.get(meta::disks() / mark.disk());
             disk && is_made_by(disk->record, mark.name(), mark.intent())) {
    probe("manager.reaping_disk");
    co_return co_await try_erase_disk(context, reader, *disk, std::move(transaction), discarding);
  }
  co_return (co_await transaction.commit()).has_value();
}

// A disk that has a client or a snapshot is refused, and tried again at the next look.
Task<> reap(const Context& shared, Mark mark) {
  OwnWork work(shared, mark.record.snapshot() ? "snapshot rm" : "disk rm");
  Context& context = work.context;
  Discarding discarding;
  const Result<> done = co_await attempt(
      with_timeout(context.env(), kLongestReaping,
                   converge(context, [&] { return try_reap(context, mark, discarding); })));
  if (done) spdlog::info("tidied up after the silent command that made {}", mark.record.name());
}

}  // namespace

Task<pb::AdminDone> renew(Context& context, pb::RenewalRequest request) {
  co_await converge(context, [&] { return try_renew(context, request.made_by()); });
  co_return {};
}

Task<> reap_temporaries(Context& context, std::function<bool(uint64_t)> is_mine) {
  // How many looks in a row have shown each mark, by its intent and revision.
  std::map<std::pair<uint64_t, Revision>, int> looks;
  for (;;) {
    co_await context.env().sleep(kLookInterval);
    const auto before = std::exchange(looks, {});
    // A mark's first probe result may be a second old. Only etcd's own answers count towards its
    // end.
    meta::Reader reader(context.meta, meta::Urgency::kNormal,
                        before.empty() ? context.roster.lately() : 0);
    const auto marks = co_await attempt(reader.list(meta::temporaries()));
    // Restored metadata may show as unfinished an import that has been used since.
    if (!marks || context.roster.records().cluster.deletion_stopped()) continue;
    std::vector<Task<>> reapings;
    for (const Mark& mark : *marks) {
      const std::pair probe_result(mark.record.intent(), mark.revision);
      looks[probe_result] = before.contains(probe_result) ? before.at(probe_result) + 1 : 1;
      if (looks[probe_result] > kLooksToReap && is_mine(mark.record.intent())) {
        reapings.push_back(reap(context, mark));
      }
    }
    co_await run_all(context.env(), std::move(reapings));
  }
}

}  // namespace millpond::manager
