#include "manager/commands/release.h"

#include "manager/commands/clients.h"
#include "manager/commands/commands.h"
#include "manager/commands/lookup.h"
#include "manager/commands/orders.h"
#include "manager/commands/protection.h"
#include "manager/commands/scheduled_snapshots.h"
#include "manager/commands/sites.h"
#include "protocol/admin/backups.h"
#include "protocol/meta/cuts.h"
#include "protocol/meta/lifecycle.h"
#include "protocol/meta/migration.h"
#include "protocol/meta/obstacle.h"
#include "protocol/meta/standby.h"
#include "runtime/base/probe.h"
#include "runtime/base/wording.h"

namespace millpond::manager {
namespace {

pb::DetachOrder detach_order(const pb::Disk& disk, Clients clients) {
  pb::DetachOrder order;
  order.set_disk(disk.id());
  order.set_overtaken(clients == Clients::kSpare);
  order.set_force(clients == Clients::kEnd);
  if (order.force()) *order.mutable_meant() = present_clients(disk);
  order.set_for_good(order.force());
  order.set_term(disk.term());
  return order;
}

// Gives a disk whose cuts are kept a name that nobody uses, and an empty layer to go on with.
Task<> hide(Context& context, meta::Reader& reader, meta::Transaction& transaction,
            pb::Disk& disk) {
  probe("manager.removal_deferred");
  const pb::Layer last = (co_await read_layer(reader, disk.cuts().rbegin()->layer())).record;
  const pb::Layer top = meta::new_layer(context.env(), disk, &last);
  transaction.put(meta::layers() / top.id(), top);
  disk.set_layer(top.id());
  disk.set_name(fmt::format("removing-{:016x}", disk.id()));
  disk.set_intent(meta::new_id(context.env()));
  disk.set_removed(true);
  disk.set_made_temporary(true);
  disk.clear_attachments();
  meta::take_name(transaction, disk);
  meta::mark_temporary(transaction, disk.intent(), disk);
  transaction.put(meta::disks() / disk.id(), disk);
}

}  // namespace

void refuse_if_waiting(Context& context, const pb::Disk& disk) {
  const std::string obstacle = meta::obstacle_of(disk);
  const pb::Host* owner = context.roster.host(disk.owner());
  if (meta::awaits_log(disk) && owner != nullptr && owner->session() == disk.owner_session() &&
      !context.hosts.is_silent(disk.owner_session())) {
    throw Error(Code::kBusy, "disk {} is waiting, since {}", disk.name(), obstacle);
  }
}

Task<bool> rescue(Context& context, pb::Disk disk) {
  if (!disk.loss().empty()) {
    throw Error(
        Code::kDamaged,
        "disk {0} is down: {1}; bring its nodes back, or run `millpond disk accept-loss {0}`",
        disk.name(), disk.loss());
  }
  refuse_if_waiting(context, disk);
  const pb::Host* owner = context.roster.host(disk.owner());
  const bool restarted = owner != nullptr && owner->session() != disk.owner_session() &&
                         context.liveness.host_up(owner->session()) &&
                         !context.hosts.is_silent(owner->session());
  if (!restarted && !context.hosts.is_silent(disk.owner_session())) co_return false;
  const std::string host = restarted ? disk.owner() : context.hosts.place({&disk, 1}).front();
  co_await give_order(context, host, control::kAttach, takeover_of(disk), Effect::kPreparatory);
  co_return true;
}

Task<bool> release(Context& context, pb::Disk disk, Clients clients) {
  if (co_await rescue(context, disk)) co_return false;
  co_await give_order(context, disk.owner(), control::kDetach, detach_order(disk, clients));
  co_return true;
}

Task<bool> Discarding::advance(Context& context, pb::Disk disk, Clients clients) {
  // Nobody serves it, and the next point replaces what it has lost.
  if (disk.has_standby() && !disk.loss().empty()) {
    term_ = disk.term();
    co_return true;
  }
  if (co_await rescue(context, disk)) co_return false;
  pb::DetachOrder order = detach_order(disk, clients);
  order.set_discard(true);
  const auto obeyed = co_await attempt(give_order(context, disk.owner(), control::kDetach, order));
  // Another command has removed it, and the caller's next read will say so.
  if (!obeyed && obeyed.error().code() == Code::kNotFound) co_return false;
  unwrap(obeyed);
  term_ = disk.term();
  co_return true;
}

Task<> Discarding::discard(meta::Reader& reader, meta::Transaction& transaction, pb::Disk& disk) {
  finish_layer(transaction, co_await read_layer(reader, disk.layer()));
  if (disk.owner().empty()) co_return;
  for (const int needed = co_await meta::count_needed_cuts(reader, disk);
       disk.cuts_size() > needed;) {
    finish_layer(transaction, co_await read_layer(reader, disk.cuts().rbegin()->layer()));
    disk.mutable_cuts()->RemoveLast();
  }
  disk.set_term(disk.term() + 1);
  if (disk.cuts().empty()) {
    transaction.erase(meta::owned_by(disk.owner()) / disk.id());
    disk.clear_owner();
    disk.clear_owner_session();
    disk.clear_epochs();
    co_return;
  }
  probe("manager.kept_cuts");
  const Seq last = disk.cuts().rbegin()->through();
  for (pb::Epoch& epoch : *disk.mutable_epochs()) {
    if (!epoch.has_end() || epoch.end() > last) epoch.set_end(last);
  }
}

void begin_incarnation(pb::Disk& disk, uint64_t intent) {
  meta::refuse_standby(disk);
  meta::end_attachments(disk);
  meta::cancel_migration(disk);
  disk.clear_stopped_vms();
  disk.set_intent(intent);
}

Task<bool> prepare_removal(Context& context, meta::Reader& reader, const pb::Disk& disk,
                           Discarding& discarding) {
  require_unprotected(disk);
  if (const auto snapshots = co_await snapshots_in_the_way(context, reader, disk);
      !snapshots.empty()) {
    throw Error(Code::kBusy,
                "disk {0} has {1}; remove {2} first, as with `millpond snapshot rm {0}@{3}`",
                disk.name(), count_text(snapshots.size(), "snapshot"),
                snapshots.size() == 1 ? "it" : "them", snapshots.front());
  }
  refuse_if_waiting(context, disk);
  if (!co_await check_unused(context, reader, disk)) co_return false;
  if (!co_await check_snapshots_unread(context, reader, disk)) co_return false;
  if (disk.removed() && co_await meta::count_needed_cuts(reader, disk) > 0) {
    throw Error(Code::kBusy, "the clones of a removed disk still need its log");
  }
  // Nobody serves a disk that is down, and nobody wants what this one has lost.
  if (!discarding.is_ready(disk) && disk.loss().empty()) {
    co_await discarding.advance(context, disk, Clients::kRefuse);
    co_return false;
  }
  co_return true;
}

Task<bool> try_erase_disk(Context& context, meta::Reader& reader, meta::Versioned<pb::Disk> present,
                          meta::Transaction transaction, Discarding& discarding) {
  pb::Disk& disk = present.record;
  if (!co_await prepare_removal(context, reader, disk, discarding)) co_return false;
  if (co_await erase_scheduled_snapshots(context, reader, present)) {
    co_await end_exports_of_removed(context, disk.id());
    throw Error(Code::kUndecided, "disk {} has lost its snapshots, and is still there",
                disk.name());
  }
  // Taking a snapshot changes the disk's record, so this also expects that it has none.
  transaction.expect(meta::disks() / disk.id(), present.revision);
  transaction.erase(meta::disks() / disk.id());
  transaction.erase(meta::last_backups() / disk.id());
  co_await leave_notice(context, reader, transaction, disk, pb::DiskNotice::REMOVED);
  meta::end_attachments(disk);
  meta::give_up_name(transaction, disk);
  co_await Discarding::discard(reader, transaction, disk);
  if (!disk.cuts().empty()) co_await hide(context, reader, transaction, disk);
  co_return (co_await transaction.commit()).has_value();
}

void finish_layer(meta::Transaction& transaction, meta::Versioned<pb::Layer> layer) {
  layer.record.clear_disk();
  meta::next_term(layer.record);
  transaction.expect(meta::layers() / layer.record.id(), layer.revision);
  transaction.put(meta::layers() / layer.record.id(), layer.record);
}

}  // namespace millpond::manager
