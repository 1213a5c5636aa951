#include "host/disk/boots.h"

#include <algorithm>

#include "runtime/base/probe.h"

namespace millpond::disk {
namespace {

constexpr Duration kBootStepTimeout = 5s;
// A detach waits for this.
constexpr Duration kBootListTimeout = 500ms;
// A boot's bookkeeping takes about a tenth of this.
constexpr uint64_t kCacheBytesForABoot = 4 * kMiB;
constexpr uint64_t kFewestBootsFollowed = 4;
// Longer than an initial RAM disk.
constexpr uint64_t kLongestBootRun = 128 * kMiB / kBlockBytes;

// These are in blocks. Within the near lead a guest may soon be waiting, so there are no rests.
constexpr uint64_t kBootStep = 128;
constexpr uint64_t kNearLead = 1024;

}  // namespace

void Boots::expect() {
  const uint64_t most =
      std::max(context_.budget.blocks / kCacheBytesForABoot, kFewestBootsFollowed);
  if (boot_ || context_.boots >= most || !ownership_.record().migration().to().empty()) return;
  go_on_from(std::make_unique<OwnBoot>(context_.boots, context_.env.now()));
}

void Boots::go_on_from(std::unique_ptr<OwnBoot> boot) {
  boot_ = std::move(boot);
  if (boot_) tasks_.spawn(follow());
}

std::unique_ptr<OwnBoot> Boots::pack() {
  tasks_.cancel();
  return std::move(boot_);
}

void Boots::note_read(map::BlockRange range) {
  if (range.first == 0) expect();
  if (!boot_ || (range.first != 0 && boot_->trail.blocks() == 0)) return;
  OwnBoot& boot = *boot_;
  boot.read_at = context_.env.now();
  if (boot.trail.blocks() == 0) {
    boot.began = boot.read_at;
    wake_.notify_all();
  }
  if (range.first != boot.run.end()) boot.run = {range.first, 0};
  boot.run.count += range.count;
  if (boot.read_at >= ends_at()) return wake_.notify_all();
  if (boot.run.count <= kLongestBootRun) boot.trail.add(range);
  if (!boot.set) return;
  boot.set->note_read(range);
  if (boot.guesses.note_read(range)) guess(range.end());
  if (has_blocks_due()) wake_.notify_all();
}

void Boots::note_miss(map::BlockRange range) {
  if (!boot_ || !boot_->set || boot_->trail.blocks() == 0) return;
  if (boot_->set->note_miss(range)) return wake_.notify_all();
  if (boot_->run == range) ++boot_->unlisted_misses;
  if (boot_->run != range) boot_->guesses.note_missed_chance(range.count);
  guess(range.end());
}

void Boots::guess(uint64_t from) {
  OwnBoot& boot = *boot_;
  // A longer run is a stream, whose own requests are ahead of any guess.
  if (!boot.may_guess || boot.guesses.left() <= 0 || boot.run.count > kNearLead) return;
  const uint64_t end = from + std::clamp(2 * boot.run.count, kBootStep / 8, kBootStep);
  if (from >= boot.guessed.first && from < boot.guessed.end()) from = boot.guessed.end();
  if (from >= end || context_.extras.ahead(2) == 0) return;
  boot.guessed = {from, end - from};
  boot.guesses.spend(boot.guessed.count);
  boot.guesses.expect(boot.guessed);
  boot.is_guess_due = true;
  wake_.notify_all();
}

bool Boots::has_own_blocks() const {
  return !stack_.filling().record.map().empty() || own_blocks().has_frozen_layers();
}

Time Boots::ends_at() const {
  if (boot_->trail.blocks() > cache::kMostBootBlocks ||
      boot_->trail.ranges().size() > cache::kMostBootRanges) {
    return Time::min();
  }
  return std::min(boot_->began + cache::kLongestBoot, boot_->read_at + cache::kLongestLull);
}

bool Boots::has_blocks_due() const { return boot_->set->lead().value_or(most_lead_) < most_lead_; }

Task<> Boots::follow() {
  Env& env = context_.env;
  if (!boot_->set) {
    boot_->may_guess = has_own_blocks();
    boot_->set = (co_await attempt(with_timeout(env, kBootStepTimeout, load_set())))
                     .value_or(cache::OwnSet());
  }
  while (env.now() < ends_at()) {
    // A full cache keeps newcomers until a tenth of it has been replaced.
    const pool::ExtentCache& memory = context_.pool.cache();
    const uint64_t capacity = memory.capacity_bytes();
    const uint64_t room = capacity / 16 + (capacity - std::min(capacity, memory.held_bytes())) / 2;
    most_lead_ = std::max(room / kBlockBytes / context_.boots, kBootStep);
    if (std::exchange(boot_->is_guess_due, false)) {
      co_await fetch({boot_->guessed});
    } else if (has_blocks_due()) {
      co_await fetch_some();
    } else {
      co_await wake_.wait_until(ends_at());
    }
  }
  learning_.spawn(learn_from(std::move(boot_)));
}

Task<cache::OwnSet> Boots::load_set() const {
  if (!has_own_blocks()) co_return {};
  const OwnBlocks own = own_blocks();
  cache::Trail list = co_await compute(context_.env, [stored = co_await own.read_boot_list()] {
    cache::Trail trail;
    for (const map::BootRange& range : stored) trail.add(range.blocks);
    return trail;
  });
  const std::vector<uint32_t> counts = co_await own.count(list.ranges());
  co_return cache::OwnSet(std::move(list), counts);
}

Task<> Boots::fetch_some() {
  Env& env = context_.env;
  if (boot_->set->lead() >= kNearLead && env.now() < context_.next_far_fetch) {
    co_await env.sleep(std::min<Duration>(context_.next_far_fetch - env.now() + 1ms, 10ms));
    co_return;
  }
  const uint64_t most = context_.extras.ahead(kBootStep);
  if (most == 0) {
    co_await env.sleep(100ms);
    co_return;
  }
  probe("disk.own_boot_set_fetched");
  context_.next_far_fetch = env.now() + cache::kLeastTimePerBlock * static_cast<int64_t>(kBootStep);
  co_await fetch(boot_->set->take(most));
}

Task<> Boots::fetch(std::vector<map::BlockRange> ranges) {
  Env& env = context_.env;
  const OwnBlocks own = own_blocks();
  const Result<> fetched =
      co_await attempt(with_timeout(env, kBootStepTimeout, own.fetch(std::move(ranges))));
  co_await env.sleep(fetched ? 0ms : 100ms);
}

// A first list is of use even if nothing was missed, since an update may replace any of its blocks.
bool Boots::has_news(const OwnBoot& boot) const {
  const uint64_t notable = std::clamp<uint64_t>(context_.budget.blocks / (256 * kKiB), 1, 128);
  return boot.set && has_own_blocks() &&
         (boot.unlisted_misses >= notable ||
          (!boot.set->has_list() && boot.trail.ranges().size() >= 8 * notable));
}

Task<> Boots::learn_from(std::unique_ptr<OwnBoot> boot) {
  if (ownership_.has_ended() || !has_news(*boot)) co_return;
  const OwnBlocks own = own_blocks();
  Result<map::BootList> earlier =
      co_await attempt(with_timeout(context_.env, kBootListTimeout, own.read_boot_list()));
  if (!earlier) co_return;
  auto merge = [trail = std::move(boot->trail), list = std::move(*earlier)] {
    return cache::next_boot_list(trail, list);
  };
  map::BootList next = co_await compute(context_.env, std::move(merge));
  if (!co_await attempt(store_(std::move(next)))) probe("disk.boot_list_not_stored");
}

Task<> Boots::finish() {
  if (boot_) learning_.spawn(learn_from(pack()));
  co_await learning_.join();
}

}  // namespace millpond::disk
