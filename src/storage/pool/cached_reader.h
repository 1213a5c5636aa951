// An ExtentCache that loads what it lacks, on one thread. However many callers miss a block at
// once, it is loaded once. A load runs in the frame of the first, and if that caller is cancelled
// the next one starts it again.
//
// A long read is cached only if it is shared, repeated or favoured. Most belong to scans, which
// would pay for a copy and gain nothing.
#pragma once

#include <functional>

#include "protocol/pool/protocol.h"
#include "runtime/io/sync.h"
#include "storage/pool/extent_cache.h"

namespace millpond::pool {

class CachedReader {
 public:
  // Gives checked blocks: at least the first, and at most `count`. One with a seal of zeros is
  // passed on, and not cached.
  using Loader = std::function<Task<SealedRun>(Address, uint32_t count)>;

  CachedReader(Env& env, uint64_t capacity_bytes, Loader loader = {}, Check check = Check::kNo,
               Keeps keeps = Keeps::kPlain);

  // Throws what the loader throws.
  Task<SealedRuns> read(Address address, uint32_t count, Favour favour = Favour::kNo) {
    return read_with(loader_, address, count, favour);
  }
  // With a loader of this call's own. It may still join the load of another, and fail with it
  // unless that has met damage, which may lie in other blocks.
  Task<SealedRuns> read_with(absl::FunctionRef<Task<SealedRun>(Address, uint32_t)> loader,
                             Address address, uint32_t count, Favour favour = Favour::kNo);
  // Loads what it can with one call. If that throws, those who have joined it load for themselves.
  Task<> load_ahead(absl::FunctionRef<Task<SealedRun>(Address, uint32_t)> loader, Address address,
                    uint32_t count);

  // A hit needs no coroutine: try `cache().find` first.
  ExtentCache& cache() { return *cache_; }
  // Before any read. It uses that of another thread in place of its own.
  void share_cache(ExtentCache& cache) { cache_ = &cache; }

 private:
  class Load;

  std::vector<Load*>::iterator first_load_past(Address address);
  bool starts_scan(Address address, uint32_t count);

  ExtentCache own_cache_;
  ExtentCache* cache_ = &own_cache_;
  Loader loader_;
  std::vector<Load*> loads_;  // by first block; they never overlap
  size_t remembered_reads_;
  std::vector<uint32_t> long_reads_;  // fingerprints of about a cacheful of the latest
};

}  // namespace millpond::pool
