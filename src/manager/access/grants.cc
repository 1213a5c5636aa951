#include "manager/access/grants.h"

namespace millpond::access {

std::vector<LayerId> layers_of(const pb::Disk& disk) {
  std::vector<LayerId> layers;
  for (const pb::Cut& cut : disk.cuts()) layers.push_back(cut.layer());
  layers.push_back(disk.layer());
  return layers;
}

void grant_new_layers(const HostCaller& host, const pb::Disk& disk) {
  if (disk.owner() != host.name()) return;
  host.connection.vouch({Kind::kLog, disk.term(), disk.id()});
  for (const LayerId layer : layers_of(disk)) {
    host.connection.vouch({Kind::kLayer, 1, layer});
    host.connection.vouch({Kind::kChain, 0, layer});
  }
}

Task<> grant_all(const HostCaller& host, const pb::Disk& disk, Revision revision,
                 const pb::Layer* known) {
  if (disk.owner() != host.name()) co_return;
  grant_new_layers(host, disk);
  std::vector<meta::Key<pb::Layer>> unknown;
  for (const LayerId layer : layers_of(disk)) {
    if (known != nullptr && known->id() == layer) {
      host.connection.vouch({Kind::kLayer, known->term(), layer});
    } else {
      unknown.push_back(meta::layers() / layer);
    }
  }
  if (unknown.empty()) co_return;
  meta::Reader reader = host.reader(revision);
  for (const auto& layer : co_await reader.get_all(std::move(unknown))) {
    if (layer) host.connection.vouch({Kind::kLayer, layer->record.term(), layer->record.id()});
  }
}

}  // namespace millpond::access
