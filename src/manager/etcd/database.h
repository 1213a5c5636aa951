// Checking and reading etcd's database, a file of bbolt, which has no checksums.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/meta/store.pb.h"

namespace millpond::etcd {

// Whether every page that is in use can be reached and is what it should be, and every record
// parses.
bool is_whole_database(const std::filesystem::path& file);

// Of one version of a record, within this process. `key` is without the prefix.
inline size_t fingerprint(std::string_view key, std::string_view value, int64_t revision) {
  return absl::HashOf(key, value, revision);
}
using Fingerprints = absl::flat_hash_set<size_t>;

struct LastChanges {
  std::optional<std::string> damaged;  // a key, if no checksum of a value would show that
  Fingerprints sound;
};
// Of the keys under `prefix`. etcd stores each revision twice, and erases only what it has. Throws
// kDamaged if `image` is not whole.
LastChanges check_last_changes(std::string_view image, std::string_view prefix);

struct Stored {
  int64_t revision = 0;
  std::vector<pb::Entry> entries;  // in key order, and without the prefix
};
// The latest records under `prefix` of a database, or of a snapshot, which ends with its hash.
// Throws kDamaged unless it is whole.
Stored read_database(std::string_view image, std::string_view prefix);

}  // namespace millpond::etcd
