#include <set>
#include <thread>

#include "tools/bucket/operations.h"
#include "tools/bucket/parallel.h"
#include "tools/bucket/unrecorded.h"

namespace millpond::bucket {
namespace {

class Verifier {
 public:
  Verifier(Store& store, Keyring& keys, const Selection& selection, uint64_t bytes_per_second)
      : catalog_(store, keys), selection_(selection), bytes_per_second_(bytes_per_second) {}

  Verified verify() {
    while (true) {
      const std::vector<PointObject> records = catalog_.records(selection_);
      const std::shared_ptr<const View> view = catalog_.fresh_view();
      Verified result = verify_once(records, *view);
      // Otherwise pruning may have moved or deleted what seemed missing.
      if (result.faults.empty() ||
          (catalog_.fresh_view()->round == view->round && are_still_whole(records))) {
        return result;
      }
    }
  }

 private:
  using Faults = std::set<std::string>;

  bool are_still_whole(const std::vector<PointObject>& records) {
    std::set<Id> whole;
    for (const PointObject& each : catalog_.records(selection_)) {
      if (each.is_whole()) whole.insert(each.id);
    }
    return std::ranges::all_of(records, [&](const PointObject& each) {
      return !each.is_whole() || whole.contains(each.id);
    });
  }

  Verified verify_once(const std::vector<PointObject>& records, const View& view) {
    std::vector<Faults> of_records(records.size());
    in_parallel(records.size(), kSmallRequestThreads, [&](size_t index) {
      const PointObject& record = records[index];
      note(of_records[index], [&] {
        if (catalog_.open(record)) count(record.name, record.size);
      });
      if (record.is_whole()) note(of_records[index], [&] { view.chain_of(record); });
    });
    std::map<Id, Faults> of_layers;
    const auto walk = [&](const PointObject& record, const std::function<void(Faults&)>& visit) {
      std::set<Id> seen;
      for (Id id = record.is_whole() ? record.id : 0;
           view.layers.contains(id) && seen.insert(id).second; id = view.layers.at(id).base) {
        visit(of_layers[id]);
      }
    };
    for (const PointObject& record : records) walk(record, [](Faults&) {});
    verify_layers(view, of_layers);

    std::map<std::string, std::vector<pb::PointName>> harmed;
    std::map<uint64_t, uint64_t> harmed_points;
    std::set<std::pair<std::string, uint64_t>> points;
    for (size_t index = 0; index < records.size(); ++index) {
      const PointObject& record = records[index];
      Faults& faults = of_records[index];
      walk(record, [&](const Faults& more) { faults.insert(more.begin(), more.end()); });
      for (const std::string& fault : faults) harmed[fault].push_back(record.point());
      if (!faults.empty()) ++harmed_points[record.series.disk];
      if (record.is_whole()) points.emplace(record.disk, record.identity);
    }
    if (const auto fault = fault_in([&] { latest_round(catalog_.store); })) harmed[*fault];
    const std::vector<Unrecorded> unrecorded = missing_records(records, view);
    for (const auto& [record, was_finished] : unrecorded) {
      // One that a point lies on was finished too.
      if (!was_finished && !of_layers.contains(record.id)) continue;
      if (!catalog_.store.list(record.name).empty()) continue;
      harmed[missing_object(record.name).what()].push_back(record.point());
      ++harmed_points[record.series.disk];
    }
    Verified result{.points = points.size(), .objects = sound_.size(), .bytes = bytes_};
    result.harmed_points = std::move(harmed_points);
    for (auto& [what, names] : harmed) result.faults.push_back({what, std::move(names)});
    for (const Unrecorded& each : unrecorded) result.missing_records.push_back(each.record.name);
    return result;
  }

  void verify_layers(const View& view, std::map<Id, Faults>& of_layers) {
    std::vector<std::pair<const LayerObject*, Faults*>> layers;
    layers.reserve(of_layers.size());
    for (auto& [id, faults] : of_layers) layers.emplace_back(&view.layers.at(id), &faults);
    std::vector<std::pair<Pack, Faults*>> packs;
    in_parallel(layers.size(), kSmallRequestThreads, [&](size_t index) {
      const auto [object, faults] = layers[index];
      note(*faults, [&] {
        SharedLayer layer;
        catalog_.examine(object->name, [&] { layer = catalog_.open(*object); });
        count(object->name, object->size);
        const std::lock_guard lock(mutex_);
        for (const Pack& pack : layer->packs) {
          if (!pack.name.empty() && !sound_.contains(pack.name)) packs.emplace_back(pack, faults);
        }
      });
    });
    in_parallel(packs.size(), kUsualThreads, [&](size_t index) {
      const Pack& pack = packs[index].first;
      note(*packs[index].second,
           [&] { catalog_.examine(pack.name, [&] { count(pack.name, catalog_.read(pack)); }); });
    });
  }

  std::vector<Unrecorded> missing_records(const std::vector<PointObject>& records,
                                          const View& view) {
    const bool has_all = selection_.disk.empty() && !selection_.takes;
    return find_unrecorded(catalog_, selection_,
                           has_all ? records : catalog_.records({tenant_chosen(selection_)}), view);
  }

  void note(Faults& faults, const std::function<void()>& check) {
    const std::optional<std::string> fault = fault_in(check);
    const std::lock_guard lock(mutex_);
    if (fault) faults.insert(*fault);
  }

  void count(const std::string& name, uint64_t bytes) {
    std::unique_lock lock(mutex_);
    if (sound_.insert(name).second) bytes_ += bytes;
    const auto turn = next_turn_ = std::max(next_turn_, std::chrono::steady_clock::now()) +
                                   bytes * 1'000'000 / bytes_per_second_ * 1us;
    lock.unlock();
    std::this_thread::sleep_until(turn);
  }

  Catalog catalog_;  // its own, which remembers nothing from before
  const Selection& selection_;
  const uint64_t bytes_per_second_;
  std::chrono::steady_clock::time_point next_turn_;
  std::mutex mutex_;
  std::set<std::string> sound_;
  uint64_t bytes_ = 0;
};

}  // namespace

Verified verify_points(Store& store, Keyring& keys, const Selection& selection,
                       uint64_t bytes_per_second) {
  return Verifier(store, keys, selection, bytes_per_second).verify();
}

}  // namespace millpond::bucket
