#include "tools/bucket/unrecorded.h"

#include <ranges>

#include "protocol/meta/tenants.h"

namespace millpond::bucket {

std::string tenant_chosen(const Selection& selection) {
  return selection.disk.empty() ? selection.tenant : std::string(meta::tenant_of(selection.disk));
}

std::vector<Unrecorded> find_unrecorded(Catalog& catalog, const Selection& selection,
                                        const std::vector<PointObject>& records, const View& view) {
  const std::string tenant = tenant_chosen(selection);
  std::set<Id> recorded;
  for (const PointObject& each : records) recorded.insert(each.id);
  std::map<Id, Unrecorded> found;
  const auto add = [&](const pb::PointName& point, const Series& series, Id id, bool was_finished) {
    const bool is_chosen = (selection.disk.empty() || selection.disk == point.disk()) &&
                           (!selection.takes || selection.takes(series));
    if (!is_chosen || recorded.contains(id)) return;
    const PointObject record{
        {record_name(point, series, id)}, point.disk(), point.identity(), id, series};
    found.try_emplace(id, record, was_finished);
  };
  // A marker is put before its layer, so these are listed after the view.
  for (const PointObject& each : list_uploads(catalog.store, tenant.empty() ? "" : tenant + "/")) {
    add(each.point(), each.series, each.id, false);
  }
  for (const auto& [id, object] : view.layers) {
    if (recorded.contains(id) || (!tenant.empty() && object.series.tenant != tenant)) continue;
    fault_in([&] {
      const SharedLayer layer = catalog.open(object);
      // Pruning merges only into a layer that has a record.
      add(layer->point, object.series, id,
          object.round == 0 ? layer->had_marker : latest_round(catalog.store).counts(object.round));
    });
  }
  const auto all = std::views::values(found);
  return {all.begin(), all.end()};
}

std::vector<PointObject> lost_records(Catalog& catalog, const Selection& selection) {
  const std::vector<PointObject> records = catalog.records({tenant_chosen(selection)});
  std::vector<PointObject> lost;
  for (auto& each : find_unrecorded(catalog, selection, records, *catalog.fresh_view())) {
    if (each.was_finished && catalog.store.list(each.record.name).empty()) {
      lost.push_back(std::move(each.record));
    }
  }
  return lost;
}

}  // namespace millpond::bucket
