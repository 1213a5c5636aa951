// Disks' and layers' records that have lately passed through this manager. A host's commit names
// the revisions that it replaces, so it can mostly be checked against these, without a read.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>

#include "protocol/meta/store.pb.h"
#include "runtime/base/ids.h"

namespace millpond::manager {

class RecentRecords {
 public:
  static bool keeps(const std::string& key);
  void note(pb::Entry entry);
  // With no revision, the last that was noted.
  std::optional<pb::Entry> find(const std::string& key,
                                std::optional<Revision> revision = {}) const;

 private:
  absl::flat_hash_map<std::string, pb::Entry> newer_;
  absl::flat_hash_map<std::string, pb::Entry> older_;
  size_t newer_bytes_ = 0;
};

}  // namespace millpond::manager
