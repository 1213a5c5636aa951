// The keys of a bucket's objects, and the wrapped tenants' keys that it holds. On any threads.
// Repository describes the calls that it passes on to this.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "tools/bucket/repository.h"

namespace millpond::bucket {

// Says which disk's key opens an object. Two clusters may have keys of one name.
struct KeyId {
  uint64_t owner = 0;
  uint64_t tenant = 0;
  uint64_t fingerprint = 0;

  auto operator<=>(const KeyId&) const = default;
};

struct DiskKey {
  static DiskKey from(const packing::Key& key);

  KeyId id;
  packing::Secret secret{};
};

class Keyring {
 public:
  explicit Keyring(Store& store) : store_(store) {}

  void add(const TenantKey& key);
  std::vector<TenantKey> unlock(const packing::Secret& master);
  std::vector<TenantKey> store(const packing::Secret& master, const std::vector<TenantKey>& keys);

  // Throws kNoKey, which names `object`, or kDamaged.
  DiskKey find(const KeyId& id, const std::string& object);
  // The next key that it lacks is looked for in the bucket.
  void expect_new_keys() { may_have_new_keys_ = true; }
  // The object with the tenant's key from which that one comes, as the bucket has it now.
  struct Stored {
    std::string name;
    Bytes content;
  };
  // Throws kNoKey, which names `tenant`.
  Stored require_stored(const KeyId& id, const std::string& tenant);

 private:
  // Returns whether the bucket has any keys.
  bool load_keys();
  void hold(const TenantKey& key);
  std::vector<TenantKey> opened_by(const packing::Secret& master) const;
  std::optional<DiskKey> find_held(const KeyId& id) const;

  Store& store_;
  std::atomic<bool> may_have_new_keys_ = false;
  std::mutex mutex_;
  std::map<uint64_t, packing::Secret> masters_;  // by fingerprint
  // By number, each with the objects in which it has been seen.
  std::map<uint64_t, std::map<packing::Secret, std::set<std::string>>> tenants_;
  std::map<std::string, TenantKey> opened_;  // these two by object
  std::map<std::string, uint32_t> damaged_;
};

}  // namespace millpond::bucket
