#include "host/cache/cache_link.h"

#include "runtime/base/probe.h"

namespace millpond::cache {
namespace {

// Each batch of reads that is told wakes the first loop.
constexpr Duration kTellEvery = 5ms;

template <class Blocks>
Task<Blocks> timed(Env& env, Task<Blocks> fetch) {
  const TimedWait wait(env, {.queue = Queue::kImageFetch});
  co_return co_await std::move(fetch);
}

}  // namespace

CacheLink::Reader::Reader(CacheLink& link, const pb::Disk& disk)
    : link_(link), disk_(disk), key_{disk.id(), disk.term(), disk.origin_layer()} {
  if (link.own_ != nullptr) {
    clone_ = &link.own_->join(key_);
    return;
  }
  link.readers_.push_back(this);
  link.remote_.tell([key = key_](HostCache& cache) { cache.join(key); });
}

CacheLink::Reader::~Reader() {
  std::erase(link_.readers_, this);
  link_.flush();
  // By letter even on the first loop, so that it comes after the joining of a disk's next loop.
  link_.remote_.tell([key = key_](HostCache& cache) { cache.leave(key); });
}

void CacheLink::Reader::note_read(map::BlockRange range) {
  if (clone_ != nullptr) return clone_->note_read(range);
  may_be_booting_ = key_.origin != 0 && (may_be_booting_ || range.first == 0);
  if (may_be_booting_) {
    link_.boot_reads_.emplace_back(key_, range);
  } else {
    ++link_.other_reads_;
  }
  if (link_.flusher_.empty()) link_.flusher_.spawn(link_.flush_soon());
}

std::optional<pool::Favour> CacheLink::Reader::try_note_miss(map::BlockRange range) {
  if (clone_ != nullptr) return clone_->note_miss(range);
  if (!may_be_booting_) return pool::Favour::kNo;
  return std::nullopt;
}

Task<pool::Favour> CacheLink::Reader::note_miss(map::BlockRange range) {
  if (const std::optional<pool::Favour> favour = try_note_miss(range)) co_return *favour;
  link_.flush();
  const auto [favour, is_booting] =
      co_await link_.remote_.call(link_.env_, [key = key_, range](HostCache& cache) {
        Clone& clone = cache.clone(key);
        return std::pair(clone.note_miss(range), clone.is_booting());
      });
  may_be_booting_ = is_booting;
  co_return favour;
}

void CacheLink::flush() {
  if (boot_reads_.empty() && other_reads_ == 0) return;
  remote_.tell([reads = std::exchange(boot_reads_, {}),
                others = std::exchange(other_reads_, 0)](HostCache& cache) {
    for (const auto& [key, range] : reads) cache.clone(key).note_read(range);
    for (uint64_t i = 0; i < others; ++i) cache.library().guest_activity.note_read();
  });
}

Task<> CacheLink::flush_soon() {
  co_await env_.sleep(kTellEvery);
  flush();
}

// A segment does not say whose it is, so a clone's own snapshots count as shared too.
bool CacheLink::is_shared(const pool::SegmentId& segment) const {
  bool has_clones = false;
  for (const Reader* reader : readers_) {
    if (reader->disk_.layer() == segment.layer) return false;
    has_clones |= reader->key_.origin != 0;
  }
  return has_clones;
}

Task<pool::SealedRuns> CacheLink::read(pool::Address address, uint32_t count, pool::Favour favour) {
  probe("cache.read_through_first_loop");
  return timed(env_, remote_.call(env_, [=](HostCache& cache) {
    return cache.library().pool.read_cached(address, count, favour);
  }));
}

Task<std::vector<pool::SealedRuns>> CacheLink::read_all(std::vector<pool::Step> steps,
                                                        pool::Favour favour) {
  return timed(env_, remote_.call(env_, [steps = std::move(steps), favour](HostCache& cache) {
    return cache.library().pool.read_all_cached(steps, favour);
  }));
}

}  // namespace millpond::cache
