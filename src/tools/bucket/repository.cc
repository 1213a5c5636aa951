#include "tools/bucket/repository.h"

#include "protocol/meta/tenants.h"
#include "tools/bucket/operations.h"
#include "tools/bucket/parallel.h"

namespace millpond::bucket {
namespace {

// Two writers at once may each have made a record for one point.
std::vector<PointObject> one_for_each_point(std::vector<PointObject> records) {
  std::erase_if(records, std::not_fn(&PointObject::is_whole));
  const auto point = [](const PointObject& each) { return std::tie(each.disk, each.identity); };
  records.erase(std::ranges::unique(records, {}, point).begin(), records.end());
  return records;
}

void put_tombstone(Store& store, const PointObject& record) {
  if (record.is_whole()) store.put(record.name, bytes_in(kRemoved));
}

void require_needed_by_no_other(Catalog& catalog, const std::string& tenant) {
  const std::vector<PointObject> records = catalog.records({});
  std::set<Id> removed;
  for (const PointObject& record : records) {
    if (!record.is_whole()) removed.insert(record.id);
  }
  const std::shared_ptr<const View> view = catalog.fresh_view();
  std::set<Id> seen;
  for (const auto& [top, layer] : view->layers) {
    if (layer.tenant == tenant || removed.contains(top)) continue;
    for (Id id = top; view->layers.contains(id) && seen.insert(id).second;
         id = view->layers.at(id).base) {
      if (view->layers.at(id).tenant != tenant) continue;
      const auto record = std::ranges::find(records, top, &PointObject::id);
      throw Error(Code::kBusy, "a backup of {} needs an image of tenant {}: remove it first",
                  record == records.end() ? "tenant " + layer.tenant : record->disk, tenant);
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

void Repository::store_keys(const packing::Secret& master, const std::vector<TenantKey>& keys) {
  parts_->keys.store(master, keys);
}

std::vector<TenantKey> Repository::unlock(const packing::Secret& master) {
  return parts_->keys.unlock(master);
}

void Repository::rotate(const packing::Secret& former, const packing::Secret& master) {
  parts_->keys.rotate(former, master);
}

std::vector<packing::Key> Repository::keys_for(const pb::PointName& point) {
  Catalog& catalog = parts_->catalog;
  std::map<KeyId, std::string> users;
  catalog.with_view([&](const View& view) {
    for (const SharedLayer& layer : catalog.open(view.chain_of(catalog.require(point)))) {
      users.try_emplace(layer->key.id, layer->object.name);
      for (const Pack& pack : layer->packs) {
        if (!pack.name.empty()) users.try_emplace(pack.key, pack.name);
      }
    }
  });
  std::vector<packing::Key> keys;
  keys.reserve(users.size());
  for (const auto& [id, object] : users) {
    keys.push_back(
        {{id.owner, static_cast<uint32_t>(id.tenant)}, parts_->keys.find(id, object).secret});
  }
  return keys;
}

void Repository::add_key(const packing::Key& key) { parts_->keys.add(key); }

void Repository::add_key(const TenantKey& key) { parts_->keys.add(key); }

pb::RestorePoint Repository::write(pb::RestorePoint point, const packing::Key& key,
                                   const Source& source) {
  return write_point(parts_->catalog, std::move(point), key, source);
}

bool Repository::has(const pb::PointName& point) { return parts_->catalog.find(point).has_value(); }

std::vector<pb::PointName> Repository::names(const Selection& selection) {
  std::vector<pb::PointName> names;
  std::ranges::transform(one_for_each_point(parts_->catalog.records(selection)),
                         std::back_inserter(names), &PointObject::point);
  return names;
}

std::optional<pb::RestorePoint> Repository::find(const pb::PointName& point) {
  const std::optional<PointObject> record = parts_->catalog.find(point);
  const auto opened = record ? parts_->catalog.open(*record) : nullptr;
  return opened ? std::optional(*opened) : std::nullopt;
}

std::vector<pb::RestorePoint> Repository::list(const Selection& selection,
                                               std::vector<Verified::Fault>* faults) {
  const std::vector<PointObject> records = one_for_each_point(parts_->catalog.records(selection));
  std::vector<pb::RestorePoint> points;
  std::mutex mutex;
  in_parallel(records.size(), kSmallRequestThreads, [&](size_t index) {
    const auto open = [&] {
      const auto point = parts_->catalog.open(records[index]);
      const std::lock_guard lock(mutex);
      if (point) points.push_back(*point);
    };
    if (faults == nullptr) return open();
    if (const std::optional<std::string> fault = fault_in(open)) {
      const std::lock_guard lock(mutex);
      faults->push_back({*fault, {records[index].point()}});
    }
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

void Repository::erase_tenant(const std::string& tenant) {
  Store& store = *parts_->store;
  meta::check_tenant_name(tenant);
  require_needed_by_no_other(parts_->catalog, tenant);
  const std::vector<PointObject> records = parts_->catalog.records({tenant});
  in_parallel(records.size(), kSmallRequestThreads,
              [&](size_t index) { put_tombstone(store, records[index]); });
  // Only now can no more be written on them.
  require_needed_by_no_other(parts_->catalog, tenant);
  for (const char* kind : {"keys", "uploads", "layers", "packs", "points", "resumed"}) {
    const std::vector<Listed> objects = store.list(fmt::format("{}/{}/", kind, tenant));
    in_parallel(objects.size(), kSmallRequestThreads,
                [&](size_t index) { store.remove(objects[index].name); });
  }
}

}  // namespace millpond::bucket
