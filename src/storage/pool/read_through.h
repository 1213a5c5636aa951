// A block cache that loads what it lacks, on one thread. However many callers miss a block at once,
// it is loaded once; the load goes on for as long as any of them waits.
//
// A long read is cached only if it is shared or repeated. Most belong to scans, for which filing
// each block would cost more than fetching it.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "storage/pool/block_cache.h"

namespace millpond::pool {

class ReadThrough {
 public:
  // Gives checked blocks. One that it leaves empty is passed on, and not cached.
  using Loader = std::function<Task<SealedBlocks>(Address, uint32_t count)>;

  ReadThrough(Scheduler& scheduler, uint64_t capacity_bytes, Loader loader);

  // Throws what the loader throws.
  Task<SealedBlocks> read(Address address, uint32_t count);

  BlockCache& cache() { return cache_; }

 private:
  struct Load;

  std::shared_ptr<Load> load_covering(Address address) const;
  bool starts_scan(Address address, uint32_t count);
  Task<> run(Load& load);

  Scheduler& scheduler_;
  BlockCache cache_;
  Loader loader_;
  absl::btree_map<Address, Load*> loads_;  // by first block; they never overlap
  size_t remembered_reads_;
  std::vector<uint32_t> long_reads_;  // fingerprints of about a cacheful of the latest
};

}  // namespace millpond::pool
