#include <set>

#include "tools/bucket/operations.h"
#include "tools/bucket/parallel.h"

namespace millpond::bucket {
namespace {

constexpr int64_t kAbandonedAfterSeconds = std::chrono::seconds(std::chrono::weeks(1)).count();
// Longer than a signed request is valid, so that no late one can bring a record back.
constexpr int64_t kTombstoneSeconds = std::chrono::seconds(1h).count();

class Pruner {
 public:
  explicit Pruner(Catalog& catalog)
      : catalog_(catalog),
        store_(catalog.store),
        round_(begin_round(store_)),
        notices_(list_notices(store_)),
        records_(catalog.records({})),
        packs_(list_packs(store_)),
        uploads_(list_uploads(store_)),
        layers_(list_layers(store_)),
        view_(round_, layers_) {}

  Pruned prune() {
    read_records();
    abandon_old_uploads();
    find_needed_layers();
    merge_removed_layers();
    find_needed_packs();
    commit_round(store_, round_);
    delete_garbage();
    forget_missing_suspects(store_);
    return {deleted_bytes_, written_bytes_, {faults_.begin(), faults_.end()}};
  }

 private:
  // False after a fault, which leaves as it is what that concerns.
  bool attempt(const std::function<void()>& work) {
    const std::optional<std::string> fault = fault_in(work);
    const std::lock_guard lock(mutex_);
    if (fault) faults_.insert(*fault);
    return !fault;
  }

  // What is deleted makes room for the next pruning.
  void attempt_if_room(const std::function<void()>& work) try {
    attempt(work);
  } catch (const Error& error) {
    if (error.code() != Code::kNoSpace) throw;
    const std::lock_guard lock(mutex_);
    faults_.insert("the bucket has no room to merge points in: run `millpond backup prune` again");
  }

  void read_records() {
    std::vector<const PointObject*> costly;
    for (const PointObject& record : records_) {
      recorded_.insert(record.id);
      if (record.is_whole()) continue;
      removed_.insert(record.id);
      if (view_.layers.contains(record.id)) costly.push_back(&record);
    }
    // A record that is cut short may have a tombstone's size.
    in_parallel(costly.size(), kSmallRequestThreads, [&](size_t index) {
      if (attempt([&] { catalog_.open(*costly[index]); })) return;
      const std::lock_guard lock(mutex_);
      removed_.erase(costly[index]->id);
    });
  }

  void abandon_old_uploads() {
    std::map<Id, int64_t> last_signs;
    const auto note = [&](const auto& objects) {
      for (const auto& each : objects) {
        if (recorded_.contains(each.id)) continue;
        last_signs[each.id] = std::max(last_signs[each.id], each.modified);
      }
    };
    note(packs_);
    note(uploads_);
    note(layers_);
    for (const auto& [id, last_sign] : last_signs) {
      if (round_.began - last_sign < kAbandonedAfterSeconds) continue;
      std::string name;
      if (const auto upload = std::ranges::find(uploads_, id, &PointObject::id);
          upload != uploads_.end()) {
        name = record_name(upload->point(), upload->series, id);
      } else if (view_.layers.contains(id)) {
        const LayerObject& layer = view_.layers.at(id);
        attempt([&] { name = record_name(catalog_.open(layer)->point, layer.series, id); });
      }
      // Either this or its writer's record gets that name.
      if (!name.empty() && store_.create(name, bytes_in(kAbandoned))) removed_.insert(id);
    }
  }

  // False if a layer is missing.
  bool need_chain(Id id) {
    while (id != 0 && !needed_.contains(id)) {
      const auto found = view_.layers.find(id);
      if (found == view_.layers.end()) return false;
      needed_.insert(*found);
      children_[found->second.base].push_back(id);
      id = found->second.base;
    }
    return true;
  }

  void find_needed_layers() {
    for (const PointObject& record : records_) {
      if (removed_.contains(record.id) || need_chain(record.id)) continue;
      commit_round(store_, round_);
      require_chain(view_, record);
    }
    for (const auto& [id, layer] : view_.layers) {
      if (!removed_.contains(id)) need_chain(id);
    }
  }

  // A tenant's objects must all go with its key, and a layer with no record may not last.
  bool joins_its_child(Id id) const {
    if (!removed_.contains(id) || !needed_.contains(id)) return false;
    const std::vector<Id>& children = children_.at(id);
    return children.size() == 1 && recorded_.contains(children[0]) &&
           needed_.at(children[0]).series.tenant == needed_.at(id).series.tenant;
  }

  void merge_removed_layers() {
    std::vector<Chain> runs;
    for (const auto& [id, layer] : needed_) {
      if (joins_its_child(id) || !joins_its_child(layer.base)) continue;
      Chain& run = runs.emplace_back(1, layer);
      while (joins_its_child(run.back().base)) run.push_back(needed_.at(run.back().base));
    }
    in_parallel(runs.size(), kUsualThreads, [&](size_t index) {
      attempt_if_room([&] {
        const Chain& run = runs[index];
        const LayerObject merged = merge_layers(
            catalog_, run, round_.number, ceil_div(kUsualThreads, runs.size()), written_bytes_);
        const std::lock_guard lock(mutex_);
        for (const LayerObject& each : run) needed_.erase(each.id);
        needed_[merged.id] = merged;
      });
    });
  }

  // A backup's own layer has just the packs that bear its id. Only merged ones must be read.
  void find_needed_packs() {
    std::vector<const LayerObject*> merged;
    for (const auto& [id, layer] : needed_) {
      if (layer.round == 0) with_own_packs_.insert(id);
      if (layer.round != 0 && layer.packs != 0) merged.push_back(&layer);
    }
    for (const PointObject& upload : uploads_) {
      if (!removed_.contains(upload.id)) with_own_packs_.insert(upload.id);
    }
    in_parallel(merged.size(), kUsualThreads, [&](size_t index) {
      SharedLayer layer;
      attempt([&] { layer = catalog_.open(*merged[index]); });
      const std::lock_guard lock(mutex_);
      if (!layer) {
        unsure_tenants_.insert(merged[index]->series.tenant);
        return;
      }
      for (const Pack& pack : layer->packs) merged_packs_.insert(pack.name);
    });
  }

  template <class Object>
  void delete_unless(std::vector<Object> objects, const auto& stays) {
    std::erase_if(objects, stays);
    in_parallel(objects.size(), kSmallRequestThreads,
                [&](size_t index) { store_.remove(objects[index].name); });
    for (const Object& each : objects) deleted_bytes_ += each.size;
  }

  // None of this can be needed again, so it does not matter how late it is deleted.
  void delete_garbage() {
    delete_unless(uploads_, [&](const PointObject& upload) {
      return !recorded_.contains(upload.id) && !removed_.contains(upload.id);
    });
    delete_unless(layers_, [&](const LayerObject& layer) {
      return needed_.contains(layer.id) && needed_.at(layer.id).name == layer.name;
    });
    delete_unless(packs_, [&](const PackObject& pack) {
      return (pack.round == 0 && with_own_packs_.contains(pack.id)) ||
             merged_packs_.contains(pack.name) || unsure_tenants_.contains(pack.series.tenant);
    });
    std::set<uint64_t> with_records;
    for (const PointObject& record : records_) with_records.insert(record.series.disk);
    Notices latest;
    for (const NoticeObject& each : notices_) latest.add(each.notice);
    // A disk's first point may become whole after its removal.
    delete_unless(notices_, [&](const NoticeObject& each) {
      const Series& series = each.notice.series;
      return !latest.find(series.disk, series.site)->outranks(each.notice) &&
             (with_records.contains(series.disk) ||
              round_.began - each.modified < kAbandonedAfterSeconds);
    });
    const std::set<Id> resumed = list_resumptions(store_);
    delete_unless(records_, [&](const PointObject& record) {
      return record.size != kRemoved.size() || resumed.contains(record.id) ||
             needed_.contains(record.id) || round_.began - record.modified < kTombstoneSeconds;
    });
  }

  Catalog& catalog_;
  Store& store_;
  const Round round_;
  // Listed in this order, against that in which a backup writes them.
  const std::vector<NoticeObject> notices_;
  const std::vector<PointObject> records_;
  const std::vector<PackObject> packs_;
  const std::vector<PointObject> uploads_;
  const std::vector<LayerObject> layers_;
  const View view_;

  std::mutex mutex_;
  std::set<Id> recorded_;  // with a record or a tombstone
  std::set<Id> removed_;
  std::map<Id, LayerObject> needed_;
  std::map<Id, std::vector<Id>> children_;  // among those
  std::set<Id> with_own_packs_;
  std::set<std::string> merged_packs_;
  std::set<std::string> unsure_tenants_;  // with a layer that may name any of their packs
  std::set<std::string> faults_;
  std::atomic<uint64_t> written_bytes_ = 0;
  uint64_t deleted_bytes_ = 0;
};

}  // namespace

void require_chain(const View& view, const PointObject& record) {
  if (const std::optional<std::string> fault = fault_in([&] { view.chain_of(record); })) {
    throw Error(Code::kDamaged, "{}. No room is freed until it is back, or {} is removed", *fault,
                describe(record.point()));
  }
}

void forget_missing_suspects(Store& store) {
  const std::set<std::string> found = list_suspects(store);
  const std::vector suspects(found.begin(), found.end());
  in_parallel(suspects.size(), kSmallRequestThreads, [&](size_t index) {
    if (store.list(suspects[index]).empty()) set_suspect(store, suspects[index], false);
  });
}

Pruned prune_bucket(Catalog& catalog) {
  for (uint64_t shed_bytes = 0;;) {
    try {
      require_conditions(catalog.store, kProbe, {});
      Pruned pruned = Pruner(catalog).prune();
      pruned.deleted_bytes += shed_bytes;
      return pruned;
    } catch (const Error& error) {
      if (error.code() != Code::kNoSpace || shed_bytes != 0) throw;
      shed_bytes = shed_series(catalog.store, {}).bytes;
      if (shed_bytes == 0) throw;
    }
  }
}

}  // namespace millpond::bucket
