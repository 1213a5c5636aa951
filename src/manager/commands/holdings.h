// How many disks each tenant has, and the sum of their sizes. It is counted from the disks' own
// records, so no command has to keep it right. A count costs what has changed since the last.
#pragma once

#include <absl/container/flat_hash_map.h>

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
    uint32_t tenant;
    uint64_t size;
  };

  Task<Semaphore::Permit> count(meta::Bookmark seen);
  void take(const pb::Entry& entry);

  meta::Client meta_;
  Semaphore counting_;
  meta::Bookmark counted_at_;
  absl::flat_hash_map<std::string, Disk> disks_;  // by key
  absl::flat_hash_map<uint32_t, Amount> totals_;
};

}  // namespace millpond::manager
