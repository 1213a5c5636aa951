#include "manager/commands/flatten.h"

#include "manager/commands/converge.h"
#include "manager/commands/level.h"
#include "manager/commands/lookup.h"
#include "manager/commands/repeats.h"
#include "protocol/meta/flattening.h"

namespace millpond::manager {
namespace {

Task<bool> try_flatten(Context& context, pb::Disk seen, bool cancel) {
  meta::Reader reader(context.meta);
  const meta::Versioned<pb::Disk> disk = co_await reread(reader, seen);
  const meta::Key<pb::Flattening> key = meta::flattenings() / seen.id();
  const auto running = co_await reader.get(key);
  if (cancel && running && !co_await was_erased_before(context, key, running->revision)) {
    co_return co_await meta::end_flattening(context.meta, *running);
  }
  meta::Transaction transaction(context.meta);
  if (cancel || running || co_await has_receipt(context, reader, transaction, seen.id())) {
    co_return true;
  }
  if ((co_await meta::read_ties(reader, disk)).is_flat()) co_return true;
  if (disk.record.has_on_stop()) {
    throw Error(Code::kBusy, "disk {} is to be reset when its VM stops, and so needs an image",
                seen.name());
  }
  pb::Flattening record;
  record.set_disk(seen.id());
  transaction.expect(key, 0);
  transaction.put(key, record);
  co_return (co_await transaction.commit()).has_value();
}

Task<> flatten_one(Context& context, Result<pb::Disk> seen, bool cancel) {
  const pb::Disk disk = unwrap(std::move(seen));
  co_await converge(context, [&] { return try_flatten(context, disk, cancel); });
}

}  // namespace

Task<pb::Outcomes> flatten_disks(Context& context, pb::FlattenRequest request) {
  // An older manager would take the copy for garbage.
  require_tenants_level(context, "flattened disks");
  const std::vector names = to_vector(request.names());
  const auto disks = co_await resolve_all(context, request.intent(), names);
  co_return co_await for_each_name(context, names, [&](size_t i, pb::Outcome&) {
    return flatten_one(context, disks[i], request.cancel());
  });
}

Task<pb::FlattenProgress> flatten_progress(Context& context, pb::FlattenQuery query) {
  meta::Reader reader(context.meta);
  const meta::Versioned<pb::Disk> disk = co_await meta::find_disk(reader, query.name());
  pb::FlattenProgress progress;
  if (const auto running = co_await reader.get(meta::flattenings() / disk.record.id())) {
    progress.set_is_running(true);
    progress.set_copied_bytes(running->record.copied_bytes());
    progress.set_total_bytes(running->record.total_bytes());
    progress.set_trouble(running->record.trouble());
  } else {
    progress.set_is_flat((co_await meta::read_ties(reader, disk)).is_flat());
  }
  co_return progress;
}

}  // namespace millpond::manager
