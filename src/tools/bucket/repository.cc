#include "tools/bucket/repository.h"

#include "protocol/meta/tenants.h"
#include "tools/bucket/operations.h"
#include "tools/bucket/parallel.h"

namespace millpond::bucket {
namespace {

std::vector<PointObject> whole_ones(std::vector<PointObject> records) {
  std::erase_if(records, std::not_fn(&PointObject::is_whole));
  return records;
}

std::string tenant_stem(const std::string& tenant) { return tenant.empty() ? "" : tenant + "/"; }

void put_tombstone(Store& store, const PointObject& record) {
  if (record.is_whole()) store.put(record.name, bytes_in(kRemoved));
}

void require_needed_by_no_other(Catalog& catalog, const std::function<bool(const Series&)>& goes) {
  const std::vector<PointObject> records = catalog.records({});
  std::set<Id> removed;
  for (const PointObject& record : records) {
    if (!record.is_whole()) removed.insert(record.id);
  }
  const std::shared_ptr<const View> view = catalog.fresh_view();
  std::set<Id> seen;
  for (const auto& [top, layer] : view->layers) {
    if (goes(layer.series) || removed.contains(top)) continue;
    for (Id id = top; view->layers.contains(id) && seen.insert(id).second;
         id = view->layers.at(id).base) {
      const Series& below = view->layers.at(id).series;
      if (!goes(below)) continue;
      const auto record = std::ranges::find(records, top, &PointObject::id);
      throw Error(Code::kBusy, "a backup of {} needs an image of tenant {}: remove it first",
                  record == records.end() ? "tenant " + layer.series.tenant : record->disk,
                  below.tenant);
    }
  }
}

}  // namespace

struct Repository::Parts {
  std::shared_ptr<Store> store;
  Keyring keys{*store};
  Catalog catalog{*store, keys};
  std::mutex pruning{};  // so that its own callers do not take over from each other
};

Repository::Repository(std::shared_ptr<Store> store)
    : parts_(std::make_unique<Parts>(std::move(store))) {}

Repository::~Repository() = default;

std::vector<TenantKey> Repository::store_keys(const packing::Secret& master,
                                              const std::vector<TenantKey>& keys) {
  return parts_->keys.store(master, keys);
}

std::vector<TenantKey> Repository::unlock(const packing::Secret& master) {
  return parts_->keys.unlock(master);
}

std::unique_ptr<Repository> Repository::with_keys(const std::vector<TenantKey>& keys) const {
  auto other = std::make_unique<Repository>(parts_->store);
  for (const TenantKey& key : keys) other->add_key(key);
  return other;
}

void Repository::add_key(const TenantKey& key) { parts_->keys.add(key); }

pb::RestorePoint Repository::write(pb::RestorePoint point, const packing::Key& key,
                                   const Source& source) {
  return write_point(parts_->catalog, std::move(point), key, source);
}

bool Repository::is_whole(const pb::PointName& point) {
  const std::optional<PointObject> record = parts_->catalog.find(point);
  return record && !fault_in([&] { parts_->catalog.require_whole(*record); });
}

std::vector<SeriesState> Repository::series(const std::string& tenant) {
  std::map<Series, bool> have_points;
  for (const PointObject& record : parts_->catalog.records({.tenant = tenant})) {
    have_points[record.series] |= record.is_whole();
  }
  std::vector<SeriesState> all;
  all.reserve(have_points.size());
  for (const auto& [each, has_points] : have_points) all.push_back({each, has_points});
  return all;
}

Notices Repository::notices(const std::string& tenant) {
  Notices notices;
  for (const NoticeObject& each : list_notices(*parts_->store, tenant_stem(tenant))) {
    notices.add(each.notice);
  }
  return notices;
}

void Repository::add_notices(const std::vector<Notice>& notices) {
  in_parallel(notices.size(), kSmallRequestThreads,
              [&](size_t index) { parts_->store->put(notice_name(notices[index]), {}); });
}

bool Repository::has(const pb::PointName& point) { return parts_->catalog.find(point).has_value(); }

std::vector<pb::PointName> Repository::names(const Selection& selection) {
  std::vector<PointObject> records = whole_ones(parts_->catalog.records(selection));
  const auto point = [](const PointObject& each) { return std::tie(each.disk, each.identity); };
  records.erase(std::ranges::unique(records, {}, point).begin(), records.end());
  std::vector<pb::PointName> names;
  std::ranges::transform(records, std::back_inserter(names), &PointObject::point);
  return names;
}

std::optional<pb::RestorePoint> Repository::find(const pb::PointName& point) {
  const std::optional<PointObject> record = parts_->catalog.find(point);
  const auto opened = record ? parts_->catalog.open(*record) : nullptr;
  return opened ? std::optional(*opened) : std::nullopt;
}

std::vector<pb::RestorePoint> Repository::list(const Selection& selection,
                                               std::vector<Verified::Fault>* faults) {
  // Two writers may each have made a record for one point. One that opens is enough.
  std::map<std::tuple<std::string, uint64_t, uint64_t>, std::vector<PointObject>> by_point;
  for (const PointObject& record : whole_ones(parts_->catalog.records(selection))) {
    by_point[{record.disk, record.identity, record.series.disk}].push_back(record);
  }
  std::vector<std::vector<PointObject>> twins;
  twins.reserve(by_point.size());
  for (auto& [point, records] : by_point) twins.push_back(std::move(records));
  std::vector<pb::RestorePoint> points;
  std::mutex mutex;
  in_parallel(twins.size(), kSmallRequestThreads, [&](size_t index) {
    std::shared_ptr<const pb::RestorePoint> point;
    std::optional<Verified::Fault> fault;
    for (const PointObject& record : twins[index]) {
      const auto open = [&] { point = parts_->catalog.open(record); };
      if (faults == nullptr && &record == &twins[index].back()) {
        open();
      } else if (const std::optional<std::string> what = fault_in(open)) {
        fault = {*what, {record.point()}, record.series};
      }
      if (point) break;
    }
    const std::lock_guard lock(mutex);
    if (point) points.push_back(*point);
    if (!point && fault && faults != nullptr) faults->push_back(*fault);
  });
  std::ranges::sort(points, {}, [](const pb::RestorePoint& each) {
    return std::tuple(std::string_view(each.name().disk()), each.created(),
                      each.position().number(), each.name().identity());
  });
  return points;
}

void Repository::read(const pb::PointName& point, const std::optional<pb::PointName>& from,
                      const Sink& sink) {
  read_point(parts_->catalog, point, from, sink);
}

Verified Repository::verify(const Selection& selection) {
  return verify_points(*parts_->store, parts_->keys, selection);
}

void Repository::remove(const std::vector<pb::PointName>& points) {
  Store& store = *parts_->store;
  in_parallel(points.size(), kSmallRequestThreads, [&](size_t index) {
    for (const PointObject& record : list_records(store, stem_of(points[index]))) {
      put_tombstone(store, record);
    }
  });
}

Pruned Repository::prune() {
  const std::lock_guard lock(parts_->pruning);
  return prune_bucket(parts_->catalog);
}

void Repository::erase_keys(const std::string& tenant, const std::set<uint64_t>& numbers) {
  Store& store = *parts_->store;
  meta::check_tenant_name(tenant);
  const auto goes = [&](const Series& series) {
    return series.tenant == tenant && numbers.contains(series.key);
  };
  require_needed_by_no_other(parts_->catalog, goes);
  const std::vector<PointObject> records =
      parts_->catalog.records({.tenant = tenant, .takes = goes});
  in_parallel(records.size(), kSmallRequestThreads,
              [&](size_t index) { put_tombstone(store, records[index]); });
  // Only now can no more be written on them.
  require_needed_by_no_other(parts_->catalog, goes);
  const auto remove_all = [&](auto objects, const auto& is_chosen) {
    std::erase_if(objects, std::not_fn(is_chosen));
    in_parallel(objects.size(), kSmallRequestThreads,
                [&](size_t index) { store.remove(objects[index].name); });
  };
  const auto is_of_series = [&](const auto& object) { return goes(object.series); };
  const std::string stem = tenant_stem(tenant);
  remove_all(list_keys(store, stem),
             [&](const KeyObject& key) { return numbers.contains(key.number); });
  remove_all(list_uploads(store, stem), is_of_series);
  remove_all(list_layers(store, stem), is_of_series);
  remove_all(list_packs(store, stem), is_of_series);
  remove_all(list_records(store, stem), is_of_series);
  forget_missing_suspects(store);
}

}  // namespace millpond::bucket
