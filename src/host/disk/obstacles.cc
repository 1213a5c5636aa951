#include "host/disk/obstacles.h"

#include "protocol/meta/obstacle.h"
#include "runtime/base/probe.h"

namespace millpond::disk {

Task<> report_obstacle(Ownership& ownership, Error why) {
  if (!meta::obstacle_of(ownership.record()).empty()) co_return;
  probe("disk.obstacle_reported");
  const Ownership::Lock lock = co_await ownership.lock();
  co_await ownership.commit(
      lock, meta::Urgency::kNormal,
      [&](pb::Disk& disk, meta::Transaction& /*transaction*/) { meta::set_obstacle(disk, why); });
}

Task<> require_no_obstacle(meta::Reader& reader, LayerId layer) {
  for (LayerId next = layer; next != 0;) {
    const auto found = co_await reader.get(meta::layers() / next);
    if (!found) co_return;
    next = found->record.parent();
    if (found->record.disk() == 0) continue;
    const auto filler = co_await reader.get(meta::disks() / found->record.disk());
    if (filler && filler->record.owner().empty()) continue;
    if (filler && !filler->record.loss().empty()) {
      throw Error(Code::kDamaged,
                  "its snapshot is still in the log of disk {0}, which is down: {1}. Bring back "
                  "the missing nodes, or run `millpond disk accept-loss {0}`",
                  filler->record.name(), filler->record.loss());
    }
    if (!filler || meta::obstacle_of(filler->record).empty()) co_return;
    throw Error(Code::kNoSpace,
                "its snapshot is still in the log of disk {}, which cannot be destaged: {}",
                filler->record.name(), meta::obstacle_of(filler->record));
  }
}

Task<> require_no_lasting_obstacle(meta::Client meta, LayerId layer) {
  constexpr Duration kLingers = 4s;
  for (const Time deadline = meta.env.now() + kLingers;;) {
    meta::Reader reader(meta, meta::Urgency::kUrgent);
    const Result<> clear = co_await attempt(require_no_obstacle(reader, layer));
    if (clear || meta.env.now() >= deadline) co_return unwrap(clear);
    co_await meta.env.sleep(kLingers / 10);
  }
}

}  // namespace millpond::disk
