#include "node/pool/settler.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "node/pool/pacer.h"
#include "protocol/pool/unreadable.h"
#include "runtime/base/probe.h"
#include "runtime/base/wording.h"

namespace millpond::poolstore {
namespace {

// Much of what is garbage at once has been erased by the first. The second outlasts a storm.
constexpr Duration kLeastAge = 3s;
constexpr Duration kLongestWait = 15min;
constexpr Duration kRound = 250ms;
constexpr Duration kLookEvery = 50ms;
// A log that holds a storm has tens of thousands of segments, of which none is due for minutes.
constexpr Duration kRestPerSegmentNotDue = 20us;
constexpr int kLooksAveraged = 16;
constexpr Duration kRetryAfter = 10s;
constexpr Duration kStalledAfter = 20s;
constexpr Duration kLongestRelease = 2s;
constexpr uint64_t kWindowBytes = 32 * kMiB;
// While guests are busy, no copy is queued behind one that has waited this long. Such a queue would
// take a tenth of a slow pool's time for a minute after settling had been given up.
constexpr Duration kLongestQueue = 300ms;
// Segments that are being read. Guests' writes may have to wait behind their requests.
constexpr uint64_t kReadIfQuiet = 64;
constexpr uint64_t kReadIfBusy = 2;

// A start brings back every record above the floor that the log last stored. If the metadata is
// restored meanwhile, those of disks that it lacks are kept, and would fill the log.
Task<> await_release(Env& env, Remote<logstore::Lender> lender) {
  const auto is_done = [](logstore::Lender& log) { return log.is_floor_stored(); };
  while (!co_await lender.call(env, is_done)) co_await env.sleep(20ms);
}

}  // namespace

Task<> Settler::look() {
  looked_at_ = env_.now();
  const auto exchange = [keeps_up = policy_.keeps_up() &&
                                    store_.failure().empty()](logstore::Lender& log) {
    log.note_settling(keeps_up);
    return log.demand();
  };
  if (const auto demand = co_await attempt(lender_.call(env_, exchange))) {
    thread_wait_ += (env_.now() - looked_at_ - thread_wait_) / kLooksAveraged;
    policy_.update(env_.now(), *demand,
                   {store_.unsettled_bytes(), settled_, store_.write_wait(), thread_wait_});
    store_.expect_settling(policy_.speed());
  }
}

Duration Settler::least_age() const {
  if (finishing_) return 0s;
  if (policy_.mode() == Mode::kWaiting) return kLongestWait;
  return policy_.mode() == Mode::kQuiet && !policy_.is_urgent() ? kLeastAge : 0s;
}

// Such a segment is settled at once, even with bad blocks: the log must not wait for a partner.
bool Settler::cannot_wait(const Name& name, const Store::Unsettled& segment) const {
  const auto bad_block = store_.bad_blocks().find(name);
  return segment.holds_whole_log() ||
         (bad_block != store_.bad_blocks().end() && bad_block->second.is_unrecoverable);
}

std::vector<Name> Settler::due() {
  const Time now = env_.now();
  std::erase_if(put_off_, [&](const auto& entry) { return entry.second <= now; });
  const Duration wait = least_age();
  std::vector<std::pair<Time, Name>> by_age;
  for (const auto& [name, segment] : store_.unsettled()) {
    const bool is_ripe = now - segment.since >= wait;
    // One with a bad block is the repairer's, but it may be whole, and a stop cannot wait to hear.
    const bool is_due = is_ripe && (finishing_ || !store_.bad_blocks().contains(name));
    if ((is_due || cannot_wait(name, segment)) && !put_off_.contains(name)) {
      by_age.emplace_back(segment.since, name);
    }
  }
  std::ranges::sort(by_age);
  std::vector<Name> names;
  names.reserve(by_age.size());
  for (const auto& [since, name] : by_age) names.push_back(name);
  return names;
}

// The store makes the copy durable, then its entry, and only then lets the pins go.
Task<> Settler::settle(Name name, Semaphore::Permit reading) {
  put_off_[name] = env_.now() + kRetryAfter;
  std::optional<pool::SealedBlocks> blocks =
      co_await store_.read(name.address(), store_.blocks_in(name));
  reading = {};
  if (!blocks || !store_.unsettled().contains(name)) co_return;
  if (!is_complete(*blocks) &&
      (!cannot_wait(name, store_.unsettled().at(name)) || pool::any_unreadable(*blocks))) {
    probe("poolstore.settling_found_damage");
    if (finishing_) found_bad_.insert(name);
    co_return suspect_(name);
  }
  const uint64_t bytes = store_.describe(name).bytes();
  const auto since = storing_.insert(env_.now());
  const absl::Cleanup stored = [&] { storing_.erase(since); };
  co_await store_.put({.name = name,
                       .group_version = store_.groups().at(name.group).version,
                       .blocks = std::move(*blocks),
                       .replace = true,
                       .is_upkeep = true});
  settled_ += bytes;
  put_off_.erase(name);
  probe("poolstore.settled");
}

// Hosts send values from now on, so there is an end to it however busy they are.
Task<> Settler::finish() {
  finishing_ = true;
  put_off_.clear();
  co_await with_timeout(env_, kStalledAfter,
                        lender_.call(env_, [](logstore::Lender& log) { log.stop_lending(); }));
  const auto can_be_settled = [this](const auto& each) {
    return !store_.bad_blocks().contains(each.first) || !found_bad_.contains(each.first);
  };
  Time progressed = env_.now();
  while (store_.unsettled_bytes() > 0 && store_.failure().empty() &&
         env_.now() < progressed + kStalledAfter) {
    const uint64_t settled = settled_;
    const uint64_t written = store_.bytes_written();
    co_await env_.sleep(kRound);
    if (settled_ != settled || (!storing_.empty() && store_.bytes_written() != written)) {
      progressed = env_.now();
    }
    if (std::ranges::none_of(store_.unsettled(), can_be_settled)) break;
  }
  if (store_.unsettled_bytes() == 0) {
    co_await attempt(with_timeout(env_, kLongestRelease, await_release(env_, lender_)));
    co_return;
  }
  spdlog::warn("{} of the pool's data could not be settled, and is still in the log: keep the log",
               human_size(store_.unsettled_bytes()));
}

Task<> Settler::run() {
  Semaphore window(kWindowBytes);
  Semaphore readers(kReadIfQuiet);
  Pacer pacer(env_, 5ms);
  Result<> ignored;
  TaskGroup copies(env_);
  const auto state = [this] { return std::pair(policy_.mode(), finishing_); };
  auto listed_in = state();
  Time none_due_until = Time::min();
  while (true) {
    const bool is_idle = store_.unsettled().empty() && policy_.mode() != Mode::kPressed;
    co_await env_.sleep_until(is_idle ? env_.now() + kRound : looked_at_ + kLookEvery);
    if (is_idle) continue;
    co_await look();
    if (!store_.failure().empty()) continue;
    if (std::exchange(listed_in, state()) == state() && env_.now() < none_due_until) continue;
    const std::vector<Name> names = due();
    const auto passed_over = static_cast<int64_t>(names.empty() ? store_.unsettled().size() : 0);
    none_due_until = env_.now() + passed_over * kRestPerSegmentNotDue;
    for (const Name& name : names) {
      if (!store_.unsettled().contains(name)) continue;
      const uint64_t bytes = store_.describe(name).bytes();
      const bool is_free = finishing_ || (policy_.mode() == Mode::kQuiet && policy_.speed() == 0);
      if (!is_free && !storing_.empty() && env_.now() > *storing_.begin() + kLongestQueue) break;
      co_await pacer.pass(bytes, is_free ? 0 : policy_.speed());
      Semaphore::Permit room = co_await window.acquire(bytes);
      Semaphore::Permit reading =
          co_await readers.acquire(is_free ? 1 : kReadIfQuiet / kReadIfBusy);
      copies.spawn(holding(std::move(room), settle(name, std::move(reading)), ignored));
      if (env_.now() >= looked_at_ + kLookEvery) co_await look();
      if (state() != listed_in) break;
    }
  }
}

}  // namespace millpond::poolstore
