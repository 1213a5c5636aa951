#include "manager/commands/release.h"

#include "manager/commands/holders.h"
#include "manager/commands/lookup.h"
#include "manager/commands/orders.h"
#include "protocol/meta/barring.h"
#include "runtime/base/wording.h"

namespace millpond::manager {

Task<bool> rescue(Context& context, pb::Disk disk) {
  if (!disk.loss().empty()) {
    throw Error(
        Code::kDamaged,
        "disk {0} is down: {1}; bring its nodes back, or run `millpond disk accept-loss {0}`",
        disk.name(), disk.loss());
  }
  const pb::Host* owner = context.roster.host(disk.owner());
  const bool restarted = owner != nullptr && owner->session() != disk.owner_session() &&
                         context.liveness.host_up(owner->session());
  if (!restarted && !context.hosts.is_silent(disk.owner_session())) co_return false;
  const std::string host = restarted ? disk.owner() : context.hosts.place({&disk, 1}).front();
  co_await give_order(context, host, control::kAttach, takeover_of(disk), Effect::kPreparatory);
  co_return true;
}

Task<bool> release(Context& context, pb::Disk disk, Clients clients) {
  if (co_await rescue(context, disk)) co_return false;
  pb::DetachOrder order;
  order.set_disk(disk.id());
  order.set_overtaken(clients == Clients::kSpare);
  order.set_force(clients == Clients::kCutOff || clients == Clients::kBar);
  order.set_bar(clients == Clients::kBar);
  order.set_term(disk.term());
  co_await give_order(context, disk.owner(), control::kDetach, order);
  co_return true;
}

void begin_incarnation(pb::Disk& disk, uint64_t intent) {
  meta::take_holds(disk);
  disk.set_intent(intent);
  if (disk.has_migration()) disk.mutable_migration()->clear_to();
  meta::bar_displaced(disk);
}

Task<bool> try_erase_disk(Context& context, meta::Reader& reader, meta::Versioned<pb::Disk> present,
                          meta::Transaction transaction) {
  pb::Disk& disk = present.record;
  if (const auto snapshots = co_await reader.list(meta::snapshots(disk.id())); !snapshots.empty()) {
    throw Error(Code::kBusy,
                "disk {0} has {1}; remove {2} first, as with `millpond snapshot rm {0}@{3}`",
                disk.name(), count_text(snapshots.size(), "snapshot"),
                snapshots.size() == 1 ? "it" : "them", snapshots.front().record.name());
  }
  if (!co_await check_unheld(context, reader, disk)) co_return false;
  if (!disk.owner().empty()) {
    co_await release(context, disk, Clients::kRefuse);
    co_return false;
  }
  // Taking a snapshot changes the disk's record, so this also expects that it has none.
  transaction.expect(meta::disks() / disk.id(), present.revision);
  transaction.erase(meta::disks() / disk.id());
  meta::take_holds(disk);
  meta::give_up_name(transaction, disk);
  finish_layer(transaction, co_await read_layer(reader, disk.layer()));
  co_return (co_await transaction.commit()).has_value();
}

void finish_layer(meta::Transaction& transaction, meta::Versioned<pb::Layer> layer) {
  layer.record.clear_disk();
  meta::next_term(layer.record);
  transaction.expect(meta::layers() / layer.record.id(), layer.revision);
  transaction.put(meta::layers() / layer.record.id(), layer.record);
}

}  // namespace millpond::manager
