#include "host/role/pins.h"

#include "protocol/meta/keys.h"

namespace millpond::host {

Task<LayerId> pin_snapshot(meta::Client meta, pb::Hold who, std::string name, LayerId layer) {
  const pb::Process& process = who.client().process();
  pb::FormerClients pin;
  pin.set_name(fmt::format("{}/{}/{}.{}.{}", name, who.client().host(), process.boot(),
                           process.pid(), process.started()));
  (*pin.add_holds() = who).set_snapshot_layer(layer);
  const meta::Key<pb::FormerClients> key = meta::former_clients() / pin.name();
  for (;;) {
    meta::Reader reader(meta, meta::Urgency::kUrgent);
    if (const auto known = co_await reader.get(key)) {
      co_return known->record.holds(0).snapshot_layer();
    }
    meta::Transaction transaction(meta, meta::Urgency::kUrgent);
    transaction.expect(key, 0);
    transaction.put(key, pin);
    const auto done = co_await attempt(transaction.commit());
    if (done && *done) co_return layer;
    if (!done && done.error().code() != Code::kUndecided) throw Error(done.error());
  }
}

}  // namespace millpond::host
