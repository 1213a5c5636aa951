// Catalog::require_whole. It lists only the folders of the series that the point names.
#include <ranges>
#include <set>

#include "tools/bucket/catalog.h"
#include "tools/bucket/parallel.h"

namespace millpond::bucket {
namespace {

Series series_of(const pb::NeededSeries& need) {
  return {need.tenant(), need.site(), need.disk(), load<KeyId>(bytes_in(need.key())).tenant};
}

// One look at a chain's objects.
class Inspection {
 public:
  Inspection(Catalog& catalog, const Chain& chain, const std::set<uint64_t>& sound)
      : catalog_(catalog), sound_(sound), suspects_(list_suspects(catalog.store)) {
    std::set<Series> folders;
    for (const LayerObject& layer : chain) {
      if (layer.packs != 0) folders.insert(layer.series);
    }
    for (const Series& series : folders) {
      for (const PackObject& pack : list_packs(catalog.store, folder_of(series))) {
        const uint64_t stamp = stamps_[pack.name] = stamp_of(pack);
        if (pack.round != 0) continue;
        own_stamps_[pack.id] += stamp;
        if (suspects_.contains(pack.name)) with_suspects_.insert(pack.id);
      }
    }
  }

  // Gives the sum of the stamps of the layer and its packs.
  uint64_t require_sound(const LayerObject& object) {
    // A backup's own layer has just the packs that bear its id.
    uint64_t sum = stamp_of(object) + (object.round == 0 ? own_stamps_[object.id] : 0);
    const bool is_suspect = suspects_.contains(object.name) || with_suspects_.contains(object.id);
    if (sound_.contains(sum) && !is_suspect) return sum;

    const SharedLayer layer = catalog_.read(object);
    acquit(object.name);
    const auto packs = layer->packs | std::views::drop(1);
    sum = stamp_of(object);
    for (const Pack& pack : packs) {
      if (!stamps_.contains(pack.name)) throw missing_object(pack.name);
      sum += stamps_.at(pack.name);
    }
    std::vector<const Pack*> unknown;
    for (const Pack& pack : packs) {
      const bool is_known = sound_.contains(sum) || stamps_.at(pack.name) == pack.stamp;
      if (!is_known || suspects_.contains(pack.name)) unknown.push_back(&pack);
    }
    in_parallel(unknown.size(), kUsualThreads, [&](size_t index) {
      catalog_.read(*unknown[index]);
      acquit(unknown[index]->name);
    });
    return sum;
  }

 private:
  void acquit(const std::string& object) {
    if (suspects_.contains(object)) set_suspect(catalog_.store, object, false);
  }

  Catalog& catalog_;
  const std::set<uint64_t>& sound_;
  const std::set<std::string> suspects_;
  std::map<std::string, uint64_t> stamps_;  // of packs
  std::map<Id, uint64_t> own_stamps_;       // their sums
  std::set<Id> with_suspects_;
};

// Without a round, it reads the latest if it needs that.
Whole require_objects(Catalog& catalog, const PointObject& record, const std::set<Series>& folders,
                      const std::set<uint64_t>& sound, std::optional<Round> round) {
  std::vector<LayerObject> layers;
  for (const Series& series : folders) {
    std::ranges::move(list_layers(catalog.store, folder_of(series)), std::back_inserter(layers));
  }
  if (!round && std::ranges::adjacent_find(layers, {}, &LayerObject::id) != layers.end()) {
    fault_in([&] { round = latest_round(catalog.store); });
  }
  Whole whole;
  whole.chain = View(round.value_or(Round()), layers).chain_of(record);
  Inspection inspection(catalog, whole.chain, sound);
  for (const LayerObject& layer : whole.chain) {
    whole.sound.push_back(inspection.require_sound(layer));
  }
  return whole;
}

// Pruning moves data, so something is lost only if it is missing for a whole round.
Whole require_objects(Catalog& catalog, const PointObject& record, const std::set<Series>& folders,
                      const std::set<uint64_t>& sound) {
  for (std::optional<Round> round;;) {
    try {
      return require_objects(catalog, record, folders, sound, round);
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

Whole Catalog::require_whole(const PointObject& record, std::set<uint64_t> sound) {
  const std::shared_ptr<const pb::RestorePoint> point = open(record);
  if (!point) throw missing_object(record.name);
  std::set<Series> folders;
  for (const pb::NeededSeries& need : point->needs()) {
    if (need.key().size() != sizeof(KeyId)) throw damaged_object(record.name);
    folders.insert(series_of(need));
  }
  sound.insert(point->sound().begin(), point->sound().end());
  Whole whole = require_objects(*this, record, folders, sound);
  for (const pb::NeededSeries& need : point->needs()) {
    if (std::ranges::count(whole.chain, series_of(need), &LayerObject::series) == 0) continue;
    keys.require_stored(load<KeyId>(bytes_in(need.key())), need.tenant());
    whole.needs.push_back(need);
  }
  return whole;
}

}  // namespace millpond::bucket
