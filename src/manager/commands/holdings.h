// How many disks each tenant has, and the sum of their sizes. A disk that has shrunk is as large as
// its largest snapshot. It is counted from their own records, so no command has to keep it right. A
// count costs what has changed since the last.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <set>
#include <string>

#include "protocol/meta/client.h"
#include "runtime/io/sync.h"

namespace millpond::manager {

struct Amount {
  uint64_t bytes = 0;
  uint64_t disks = 0;
};

class Holdings {
 public:
  explicit Holdings(meta::Client meta) : meta_(meta) {}

  // As of `seen`, or later.
  Task<Amount> of(uint32_t tenant, meta::Bookmark seen);
  Task<absl::flat_hash_map<uint32_t, Amount>> of_all(meta::Bookmark seen);

 private:
  struct Disk {
    uint32_t tenant = 0;
    uint64_t size = 0;
    // At least that of its largest snapshot, and exactly that if it is over `size`.
    uint64_t snapshot_size = 0;

    uint64_t counted() const { return std::max(size, snapshot_size); }
  };

  Task<Semaphore::Permit> count(meta::Bookmark seen);
  Task<> count_changes(meta::Reader& reader);
  void take_disk(const pb::Entry& entry);
  void take_snapshot(const pb::Entry& entry);
  void set_snapshot_size(Disk& disk, uint64_t size);

  meta::Client meta_;
  Semaphore counting_;
  meta::Bookmark counted_at_;
  absl::flat_hash_map<std::string, Disk> disks_;  // by id, as it is written in keys
  std::set<std::string> inexact_;                 // those whose snapshots are to be listed
  absl::flat_hash_map<uint32_t, Amount> totals_;
};

}  // namespace millpond::manager
