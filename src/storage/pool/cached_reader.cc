#include "storage/pool/cached_reader.h"

#include <algorithm>

#include "runtime/base/probe.h"

namespace millpond::pool {

namespace {

constexpr uint32_t kScanBlocks = 64;
constexpr size_t kShortReadsRemembered = 32768;

// A reply may wait for its client for ever, and must not keep a longer load alive meanwhile.
SealedRun detached_part(const SealedRun& run, uint32_t first, uint32_t count) {
  if (count == run.count()) return run;
  const SealedRun part = part_of(run, first, count);
  return {Bytes::copy(part.seals), Bytes::copy(part.data), Bytes::copy(part.bounds)};
}

}  // namespace

CachedReader::Load::Load(CachedReader& owner, Step step, Favour favour)
    : owner_(owner), step_(step), favour_(favour) {
  owner_.loads_.insert(owner_.first_load_past(step.address), this);
}

CachedReader::Load::~Load() {
  owner_.loads_.erase(owner_.first_load_past(step_.address));
  hand_out({});
}

void CachedReader::Load::finish(const SealedRun& run) {
  CHECK(run.count() > 0 && run.count() <= step_.count);
  if (is_kept_ || !owner_.is_passing(step_, favour_)) {
    owner_.cache_->insert(step_.address, run, favour_);
  }
  hand_out(run);
}

void CachedReader::Load::hand_out(const SealedRun& run) {
  if (promise_) promise_->set(run);
  while (!claims_.alone()) {
    auto& claim = static_cast<Gathering::Claim&>(claims_.front());
    claim.unlink();
    const Gathering::Gap& gap = *claim.gap;
    const uint32_t skip = gap.address.slot - step_.address.slot;
    const bool has_come = skip + gap.count <= run.count();
    claim.of->fill(gap, has_come ? detached_part(run, skip, gap.count) : SealedRun());
  }
}

bool CachedReader::ProbeResults::is_first(Address address) {
  fingerprints_.resize(count_);
  const uint64_t hash = hash_of(address);
  const auto fingerprint = static_cast<uint32_t>(hash);
  return std::exchange(fingerprints_[(hash >> 32) % count_], fingerprint) != fingerprint;
}

CachedReader::CachedReader(Env& env, uint64_t capacity_bytes, Loader loader, Check check,
                           Keeps keeps)
    : own_cache_(env, capacity_bytes, check, keeps),
      loader_(std::move(loader)),
      long_reads_(1 + capacity_bytes / (kScanBlocks * kBlockBytes)),
      short_reads_(kShortReadsRemembered) {}

std::vector<CachedReader::Load*>::iterator CachedReader::first_load_past(Address address) {
  return std::ranges::upper_bound(loads_, address, {}, &Load::end);
}

bool CachedReader::is_passing(const Step& step, Favour favour) {
  if (favour == Favour::kYes) return false;
  if (step.count >= kScanBlocks) return long_reads_.is_first(step.address);
  if (favour == Favour::kNo || !cache_->is_full() || !short_reads_.is_first(step.address)) {
    return false;
  }
  probe("pool.passed_cache_by");
  return true;
}

// The cache has just lacked the first block, though another thread may have inserted it since.
CachedReader::Stretch CachedReader::stretch_from(Address address, uint32_t count) {
  if (count > 1) {
    const ExtentCache::Gap gap = cache_->gap(address, count);
    if (gap.skip > 0) return {};
    count = gap.count;
  }
  const auto next = first_load_past(address);
  if (next == loads_.end() || (*next)->step_.address >= address + count) return {nullptr, count};
  const Address first = (*next)->step_.address;
  if (first > address) return {nullptr, first.slot - address.slot};
  return {*next, std::min(count, (*next)->end().slot - address.slot)};
}

Task<SealedRuns> CachedReader::read_with(
    absl::FunctionRef<Task<SealedRun>(Address, uint32_t)> loader, Address address, uint32_t count,
    Favour favour) {
  SealedRuns runs;
  for (uint32_t done = 0;
       done < count && (done += cache_->find(address + done, count - done, runs)) < count;) {
    const Address at = address + done;
    const auto [joined, wanted] = stretch_from(at, count - done);
    if (wanted == 0) continue;
    if (joined != nullptr) {
      const uint32_t skip = at.slot - joined->step_.address.slot;
      joined->is_kept_ = true;
      if (!joined->promise_) joined->promise_.emplace();
      const SealedRun run = co_await joined->promise_->get();
      if (run.count() <= skip) continue;
      runs.push_back(detached_part(run, skip, std::min(count - done, run.count() - skip)));
    } else {
      Load load(*this, {at, wanted}, favour);
      try {
        runs.push_back(co_await loader(at, wanted));
      } catch (const Error& error) {
        if (load.promise_ && error.code() != Code::kDamaged) load.promise_->fail(error);
        throw;
      }
      load.finish(runs.back());
    }
    done += runs.back().count();
  }
  co_return runs;
}

Task<> CachedReader::load_ahead(absl::FunctionRef<Task<SealedRun>(Address, uint32_t)> loader,
                                Address address, uint32_t count) {
  const Address end = address + count;
  auto next = first_load_past(address);
  for (; next != loads_.end() && (*next)->step_.address <= address; ++next) {
    address = (*next)->end();
  }
  const Address until = next == loads_.end() ? end : std::min(end, (*next)->step_.address);
  if (until <= address) co_return;
  Load load(*this, {address, until.slot - address.slot}, Favour::kNo);
  load.is_kept_ = true;
  load.finish(co_await loader(address, load.step_.count));
}

void CachedReader::gather(Address address, uint32_t count, Gathering& gathering) {
  SealedRuns& runs = gathering.runs_;
  for (uint32_t done = 0;
       done < count && (done += cache_->find(address + done, count - done, runs)) < count;) {
    const uint32_t wanted = stretch_from(address + done, count - done).count;
    if (wanted == 0) continue;
    gathering.gaps_.push_back({address + done, wanted, static_cast<uint32_t>(runs.size())});
    runs.emplace_back();
    done += wanted;
  }
}

CachedReader::Loads CachedReader::claim_gaps(Gathering& gathering, Favour favour) {
  Loads loads;
  auto* claim = gathering.claims_.emplace(gathering.gaps_.size()).begin();
  for (const Gathering::Gap& gap : gathering.gaps_) {
    const auto next = first_load_past(gap.address);
    Load* load = next == loads_.end() ? nullptr : *next;
    uint32_t count = gap.count;
    if (load != nullptr && load->step_.address <= gap.address) {
      load->is_kept_ = true;
    } else {
      // Only if the read names some blocks twice. The gap then stays open.
      if (load != nullptr && load->step_.address < gap.address + count) {
        count = load->step_.address.slot - gap.address.slot;
      }
      const Step step{gap.address, count, favour == Favour::kIfRepeated};
      load = loads.emplace_back(std::make_unique<Load>(*this, step, favour)).get();
      load->is_ahead_ = gathering.need_ == Gathering::Need::kSoon;
    }
    claim->of = &gathering;
    claim->gap = &gap;
    load->claims_.push_back(*claim++);
  }
  return loads;
}

}  // namespace millpond::pool
