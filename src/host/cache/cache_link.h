// How one loop uses the host's cache of images, which belongs to the first loop.
//
// All loops find blocks in the same memory. The first alone hears what clones read, and fetches
// what they may share. So each block of an image is fetched once, from the cache file if it is
// there.
#pragma once

#include <list>

#include "host/cache/host_cache.h"
#include "runtime/io/remote.h"

namespace millpond::cache {

class CacheLink : private pool::SharedReads {
 public:
  // Stands for one disk's Clone.
  class Reader {
   public:
    // It keeps the reference.
    Reader(CacheLink& link, const pb::Disk& disk);
    Reader(const Reader&) = delete;
    ~Reader();

    void note_read(map::BlockRange range);
    Task<pool::Favour> note_miss(map::BlockRange range);
    // The same at once, unless the first loop must be asked.
    std::optional<pool::Favour> try_note_miss(map::BlockRange range);

   private:
    friend class CacheLink;

    CacheLink& link_;
    const pb::Disk& disk_;
    const CloneKey key_;
    Clone* clone_ = nullptr;  // on the first loop
    bool may_be_booting_ = true;
  };

  CacheLink(Env& env, pool::Client& pool, Remote<HostCache> remote)
      : env_(env), pool_(pool), remote_(std::move(remote)), flusher_(env) {}

  // One of these comes before any Reader: for the first loop, or for any other.
  void use_own(HostCache& cache) { own_ = &cache; }
  void use_shared(pool::ExtentCache& memory) { pool_.share_cache(memory, *this); }

 private:
  bool is_shared(const pool::SegmentId& segment) const override;
  Task<pool::SealedRuns> read(pool::Address address, uint32_t count, pool::Favour favour) override;
  Task<std::vector<pool::SealedRuns>> read_all(std::vector<pool::Step> steps,
                                               pool::Favour favour) override;

  void flush();
  Task<> flush_soon();

  Env& env_;
  pool::Client& pool_;
  const Remote<HostCache> remote_;
  HostCache* own_ = nullptr;
  std::vector<const Reader*> readers_;
  std::vector<std::pair<CloneKey, map::BlockRange>> boot_reads_;  // not yet told
  uint64_t other_reads_ = 0;
  TaskGroup flusher_;
};

}  // namespace millpond::cache
