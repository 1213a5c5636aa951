#include "tools/bucket/repository.h"

#include <ranges>

#include "protocol/meta/tenants.h"
#include "tools/bucket/expiry.h"
#include "tools/bucket/operations.h"
#include "tools/bucket/parallel.h"
#include "tools/bucket/unrecorded.h"
#include "tools/bucket/versions.h"

namespace millpond::bucket {
namespace {

std::vector<PointObject> whole_ones(std::vector<PointObject> records) {
  std::erase_if(records, std::not_fn(&PointObject::is_whole));
  return records;
}

std::string tenant_stem(const std::string& tenant) { return tenant.empty() ? "" : tenant + "/"; }

void put_tombstones(Store& store, const std::vector<PointObject>& records) {
  in_parallel(records.size(), kSmallRequestThreads,
              [&](size_t index) { store.put(records[index].name, bytes_in(kRemoved)); });
}

std::vector<PointObject> lost_among(Catalog& catalog, const std::vector<pb::PointName>& points) {
  if (points.empty()) return {};
  std::set<std::string> stems;
  for (const pb::PointName& point : points) stems.insert(stem_of(point));
  std::vector<PointObject> lost = lost_records(catalog, {});
  std::erase_if(lost, [&](const auto& each) { return !stems.contains(stem_of(each.point())); });
  return lost;
}

// `find` gives the records of each of `count` points. Those that are `lost` go too.
void remove_found(Store& store, size_t count,
                  const std::function<std::vector<PointObject>(size_t)>& find,
                  std::vector<PointObject> lost = {}) {
  std::vector<std::vector<PointObject>> found(count);
  in_parallel(count, kSmallRequestThreads,
              [&](size_t index) { found[index] = whole_ones(find(index)); });
  found.push_back(std::move(lost));
  const auto joined = std::views::join(found);
  const std::vector<PointObject> records(joined.begin(), joined.end());
  try {
    put_tombstones(store, records);
  } catch (const Error& error) {
    if (error.code() != Code::kNoSpace) throw;
    std::set<Id> going;
    for (const PointObject& record : records) going.insert(record.id);
    const Shed shed = shed_series(store, going);
    try {
      put_tombstones(store, records);
    } catch (const Error& again) {
      // A server may take a while to notice that it has room.
      if (again.code() != Code::kNoSpace || shed.records != going) throw;
    }
  }
}

// By the stem of each of those points, the records of other disks that lie on it.
std::map<std::string, std::vector<PointObject>> records_above(
    Catalog& catalog, const std::vector<pb::PointName>& points) {
  std::map<std::string, std::vector<PointObject>> above;
  for (const pb::PointName& point : points) above[stem_of(point)];
  const std::vector<PointObject> records = whole_ones(catalog.records({}));
  std::map<Id, std::pair<uint64_t, std::vector<PointObject>*>> lists;
  for (const PointObject& record : records) {
    const auto list = above.find(stem_of(record.point()));
    if (list != above.end()) lists[record.id] = {record.series.disk, &list->second};
  }
  const std::shared_ptr<const View> view = catalog.fresh_view();
  for (const PointObject& record : records) {
    auto layer = view->layers.find(record.id);
    // Damaged names could make a circle.
    for (size_t steps = 0; layer != view->layers.end() && steps < view->layers.size(); ++steps) {
      const auto list = lists.find(layer->second.base);
      if (list != lists.end() && list->second.first != record.series.disk) {
        list->second.second->push_back(record);
      }
      layer = view->layers.find(layer->second.base);
    }
  }
  return above;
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

bool Repository::is_full() {
  try {
    parts_->store->put(kProbe, bytes_in("?"));
    return false;
  } catch (const Error& error) {
    if (error.code() == Code::kUnavailable) throw;
    return error.code() == Code::kNoSpace;
  }
}

bool Repository::is_whole(const pb::PointName& point) {
  const std::optional<PointObject> record = parts_->catalog.find(point);
  return record && !fault_in([&] { parts_->catalog.require_whole(*record); });
}

std::vector<SeriesState> Repository::series(const std::string& tenant) {
  std::map<Series, SeriesState> states;
  for (const PointObject& record : parts_->catalog.records({.tenant = tenant})) {
    SeriesState& state = states.try_emplace(record.series, record.series).first->second;
    if (record.is_whole() && !std::exchange(state.has_points, true)) state.point = record.point();
    state.bytes += record.size;
  }
  const auto all = std::views::values(states);
  return {all.begin(), all.end()};
}

std::vector<SeriesState> Repository::survey() {
  std::vector<SeriesState> all = series();
  const auto count = [&](const auto& objects) {
    for (const auto& object : objects) {
      const auto state = std::ranges::lower_bound(all, object.series, {}, &SeriesState::series);
      if (state != all.end() && state->series == object.series) state->bytes += object.size;
    }
  };
  count(list_layers(*parts_->store));
  count(list_packs(*parts_->store));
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

std::set<TenantNotice> Repository::tenant_notices() { return list_tenant_notices(*parts_->store); }

void Repository::set_tenant_notices(uint64_t site, const std::set<TenantNotice>& notices) {
  const std::set<TenantNotice> told = tenant_notices();
  for (const TenantNotice& each : told) {
    if (each.site == site && !notices.contains(each)) parts_->store->remove(notice_name(each));
  }
  for (const TenantNotice& each : notices) {
    if (!told.contains(each)) parts_->store->put(notice_name(each), {});
  }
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

std::vector<pb::PointName> Repository::lost_names(const Selection& selection) {
  std::vector<pb::PointName> names;
  std::ranges::transform(lost_records(parts_->catalog, selection), std::back_inserter(names),
                         &PointObject::point);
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

std::vector<pb::RestorePoint> Repository::page(
    const Selection& selection, const pb::PointName& after, size_t most,
    const std::function<bool(const pb::RestorePoint&)>& takes) {
  const std::string folder = "points/";
  const std::string prefix =
      folder + (selection.disk.empty() ? tenant_stem(selection.tenant) : folder_of(selection.disk));
  std::string last = after.disk().empty() ? "" : folder + stem_of(after) + "~";
  parts_->keys.expect_new_keys();
  std::vector<pb::RestorePoint> points;
  while (points.size() < most) {
    const std::vector<Listed> listed = parts_->store->list_after(prefix, last);
    if (listed.empty()) break;
    last = listed.back().name;
    const std::vector<PointObject> records = whole_ones(records_among(listed));
    for (std::span rest(records); !rest.empty() && points.size() < most;) {
      std::vector<std::shared_ptr<const pb::RestorePoint>> opened(
          std::min(rest.size(), most - points.size()));
      in_parallel(opened.size(), kSmallRequestThreads, [&](size_t index) {
        fault_in([&] { opened[index] = parts_->catalog.open(rest[index]); });
      });
      rest = rest.subspan(opened.size());
      for (const auto& point : opened) {
        if (!point || !takes(*point)) continue;
        if (points.empty() || stem_of(points.back().name()) != stem_of(point->name())) {
          points.push_back(*point);
        }
      }
    }
  }
  return points;
}

std::vector<pb::RestorePoint> Repository::spare_images(std::vector<pb::PointName>& going) {
  if (going.empty()) return {};
  const auto above = records_above(parts_->catalog, going);
  Points clones;
  // An image that stays may itself be a clone.
  for (size_t before = SIZE_MAX; before != going.size();) {
    before = going.size();
    std::set<std::string> stems;
    for (const pb::PointName& name : going) stems.insert(stem_of(name));
    for (const std::string& stem : stems) {
      for (const PointObject& record : above.at(stem)) {
        if (stems.contains(stem_of(record.point()))) continue;
        std::shared_ptr<const pb::RestorePoint> point;
        fault_in([&] { point = parts_->catalog.open(record); });
        if (!point || !point->has_image() || stem_of(point->image()) != stem) continue;
        clones.push_back(*point);
        break;
      }
    }
    bucket::spare_images(going, clones);
  }
  return clones;
}

void Repository::spare_images(std::vector<pb::RestorePoint>& going) {
  std::vector<pb::PointName> names;
  std::ranges::transform(going, std::back_inserter(names), &pb::RestorePoint::name);
  spare_images(names);
  std::set<std::string> stems;
  for (const pb::PointName& name : names) stems.insert(stem_of(name));
  std::erase_if(going, [&](const auto& point) { return !stems.contains(stem_of(point.name())); });
}

void Repository::read(const pb::PointName& point, const std::optional<pb::PointName>& from,
                      const Sink& sink) {
  read_point(parts_->catalog, point, from, sink);
}

Verified Repository::verify(const Selection& selection, uint64_t bytes_per_second) {
  return verify_points(*parts_->store, parts_->keys, selection, bytes_per_second);
}

void Repository::remove(const std::vector<pb::PointName>& points) {
  remove_found(
      *parts_->store, points.size(),
      [&](size_t index) { return list_records(*parts_->store, stem_of(points[index])); },
      lost_among(parts_->catalog, points));
}

void Repository::remove_records(const std::vector<pb::RestorePoint>& points,
                                const std::vector<pb::PointName>& lost) {
  remove_found(
      *parts_->store, points.size(),
      [&](size_t index) {
        std::vector<PointObject> records =
            list_records(*parts_->store, stem_of(points[index].name()));
        std::erase_if(records, [&](const PointObject& each) {
          return each.series.disk != points[index].disk_id();
        });
        return records;
      },
      lost_among(parts_->catalog, lost));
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
  remove_found(store, 1, [&](size_t /*index*/) {
    return parts_->catalog.records({.tenant = tenant, .takes = goes});
  });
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
  destroy_versions(store, tenant, numbers);
}

std::set<uint64_t> Repository::half_erased_keys(const std::string& tenant) {
  return keys_left_as_versions(*parts_->store, tenant);
}

}  // namespace millpond::bucket
