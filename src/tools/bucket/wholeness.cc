// Catalog::require_whole. It lists only the folders of the series that the point names.
#include <set>

#include "tools/bucket/catalog.h"

namespace millpond::bucket {
namespace {

Series series_of(const pb::NeededSeries& need) {
  return {need.tenant(), need.site(), need.disk(), load<KeyId>(bytes_in(need.key())).tenant};
}

void require_packs(Catalog& catalog, const Chain& chain, const std::set<Series>& folders) {
  std::set<std::string> present;
  std::map<Id, uint64_t> own_packs;
  for (const Series& series : folders) {
    const auto has_packs = [&](const LayerObject& each) {
      return each.series == series && each.packs != 0;
    };
    if (std::ranges::none_of(chain, has_packs)) continue;
    for (PackObject& pack : list_packs(catalog.store, folder_of(series))) {
      if (pack.round == 0) ++own_packs[pack.id];
      present.insert(std::move(pack.name));
    }
  }
  for (const LayerObject& object : chain) {
    // A backup's own layer has just the packs that bear its id.
    if (object.packs == (object.round == 0 ? own_packs[object.id] : 0)) continue;
    const SharedLayer layer = catalog.open(object);
    for (const Pack& pack : layer->packs) {
      if (!pack.name.empty() && !present.contains(pack.name)) throw missing_object(pack.name);
    }
  }
}

// Returns the series of its chain. Without a round, it reads the latest if it needs that.
std::set<Series> require_objects(Catalog& catalog, const PointObject& record,
                                 const std::set<Series>& folders, std::optional<Round> round) {
  std::vector<LayerObject> layers;
  for (const Series& series : folders) {
    std::ranges::move(list_layers(catalog.store, folder_of(series)), std::back_inserter(layers));
  }
  if (!round && std::ranges::adjacent_find(layers, {}, &LayerObject::id) != layers.end()) {
    fault_in([&] { round = latest_round(catalog.store); });
  }
  const Chain chain = View(round.value_or(Round()), layers).chain_of(record);
  require_packs(catalog, chain, folders);
  std::set<Series> used;
  for (const LayerObject& layer : chain) used.insert(layer.series);
  return used;
}

// Pruning moves data, so something is lost only if it is missing for a whole round.
std::set<Series> require_objects(Catalog& catalog, const PointObject& record,
                                 const std::set<Series>& folders) {
  for (std::optional<Round> round;;) {
    try {
      return require_objects(catalog, record, folders, round);
    } catch (const Error& error) {
      if (error.code() != Code::kDamaged) throw;
      Round latest;
      fault_in([&] { latest = latest_round(catalog.store); });
      if (round && round->number == latest.number) throw;
      round = latest;
    }
  }
}

}  // namespace

std::vector<pb::NeededSeries> Catalog::require_whole(const PointObject& record) {
  const std::shared_ptr<const pb::RestorePoint> point = open(record);
  if (!point) throw missing_object(record.name);
  std::set<Series> folders;
  for (const pb::NeededSeries& need : point->needs()) {
    if (need.key().size() != sizeof(KeyId)) throw damaged_object(record.name);
    folders.insert(series_of(need));
  }
  const std::set<Series> used = require_objects(*this, record, folders);
  std::vector<pb::NeededSeries> needs;
  for (const pb::NeededSeries& need : point->needs()) {
    if (!used.contains(series_of(need))) continue;
    keys.require_stored(load<KeyId>(bytes_in(need.key())), need.tenant());
    needs.push_back(need);
  }
  return needs;
}

}  // namespace millpond::bucket
