#include "storage/pool/cached_reader.h"

#include <algorithm>

namespace millpond::pool {

namespace {

constexpr uint32_t kScanBlocks = 64;

// A reply may wait for its client for ever, and must not keep a longer load alive meanwhile.
SealedRun detached_part(const SealedRun& run, uint32_t first, uint32_t count) {
  if (count == run.count()) return run;
  const SealedRun part = part_of(run, first, count);
  return {Bytes::copy(part.seals), Bytes::copy(part.data), Bytes::copy(part.bounds)};
}

}  // namespace

// Announces blocks that are on their way. If their caller is cancelled, those who wait get none.
class CachedReader::Load {
 public:
  Load(CachedReader& owner, Address first, uint32_t count)
      : owner_(owner), first_(first), count_(count) {
    owner_.loads_.insert(owner_.first_load_past(first), this);
  }
  Load(const Load&) = delete;
  ~Load() {
    owner_.loads_.erase(owner_.first_load_past(first_));
    if (promise_) promise_->set();
  }

  Address first() const { return first_; }
  Address end() const { return first_ + count_; }
  // Made for the first who joins.
  const std::optional<Promise<SealedRun>>& promise() const { return promise_; }
  Task<SealedRun> join() { return (promise_ ? *promise_ : promise_.emplace()).get(); }

 private:
  CachedReader& owner_;
  Address first_;
  uint32_t count_;
  std::optional<Promise<SealedRun>> promise_;
};

CachedReader::CachedReader(Env& env, uint64_t capacity_bytes, Loader loader, Check check,
                           Keeps keeps)
    : own_cache_(env, capacity_bytes, check, keeps),
      loader_(std::move(loader)),
      remembered_reads_(1 + capacity_bytes / (kScanBlocks * kBlockBytes)) {}

std::vector<CachedReader::Load*>::iterator CachedReader::first_load_past(Address address) {
  return std::ranges::upper_bound(loads_, address, {}, &Load::end);
}

bool CachedReader::starts_scan(Address address, uint32_t count) {
  if (count < kScanBlocks) return false;
  long_reads_.resize(remembered_reads_);
  const uint64_t hash = hash_of(address);
  const auto fingerprint = static_cast<uint32_t>(hash);
  return std::exchange(long_reads_[(hash >> 32) % long_reads_.size()], fingerprint) != fingerprint;
}

Task<SealedRuns> CachedReader::read_with(
    absl::FunctionRef<Task<SealedRun>(Address, uint32_t)> loader, Address address, uint32_t count,
    Favour favour) {
  SealedRuns runs;
  for (uint32_t done = 0; (done += cache_->find(address + done, count - done, runs)) < count;) {
    const Address at = address + done;
    auto [held, wanted] = cache_->gap(at, count - done);
    if (held > 0) continue;  // another thread has just inserted them
    const auto next = first_load_past(at);
    if (next != loads_.end() && (*next)->first() <= at) {
      const uint32_t skip = at.slot - (*next)->first().slot;
      const SealedRun run = co_await (*next)->join();
      if (run.count() <= skip) continue;
      runs.push_back(detached_part(run, skip, std::min(count - done, run.count() - skip)));
    } else {
      if (next != loads_.end() && (*next)->first() < at + wanted) {
        wanted = (*next)->first().slot - at.slot;
      }
      Load load(  // NOLINT(misc-const-correctness): those who join change it
          *this, at, wanted);
      try {
        runs.push_back(co_await loader(at, wanted));
      } catch (const Error& error) {
        if (load.promise() && error.code() != Code::kDamaged) load.promise()->fail(error);
        throw;
      }
      CHECK(runs.back().count() > 0 && runs.back().count() <= wanted);
      if (load.promise()) load.promise()->set(runs.back());
      if (load.promise() || favour == Favour::kYes || !starts_scan(at, wanted)) {
        cache_->insert(at, runs.back(), favour);
      }
    }
    done += runs.back().count();
  }
  co_return runs;
}

Task<> CachedReader::load_ahead(absl::FunctionRef<Task<SealedRun>(Address, uint32_t)> loader,
                                Address address, uint32_t count) {
  const Address end = address + count;
  auto next = first_load_past(address);
  for (; next != loads_.end() && (*next)->first() <= address; ++next) address = (*next)->end();
  const Address until = next == loads_.end() ? end : std::min(end, (*next)->first());
  if (until <= address) co_return;
  Load load(  // NOLINT(misc-const-correctness): those who join change it
      *this, address, until.slot - address.slot);
  const SealedRun run = co_await loader(address, until.slot - address.slot);
  if (load.promise()) load.promise()->set(run);
  cache_->insert(address, run);
}

}  // namespace millpond::pool
