#include "protocol/meta/cuts.h"

#include <map>

#include "protocol/meta/keys.h"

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

}  // namespace millpond::meta
