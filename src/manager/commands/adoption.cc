// The last step of importing a backup, and the only one that touches the disk it is for.
#include "manager/commands/clients.h"
#include "manager/commands/commands.h"
#include "manager/commands/offers.h"
#include "manager/commands/orders.h"
#include "manager/commands/quotas.h"
#include "protocol/meta/former_clients.h"
#include "protocol/meta/lifecycle.h"
#include "runtime/base/outcome.h"

namespace millpond::manager {
namespace {

// Gives the base's layer, having made sure that giving `disk` new contents discards nothing.
Task<LayerId> require_at_base(meta::Reader& reader, const pb::AdoptRequest& request, pb::Disk disk,
                              pb::Layer top) {
  const meta::Path path = parse_snapshot_path(request.base());
  const pb::Disk source = (co_await meta::find_disk(reader, path.disk)).record;
  const pb::Snapshot base = (co_await meta::find_snapshot(reader, source, path.snapshot)).record;
  if (meta::identity_of(base) != request.base_identity()) {
    throw Error(Code::kInvalid, "{} is not the snapshot that the backup is based on",
                request.base());
  }
  if (disk.size() != base.size() || !co_await adds_nothing_to(reader, top, base.layer())) {
    throw Error(Code::kBusy,
                "disk {0} has changed since {1}, and the backup would replace that. To let it, run "
                "`millpond disk reset {0} --to {1}{2}` first",
                disk.name(), request.base(), disk.size() > base.size() ? " --force" : "");
  }
  co_return base.layer();
}

Task<bool> try_adopt(Context& context, const pb::AdoptRequest& request, const meta::Path& path,
                     std::optional<pb::Disk> target, std::optional<pb::Disk> staged) {
  meta::Reader reader(context.meta);
  const uint64_t intent = request.intent().id();
  // With no target, the staged disk itself takes the name.
  const pb::Disk seen = target ? *target : *staged;
  if (co_await has_taken(reader, intent, seen, path.snapshot)) co_return true;
  auto [disk, revision] = co_await reread(reader, seen);
  const auto [source, source_revision] = co_await reread(reader, staged.value_or(seen));
  if (staged) require_made_by(source, request.staged(), request.made_by());
  co_await check_snapshot_quota(reader, disk);
  if (!co_await check_unused(context, reader, disk)) co_return false;
  if (!disk.owner().empty() || !source.owner().empty()) {
    co_await release(context, disk.owner().empty() ? source : disk, Clients::kRefuse);
    co_return false;
  }

  meta::Transaction transaction(context.meta);
  const meta::Versioned<pb::Layer> contents = co_await read_layer(reader, source.layer());
  if (target) {
    const meta::Versioned<pb::Layer> top = co_await read_layer(reader, disk.layer());
    const LayerId base = co_await require_at_base(reader, request, disk, top.record);
    if (!staged) co_return true;
    if (source.id() == disk.id() || contents.record.parent() != base) {
      throw Error(Code::kInvalid, "disk {} is not a new clone of {}", source.name(),
                  request.base());
    }
    finish_layer(transaction, top);
    transaction.expect(meta::disks() / source.id(), source_revision);
    transaction.erase(meta::disks() / source.id());
  } else {
    if (co_await reader.get(meta::disk_names() / path.disk)) throw meta::disk_exists(path.disk);
    meta::end_attachments(disk);
    disk.set_name(path.disk);
    meta::take_name(transaction, disk);
    co_await meta::inherit_pins(reader, transaction, disk);
  }
  meta::give_up_name(transaction, source);
  disk.set_size(source.size());
  if (target) begin_incarnation(disk, intent);
  meta::add_snapshot(context.env(), transaction, disk, contents.record, path.snapshot,
                     meta::new_id(context.env()), intent,
                     {.identity = request.identity(), .created = request.created()});
  finish_layer(transaction, contents);
  transaction.expect(meta::disks() / disk.id(), revision);
  transaction.put(meta::disks() / disk.id(), disk);
  co_return (co_await transaction.commit()).has_value();
}

// Only a detached disk shows whether it has changed. One that gets no new contents goes back.
Task<> give_back(Context& context, pb::Disk seen) {
  meta::Reader reader(context.meta);
  const auto present = co_await reader.get(meta::disks() / seen.id());
  if (!present || meta::is_gone(present->record) || !present->record.owner().empty()) co_return;
  pb::AttachOrder order;
  order.set_disk(seen.id());
  order.set_term(present->record.term());
  const pb::Host* owner = context.roster.host(seen.owner());
  const bool is_gone = owner == nullptr || context.hosts.is_silent(owner->session());
  const std::string host = is_gone ? context.hosts.place({&seen, 1}).front() : seen.owner();
  co_await give_order(context, host, control::kAttach, order, Effect::kPreparatory);
}

}  // namespace

// Each snapshot since has added a layer.
Task<bool> adds_nothing_to(meta::Reader& reader, pb::Layer top, LayerId base) {
  while (top.map().empty() && top.parent() != 0) {
    if (top.parent() == base) co_return true;
    top = (co_await read_layer(reader, top.parent())).record;
    if (top.disk() != 0) break;  // its last writes are still in a log
  }
  co_return false;
}

Task<pb::AdminDone> adopt(Context& context, pb::AdoptRequest request) {
  const meta::Path path = parse_snapshot_path(request.snapshot());
  for (std::string* name : {request.mutable_base(), request.mutable_staged()}) {
    *name = meta::full_image_name(meta::kDefaultTenantName, *name);
    if (!name->empty()) require_same_tenant(path.disk, *name);
  }
  std::optional<pb::Disk> target;
  std::optional<pb::Disk> staged;
  if (!request.base().empty()) target = co_await resolve(context, request.intent(), path.disk);
  if (!target || !request.staged().empty()) {
    staged = co_await resolve(context, request.intent(), request.staged());
  }
  const Result<> done = co_await attempt(
      converge(context, [&] { return try_adopt(context, request, path, target, staged); }));
  // After an outage the client repeats the command, and this attempt may give no more orders.
  const bool is_refused =
      !done && done.error().code() != Code::kUnavailable && done.error().code() != Code::kFenced;
  if (target && !target->owner().empty() && (is_refused || (done && !staged))) {
    const Result<> back = co_await attempt(give_back(context, *target));
    if (!back) throw left_open(is_refused ? done.error() : back.error());
  }
  if (!done) throw Error(done.error());
  co_return {};
}

}  // namespace millpond::manager
