// An ExtentCache that loads what it lacks, on one thread. However many callers miss a block at
// once, it is loaded once. A load runs in the frame of the first, and if that caller is cancelled
// the next one starts it again.
//
// A long read is cached only if it is shared, repeated or favoured. Most belong to scans, which
// would pay for a copy and gain nothing.
#pragma once

#include <functional>

#include "runtime/io/sync.h"
#include "storage/pool/extent_cache.h"
#include "storage/pool/gathering.h"

namespace millpond::pool {

class CachedReader {
 public:
  // Gives checked blocks: at least the first, and at most `count`. One with a seal of zeros is
  // passed on, and not cached.
  using Loader = std::function<Task<SealedRun>(Address, uint32_t count)>;

  // Announces blocks that are on their way. If it is destroyed first, those who wait get none.
  class Load : public spares::Recycled {
   public:
    Load(CachedReader& owner, Step step, Favour favour);
    Load(const Load&) = delete;
    ~Load();

    const Step& step() const { return step_; }
    bool is_awaited() const { return promise_ || !claims_.alone(); }
    bool is_ahead() const { return is_ahead_; }
    // As a Loader gives them. They go to those who wait, and to the cache if they deserve it.
    void finish(const SealedRun& run);

   private:
    friend class CachedReader;

    Address end() const { return step_.address + step_.count; }
    void hand_out(const SealedRun& run);

    CachedReader& owner_;
    Step step_;
    Favour favour_;
    bool is_ahead_ = false;
    bool is_kept_ = false;                       // however long it is
    std::optional<Promise<SealedRun>> promise_;  // made for the first task that joins
    Link claims_;
  };
  using Loads = absl::InlinedVector<std::unique_ptr<Load>, 2>;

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

  // A read with no task takes these two, with no suspension between them. The first adds blocks to
  // `gathering`. The second joins the loads that bring its gaps, and gives those that are new, for
  // the caller to carry out.
  void gather(Address address, uint32_t count, Gathering& gathering);
  Loads claim_gaps(Gathering& gathering, Favour favour);

  // A hit needs no coroutine: try `cache().find` first.
  ExtentCache& cache() { return *cache_; }
  // Before any read. It uses that of another thread in place of its own.
  void share_cache(ExtentCache& cache) { cache_ = &cache; }

 private:
  // Fingerprints of the latest reads that were not cached.
  class ProbeResults {
   public:
    explicit ProbeResults(size_t count) : count_(count) {}
    bool is_first(Address address);

   private:
    size_t count_;
    std::vector<uint32_t> fingerprints_;
  };
  // Blocks that one load brings, or should.
  struct Stretch {
    Load* load = nullptr;
    uint32_t count = 0;  // zero if the cache has the first after all
  };

  std::vector<Load*>::iterator first_load_past(Address address);
  Stretch stretch_from(Address address, uint32_t count);
  bool is_passing(const Step& step, Favour favour);

  ExtentCache own_cache_;
  ExtentCache* cache_ = &own_cache_;
  Loader loader_;
  std::vector<Load*> loads_;  // by first block; they never overlap
  ProbeResults long_reads_;   // about a cacheful
  ProbeResults short_reads_;
};

}  // namespace millpond::pool
