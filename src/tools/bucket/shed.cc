#include "tools/bucket/operations.h"
#include "tools/bucket/parallel.h"

namespace millpond::bucket {
namespace {

// A merged layer uses packs of other points of its series, so only a whole series is known to be
// of no use. Every listed layer counts, whichever round has written it.
std::set<Series> unneeded_series(const std::vector<LayerObject>& layers, const std::set<Id>& gone) {
  std::set<Series> unneeded;
  std::multimap<Id, const LayerObject*> by_id;
  std::multimap<Series, Id> bases;
  std::vector<Series> needed;
  for (const LayerObject& layer : layers) {
    unneeded.insert(layer.series);
    by_id.emplace(layer.id, &layer);
    bases.emplace(layer.series, layer.base);
    if (!gone.contains(layer.id)) needed.push_back(layer.series);
  }
  while (!needed.empty()) {
    const Series series = std::move(needed.back());
    needed.pop_back();
    if (unneeded.erase(series) == 0) continue;
    for (auto [base, end] = bases.equal_range(series); base != end; ++base) {
      for (auto [below, last] = by_id.equal_range(base->second); below != last; ++below) {
        needed.push_back(below->second->series);
      }
    }
  }
  return unneeded;
}

template <class Object>
uint64_t delete_if(Store& store, std::vector<Object> objects, const auto& goes) {
  std::erase_if(objects, std::not_fn(goes));
  in_parallel(objects.size(), kSmallRequestThreads,
              [&](size_t index) { store.remove(objects[index].name); });
  uint64_t bytes = 0;
  for (const Object& each : objects) bytes += each.size;
  return bytes;
}

}  // namespace

Shed shed_series(Store& store, const std::set<Id>& going) {
  const std::vector<PointObject> records = list_records(store);
  std::set<Id> gone = going;
  std::set<Series> with_points;
  std::vector<LayerObject> layers = list_layers(store);
  std::set<Id> with_layers;
  for (const LayerObject& layer : layers) with_layers.insert(layer.id);
  const View view(latest_round(store), layers);
  for (const PointObject& record : records) {
    if (going.contains(record.id)) continue;
    // A record that is cut short may have a tombstone's size.
    const bool is_removed =
        !record.is_whole() &&
        (!with_layers.contains(record.id) ||
         is_tombstone(get_unless_damaged(store, record.name).value_or(Bytes())));
    is_removed ? void(gone.insert(record.id)) : void(with_points.insert(record.series));
    if (!is_removed) require_chain(view, record);
  }
  std::set<Series> chosen = unneeded_series(layers, gone);
  std::erase_if(chosen, [&](const Series& series) { return with_points.contains(series); });
  Shed shed;
  for (const PointObject& record : records) {
    if (!going.contains(record.id)) continue;
    chosen.contains(record.series) ? void(shed.records.insert(record.id))
                                   : void(gone.erase(record.id));
  }
  // Those that had no record left.
  for (const LayerObject& layer : layers) {
    if (going.contains(layer.id) && chosen.contains(layer.series)) shed.records.insert(layer.id);
  }
  shed.bytes += delete_if(store, records,
                          [&](const PointObject& each) { return shed.records.contains(each.id); });

  // A backup puts its layer and then reads its base's record. So it is listed now, or it fails.
  const std::vector<PackObject> packs = list_packs(store);
  layers = list_layers(store);
  const std::set<Series> unneeded = unneeded_series(layers, gone);
  const auto goes = [&](const auto& object) {
    return chosen.contains(object.series) && unneeded.contains(object.series) &&
           gone.contains(object.id);
  };
  shed.bytes += delete_if(store, packs, goes);
  shed.bytes += delete_if(store, layers, goes);
  return shed;
}

}  // namespace millpond::bucket
