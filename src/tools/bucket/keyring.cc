#include "tools/bucket/keyring.h"

#include "protocol/keys/keystore.h"
#include "protocol/keys/names.h"
#include "tools/bucket/names.h"
#include "tools/bucket/parallel.h"

namespace millpond::bucket {
namespace {

std::string object_for(const TenantKey& key, const packing::Secret& master) {
  return key_name(key.tenant, key.number, keys::fingerprint_of(key.secret),
                  keys::fingerprint_of(master));
}

}  // namespace

DiskKey DiskKey::from(const packing::Key& key) {
  return {{key.name.owner, key.name.tenant, keys::fingerprint_of(key.secret)}, key.secret};
}

void Keyring::add(const packing::Key& key) {
  const std::lock_guard lock(mutex_);
  disks_[DiskKey::from(key).id] = key.secret;
}

void Keyring::add(const TenantKey& key) {
  const std::lock_guard lock(mutex_);
  tenants_[key.number].insert(key.secret);
}

bool Keyring::load_keys() {
  std::vector<KeyObject> objects = list_keys(store_);
  const bool has_any = !objects.empty();
  std::erase_if(objects, [&](const KeyObject& each) { return !masters_.contains(each.master); });
  std::vector<std::optional<TenantKey>> found(objects.size());
  in_parallel(objects.size(), kSmallRequestThreads, [&](size_t index) {
    const KeyObject& object = objects[index];
    if (const auto known = opened_.find(object.name); known != opened_.end()) {
      found[index] = known->second;
    } else if (const std::optional<Bytes> wrapped = store_.get(object.name, {})) {
      const packing::Secret& master = masters_.at(object.master);
      const auto secret = keys::unwrap_key(master, object.number, *wrapped);
      const TenantKey key{object.tenant, object.number, secret.value_or(packing::Secret())};
      if (secret && object_for(key, master) == object.name) found[index] = key;
    }
  });
  opened_.clear();
  damaged_.clear();
  for (size_t index = 0; index < objects.size(); ++index) {
    if (found[index]) {
      opened_[objects[index].name] = *found[index];
      tenants_[found[index]->number].insert(found[index]->secret);
    } else {
      damaged_[objects[index].name] = objects[index].number;
    }
  }
  return has_any;
}

std::vector<TenantKey> Keyring::unlock(const packing::Secret& master) {
  const std::lock_guard lock(mutex_);
  masters_[keys::fingerprint_of(master)] = master;
  const bool has_any = load_keys();
  std::vector<TenantKey> opened;
  for (const auto& [name, key] : opened_) {
    if (object_for(key, master) == name) opened.push_back(key);
  }
  if (!has_any || !opened.empty()) return opened;
  if (!damaged_.empty()) throw damaged_object(damaged_.begin()->first);
  throw Error(Code::kNoKey,
              "that recovery key opens nothing in the bucket: no object under keys/ ends with its "
              "fingerprint, {:016x}",
              keys::fingerprint_of(master));
}

void Keyring::store(const packing::Secret& master, const std::vector<TenantKey>& keys) {
  const std::lock_guard lock(mutex_);
  masters_[keys::fingerprint_of(master)] = master;
  load_keys();
  in_parallel(keys.size(), kSmallRequestThreads, [&](size_t index) {
    const TenantKey& key = keys[index];
    const std::string name = object_for(key, master);
    if (!opened_.contains(name)) store_.put(name, keys::wrap_key(master, key.number, key.secret));
  });
  for (const TenantKey& key : keys) tenants_[key.number].insert(key.secret);
}

void Keyring::rotate(const packing::Secret& former, const packing::Secret& master) {
  if (former == master) return;
  const std::lock_guard lock(mutex_);
  for (const packing::Secret& each : {former, master}) masters_[keys::fingerprint_of(each)] = each;
  load_keys();
  std::vector<TenantKey> moved;
  for (const auto& [name, key] : opened_) {
    if (object_for(key, former) == name) moved.push_back(key);
  }
  in_parallel(moved.size(), kSmallRequestThreads, [&](size_t index) {
    const TenantKey& key = moved[index];
    store_.put(object_for(key, master), keys::wrap_key(master, key.number, key.secret));
    store_.remove(object_for(key, former));
  });
}

std::optional<DiskKey> Keyring::find_held(const KeyId& id) const {
  if (const auto given = disks_.find(id); given != disks_.end()) return DiskKey{id, given->second};
  const auto candidates = tenants_.find(id.tenant);
  if (candidates == tenants_.end()) return std::nullopt;
  const packing::KeyName name{id.owner, static_cast<uint32_t>(id.tenant)};
  for (const packing::Secret& tenant_key : candidates->second) {
    const pb::DerivedKey derived = keys::derive_key(tenant_key, keys::stored(name));
    const DiskKey key = DiskKey::from({name, load<packing::Secret>(bytes_in(derived.secret()))});
    if (key.id == id) return key;
  }
  return std::nullopt;
}

DiskKey Keyring::find(const KeyId& id, const std::string& object) {
  const std::lock_guard lock(mutex_);
  std::optional<DiskKey> key = find_held(id);
  if (!key && !masters_.empty() && may_have_new_keys_.exchange(false)) {
    load_keys();
    key = find_held(id);
  }
  if (key) return *key;
  for (const auto& [name, number] : damaged_) {
    if (number == id.tenant) throw damaged_object(name);
  }
  throw Error(
      Code::kNoKey,
      "no key opens the bucket's object {}: it needs another cluster's recovery key, or its "
      "tenant's object under keys/ is missing",
      object);
}

void Keyring::require_stored(const std::string& tenant, uint32_t number) {
  const std::lock_guard lock(mutex_);
  if (stored_.contains({tenant, number})) return;
  for (const KeyObject& each : list_keys(store_, tenant + "/"))
    stored_.emplace(tenant, each.number);
  if (stored_.contains({tenant, number})) return;
  throw Error(Code::kNoKey, "the bucket lacks the key of tenant {}, so no backup would open",
              tenant);
}

}  // namespace millpond::bucket
