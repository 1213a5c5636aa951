#include "host/cache/warmer.h"

#include <spdlog/spdlog.h>

#include "host/cache/boot.h"
#include "host/cache/filling.h"
#include "runtime/base/probe.h"

namespace millpond::cache {
namespace {

constexpr Duration kSampleTime = 100ms;
// A host that is never quiet still fills its file, at a chunk in each kTrickle.
constexpr Duration kLongBusy = 2min;
constexpr Duration kTrickle = 250ms;
// Writing to the file in a storm pays only if several more clones will read it there.
constexpr int kClonesToStore = 4;
constexpr Duration kStepTimeout = 20s;
// How often it works out afresh which blocks memory should favour.
constexpr Duration kLeastFavourInterval = 10s;
constexpr Duration kMostFavourInterval = 1h;
constexpr uint64_t kUsualStep = 256;  // blocks
// A shorter one would save no messages.
constexpr int64_t kShortestStep = 32;
// A step that took longer than this has waited in some queue.
constexpr Duration kSlowStep = 20ms;

}  // namespace

Warmer::Warmer(Library& library)
    : library_(library), env_(library.env), quiet_at_(env_.now()), favoured_at_(env_.now()) {}

Task<> Warmer::run() {
  for (;;) {
    take_stock();
    const bool file_works = library_.file && !file_failures_.is_avoided(env_.now());
    if (file_works && library_.file->has_condemned()) {
      const Time start = env_.now();
      co_await tend_file(library_.file->erase_condemned());
      // Busy guests keep half of the file's time.
      if (busy_) co_await env_.sleep(std::min<Duration>(env_.now() - start, kSampleTime));
    } else if (std::optional<Job> job = choose()) {
      co_await do_job(std::move(*job));
    } else if (file_works && !busy_ && library_.file->is_unsynced()) {
      co_await tend_file(library_.file->sync());
    } else {
      const bool waiting = std::ranges::any_of(library_.images, [&](const auto& entry) {
        return library_.is_wanted(*entry.second) &&
               (!is_finished(*entry.second) || !entry.second->orphans.empty());
      });
      co_await library_.changed.wait_until(waiting ? env_.now() + kSampleTime : kNever);
    }
  }
}

void Warmer::take_stock() {
  const Time now = env_.now();
  busy_ = library_.guest_activity.is_busy();
  if (busy_) return;
  quiet_at_ = now;

  const bool lost = library_.file && std::exchange(losses_, library_.file->losses()) != losses_;
  const bool outdated =
      now - favoured_at_ > (library_.favours_outdated ? kLeastFavourInterval : kMostFavourInterval);
  if (outdated) {
    library_.favours_outdated = false;
    favoured_at_ = now;
    library_.pool.cache().favour_none();
  }
  for (const auto& [layer, image] : library_.images) {
    if (outdated) image->loading = {};
    if (lost) image->storing = {};
    if (outdated || (library_.file && library_.file->has_room())) image->file_is_full = false;
    image->booted_blocks = 0;
    image->allowance.renew();
  }
}

// With less than this, what is fetched could not be sure of a place.
bool Warmer::memory_has_room() const {
  const pool::ExtentCache& memory = library_.pool.cache();
  return memory.bytes_to_favour() > memory.capacity_bytes() / 16;
}

bool Warmer::can_load(const Image& image) const {
  if (image.lacks_key && image.clones == 0 && env_.now() >= image.urged_until) return false;
  return !image.loading.is_through(image.wanted()) && memory_has_room() &&
         library_.is_at_home(image) && !(image.whole && library_.file);
}

bool Warmer::can_store(const Image& image) const {
  if (image.record.memory_only()) return false;
  return library_.file && !image.storing.is_through(image.wanted()) && !image.file_is_full &&
         !file_failures_.is_avoided(env_.now());
}

bool Warmer::is_finished(const Image& image) const {
  return storing_ != &image && !can_load(image) && !can_store(image);
}

bool Warmer::should(const Image& image, Work work) const {
  const Time now = env_.now();
  const bool free = !busy_ || now < image.urged_until;
  const bool earned = image.booted_blocks > 0 && image.allowance.left() > 0;
  const bool trickle = now - quiet_at_ > kLongBusy && now > stored_at_ + kTrickle;
  switch (work) {
    case Work::kLoad:
      // What the file holds is not fetched from the nodes because the file is slow to open.
      return can_load(image) && (free || (earned && Boot::is_set_known(library_, image))) &&
             (library_.file || !library_.file_expected || now - library_.started > 5s);
    case Work::kStore:
      return can_store(image) &&
             (free || trickle || (earned && !memory_has_room() && image.clones >= kClonesToStore));
    case Work::kStoreOrphans:
      return library_.file && !image.orphans.empty() && (!busy_ || trickle) &&
             !file_failures_.is_avoided(now);
  }
  std::unreachable();
}

// Images that are in use come first, and among those the one that is least far ahead of its clones.
std::optional<Warmer::Job> Warmer::choose() const {
  std::optional<Job> best;
  std::tuple<bool, bool, Work, bool, int64_t> best_rank;
  for (const auto& [layer, image] : library_.images) {
    if (!library_.is_wanted(*image) || image->failures.is_avoided(env_.now())) continue;
    for (const Work work : {Work::kLoad, Work::kStore, Work::kStoreOrphans}) {
      if (!should(*image, work)) continue;
      const bool in_use = image->clones > 0 || env_.now() < image->urged_until;
      // Blocks that go into memory first must be packed again for the file.
      const bool can_wait = work == Work::kLoad && image->clones == 0 && !busy_;
      const std::tuple rank(!in_use || work == Work::kStoreOrphans, can_wait, work,
                            !image->overtaken, -image->allowance.left());
      if (!best || rank < best_rank) {
        best = {image, work};
        best_rank = rank;
      }
    }
  }
  return best;
}

Task<> Warmer::do_job(Job job) {
  Image& image = *job.image;
  // Smaller steps hold the thread for less long.
  const uint64_t most = library_.network.extras().ahead(busy_ ? kUsualStep / 2 : kUsualStep);
  const bool rationed = busy_ && env_.now() >= image.urged_until;
  const bool yields = !busy_ && env_.now() >= image.urged_until;
  uint64_t fetched = rationed ? std::max(image.allowance.left(), kShortestStep) : most;
  if (yields) fetched = std::min(fetched, library_.stride.blocks(env_.now()));
  image.yields_until = yields ? env_.now() + kStepTimeout / 2 : Time::min();
  if (most == 0) {
    co_await env_.sleep(kSampleTime);
    co_return;
  }
  const bool overtaken = std::exchange(image.overtaken, false);
  const Time start = env_.now();
  if (job.work == Work::kStore) storing_ = &image;
  const Result<FetchCounts> fetch_counts = co_await attempt(
      with_timeout(env_, kStepTimeout,
                   job.work == Work::kLoad    ? load_some(library_, image, most, fetched)
                   : job.work == Work::kStore ? store_some(library_, image)
                                              : store_orphans(library_, image)));
  storing_ = nullptr;
  const Time now = env_.now();
  if (job.work == Work::kLoad)
    image.lacks_key = !fetch_counts && fetch_counts.error().code() == Code::kNoKey;
  image.failure = fetch_counts ? "" : fetch_counts.error().what();
  if (!fetch_counts) {
    probe("cache.step_failed");
    const Code code = fetch_counts.error().code();
    if (code == Code::kStale) image.chain.reset();
    if (code == Code::kIo || code == Code::kNoSpace) {
      note_file_failure(fetch_counts.error());
    } else {
      image.failures.impose(now);
    }
    co_return;
  }
  image.failures.note_success(now);
  image.allowance.spend(fetch_counts->fetched);
  if (fetch_counts->stored > 0) {
    stored_at_ = now;
    file_failures_.note_success(now);
    file_failure_.clear();
  }
  // It leaves the nodes idle for as long again, and for longer if they are slow. So too the thread
  // and the file, while guests are busy.
  const Duration took = now - start;
  int rests = took > kSlowStep ? 3 : 1;
  if (busy_ && fetch_counts->stored > 0) rests *= 4;
  if (!busy_ && fetch_counts->fetched == 0) rests = 0;
  // Guests would otherwise ask for the same blocks one read at a time.
  if (overtaken && job.work == Work::kLoad && took <= kSlowStep) rests = 0;
  const Duration least = kLeastTimePerBlock * static_cast<int64_t>(fetch_counts->fetched) - took;
  co_await env_.sleep(std::min<Duration>(std::max(rests * took, least), 1s));
}

Task<> Warmer::tend_file(Task<> chore) {
  const Result<> done = co_await attempt(with_timeout(env_, kStepTimeout, std::move(chore)));
  if (!done) note_file_failure(done.error());
}

void Warmer::note_file_failure(const Error& error) {
  file_failures_.impose(env_.now());
  if (std::exchange(file_failure_, error.what()).empty()) {
    spdlog::warn("the cache file cannot be written for now: {}", file_failure_);
  }
}

}  // namespace millpond::cache
