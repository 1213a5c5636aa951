#include "tools/bucket/keyring.h"

#include "protocol/keys/keystore.h"
#include "protocol/keys/names.h"
#include "tools/bucket/names.h"
#include "tools/bucket/parallel.h"

namespace millpond::bucket {
namespace {

std::string object_for(const TenantKey& key) {
  return key_name(key.tenant, key.number, keys::fingerprint_of(key.secret), key.master);
}

// Nothing unless `id` comes from that tenant's key.
std::optional<DiskKey> derive_disk_key(const packing::Secret& tenant_key, const KeyId& id) {
  const packing::KeyName name{id.owner, static_cast<uint32_t>(id.tenant)};
  const pb::DerivedKey derived = keys::derive_key(tenant_key, keys::stored(name));
  const DiskKey key = DiskKey::from({name, load<packing::Secret>(bytes_in(derived.secret()))});
  return key.id == id ? std::optional(key) : std::nullopt;
}

}  // namespace

DiskKey DiskKey::from(const packing::Key& key) {
  return {{key.name.owner, key.name.tenant, keys::fingerprint_of(key.secret)}, key.secret};
}

void Keyring::hold(const TenantKey& key) {
  tenants_[key.number][key.secret].insert(object_for(key));
}

void Keyring::add(const TenantKey& key) {
  const std::lock_guard lock(mutex_);
  hold(key);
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
    } else if (const std::optional<Bytes> wrapped = get_unless_damaged(store_, object.name)) {
      const packing::Secret& master = masters_.at(object.master);
      const auto secret = keys::unwrap_key(master, object.number, *wrapped);
      const TenantKey key{object.tenant, object.number, secret.value_or(packing::Secret()),
                          object.master};
      if (secret && object_for(key) == object.name) found[index] = key;
    }
  });
  opened_.clear();
  damaged_.clear();
  for (size_t index = 0; index < objects.size(); ++index) {
    if (found[index]) {
      opened_[objects[index].name] = *found[index];
      hold(*found[index]);
    } else {
      damaged_[objects[index].name] = objects[index].number;
    }
  }
  return has_any;
}

std::vector<TenantKey> Keyring::opened_by(const packing::Secret& master) const {
  const uint64_t fingerprint = keys::fingerprint_of(master);
  std::vector<TenantKey> opened;
  for (const auto& [name, key] : opened_) {
    if (key.master == fingerprint) opened.push_back(key);
  }
  return opened;
}

std::vector<TenantKey> Keyring::unlock(const packing::Secret& master) {
  const std::lock_guard lock(mutex_);
  masters_[keys::fingerprint_of(master)] = master;
  const bool has_any = load_keys();
  std::vector<TenantKey> opened = opened_by(master);
  if (!has_any || !opened.empty()) return opened;
  if (!damaged_.empty()) throw damaged_object(damaged_.begin()->first);
  throw Error(Code::kNoKey,
              "that recovery key opens nothing in the bucket: no object under keys/ ends with its "
              "fingerprint, {:016x}",
              keys::fingerprint_of(master));
}

std::vector<TenantKey> Keyring::store(const packing::Secret& master,
                                      const std::vector<TenantKey>& keys) {
  const uint64_t fingerprint = keys::fingerprint_of(master);
  std::vector<TenantKey> wanted = keys;
  const std::lock_guard lock(mutex_);
  masters_[fingerprint] = master;
  for (TenantKey& key : wanted) {
    key.master = fingerprint;
    opened_.erase(object_for(key));
  }
  load_keys();
  std::erase_if(wanted, [&](const TenantKey& key) { return opened_.contains(object_for(key)); });
  in_parallel(wanted.size(), kSmallRequestThreads, [&](size_t index) {
    const TenantKey& key = wanted[index];
    store_.put(object_for(key), keys::wrap_key(master, key.number, key.secret));
  });
  for (const TenantKey& key : wanted) hold(opened_[object_for(key)] = key);
  return opened_by(master);
}

std::optional<DiskKey> Keyring::find_held(const KeyId& id) const {
  const auto candidates = tenants_.find(id.tenant);
  if (candidates == tenants_.end()) return std::nullopt;
  for (const auto& [tenant_key, objects] : candidates->second) {
    if (const std::optional<DiskKey> key = derive_disk_key(tenant_key, id)) return key;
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

Keyring::Stored Keyring::require_stored(const KeyId& id, const std::string& tenant) {
  std::unique_lock lock(mutex_);
  const auto candidates = tenants_[id.tenant];
  lock.unlock();
  for (const auto& [tenant_key, objects] : candidates) {
    if (!derive_disk_key(tenant_key, id)) continue;
    for (const std::string& name : objects) {
      if (std::optional<Bytes> content = store_.get(name, {})) return {name, std::move(*content)};
    }
  }
  throw Error(Code::kNoKey, "the bucket lacks the key of tenant {}, so no backup would open",
              tenant);
}

}  // namespace millpond::bucket
