// The keys that guests' blocks are encrypted with. They are plain values, and may cross threads.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <compare>
#include <string>

#include "runtime/base/error.h"

namespace millpond::packing {

inline constexpr uint32_t kDefaultTenant = 0;
// It takes the place of `default` when the master key is replaced.
inline constexpr uint32_t kSecondTenant = 1;

// Whose data it is, given the tenant in a disk's record or a key's name.
constexpr uint32_t customer_of(uint32_t tenant) {
  return tenant == kSecondTenant ? kDefaultTenant : tenant;
}
// The tenant whose key encrypts what is now written for `tenant`. `of_default` is the cluster's:
// that of its view, or of its keystore's record.
constexpr uint32_t current_key_tenant(uint32_t tenant, uint32_t of_default) {
  return customer_of(tenant) == kDefaultTenant ? std::max(tenant, of_default) : tenant;
}

struct KeyName {
  uint64_t owner = 0;  // the disk that wrote the block, or the layer in which it was converted
  uint32_t tenant = kDefaultTenant;

  auto operator<=>(const KeyName&) const = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, KeyName name) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), name.owner, name.tenant);
  }
};

inline std::string describe(KeyName name) {
  return fmt::format("key {:016x} of tenant {}", name.owner,
                     name.tenant == kDefaultTenant ? "default" : std::to_string(name.tenant));
}

using Secret = std::array<uint8_t, 32>;

struct Key {
  KeyName name;
  Secret secret{};
};

class Keys {
 public:
  Keys() = default;
  explicit Keys(const Key& key) : keys_{key} {}
  // Empty for null.
  static Keys of(const Key* key) { return key == nullptr ? Keys() : Keys(*key); }

  // Null if it is not among them.
  const Key* find(KeyName name) const {
    const auto* found = std::ranges::find(keys_, name, &Key::name);
    return found == keys_.end() ? nullptr : found;
  }
  void add(const Key& key) {
    if (find(key.name) == nullptr) keys_.push_back(key);
  }

 private:
  absl::InlinedVector<Key, 2> keys_;
};

}  // namespace millpond::packing
