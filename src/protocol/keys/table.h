// The key table: every tenant's key, wrapped by a key of the keystore. Its copies are merged, never
// replaced, and merging gives the same result in any order. So it needs no one writer, and an old
// copy can neither lose a key nor bring an erased one back. See docs/dev/formats/keys.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/keys/keystore.h"

namespace millpond::keys {

// Of two entries for one tenant, the greater stays.
struct TableEntry {
  static constexpr uint32_t kErased = UINT32_MAX;

  static TableEntry wrap(uint32_t tenant, const Secret& key, const Secret& wrapper,
                         uint32_t generation) {
    return {tenant, generation, fingerprint_of(wrapper), wrap_key(wrapper, tenant, key)};
  }
  static TableEntry erasure(uint32_t tenant) { return {tenant, kErased}; }

  bool is_erased() const { return generation == kErased; }
  auto operator<=>(const TableEntry&) const = default;

  uint32_t tenant = 0;
  uint32_t generation = 0;  // how often the master key had been replaced
  uint64_t wrapper = 0;     // the fingerprint of the key that unwraps it
  Wrapped wrapped{};
};
static_assert(sizeof(TableEntry) == 56);

class Table {
 public:
  Table() = default;
  explicit Table(std::vector<TableEntry> entries);
  // Throws kDamaged.
  static Table parse(ByteSpan bytes) { return Table(load_all<TableEntry>(bytes)); }

  // By tenant.
  std::span<const TableEntry> entries() const { return entries_; }
  bool empty() const { return entries_.empty(); }
  std::string_view bytes() const;
  std::string digest() const { return digest_of(bytes()); }
  // Null if it has none.
  const TableEntry* find(uint32_t tenant) const;

  // Whether it has that entry, or a later one.
  bool covers(const TableEntry& entry) const;
  // The entries that `other` does not cover.
  Table beyond(const Table& other) const;
  // Without the wrapped keys. It covers the same entries.
  Table outline() const;

  // Returns whether that changed it.
  bool merge(const Table& other);

 private:
  std::vector<TableEntry> entries_;
};

}  // namespace millpond::keys
