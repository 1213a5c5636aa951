#include "manager/release.h"

#include "manager/orders.h"
#include "meta/barring.h"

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
  co_await context.hosts.order(host, control::kAttach, takeover_of(disk));
  co_return true;
}

Task<bool> release(Context& context, pb::Disk disk, Clients clients) {
  if (co_await rescue(context, disk)) co_return false;
  pb::DetachOrder order;
  order.set_disk(disk.id());
  order.set_force(clients != Clients::kRefuse);
  order.set_bar(clients == Clients::kBar);
  order.set_term(disk.term());
  co_await give_order(context, disk.owner(), control::kDetach, order);
  co_return true;
}

void shut_out_former_clients(pb::Disk& disk) {
  if (disk.has_migration()) disk.mutable_migration()->clear_to();
  meta::bar_displaced(disk);
}

void finish_layer(meta::Transaction& transaction, meta::Versioned<pb::Layer> layer) {
  layer.record.clear_disk();
  meta::next_term(layer.record);
  transaction.expect(meta::layers() / layer.record.id(), layer.revision);
  transaction.put(meta::layers() / layer.record.id(), layer.record);
}

}  // namespace millpond::manager
