#include "protocol/meta/cuts.h"

#include <map>

#include "protocol/meta/keys.h"
#include "protocol/meta/retry.h"

namespace millpond::meta {

Task<int> count_needed_cuts(Reader& reader, pb::Disk disk) {
  if (disk.cuts().empty()) co_return 0;
  std::map<LayerId, int> places{{disk.layer(), 0}};
  for (int i = 0; i < disk.cuts_size(); ++i) places[disk.cuts(i).layer()] = i + 1;
  int needed = 0;
  const auto keep = [&](LayerId layer) {
    if (places.contains(layer)) needed = std::max(needed, places[layer]);
  };
  for (const auto& snapshot : co_await reader.list(snapshots(disk.id()))) {
    keep(snapshot.record.layer());
  }
  if (needed == disk.cuts_size()) co_return needed;
  co_await reader.scan<pb::Layer>(layers(), [&](const pb::Layer& layer) {
    if (layer.disk() != disk.id()) keep(layer.parent());
  });
  co_return needed;
}

Task<int> ask_for_needed_cuts(Client meta, pb::Disk disk) {
  for (Retry retry(meta, Urgency::kNormal);;) {
    const auto needed = co_await attempt(meta.store.count_needed_cuts(disk));
    if (needed && *needed) co_return (*needed)->count();
    if (needed) break;
    co_await retry.after(needed.error());
  }
  Reader reader = Reader::certain(meta);
  co_return co_await count_needed_cuts(reader, std::move(disk));
}

}  // namespace millpond::meta
