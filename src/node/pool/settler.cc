#include "node/pool/settler.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/base/probe.h"
#include "runtime/base/wording.h"

namespace millpond::poolstore {
namespace {

// In bytes a second: about what one host's desktops write as they boot.
constexpr double kMostQuietIntake = 4 * kMiB;
// Much of what is garbage at once has been erased by the first. The second outlasts a storm.
constexpr Duration kLeastAge = 3s;
constexpr Duration kLongestWait = 15min;
constexpr Duration kWaitingRemembered = 2s;
constexpr Duration kRound = 250ms;
constexpr Duration kRetryAfter = 10s;
constexpr Duration kStalledAfter = 20s;
constexpr Duration kLongestRelease = 2s;
constexpr uint64_t kQuietWindowBytes = 32 * kMiB;
constexpr uint64_t kBusyWindowBytes = 2 * kMiB;

// A start brings back every record above the floor that the log last stored. If the metadata is
// restored meanwhile, those of disks that it lacks are kept, and would fill the log.
Task<> await_release(Env& env, Remote<logstore::Lender> lender) {
  const auto is_done = [](logstore::Lender& log) { return log.is_floor_stored(); };
  while (!co_await lender.call(env, is_done)) co_await env.sleep(20ms);
}

}  // namespace

Task<bool> Settler::log_is_quiet() {
  if (finishing_) co_return true;
  const auto look = [](logstore::Lender& log) {
    return std::pair(log.demand().stored_bytes, log.demand().waits.credits_short_at);
  };
  const auto seen = co_await attempt(lender_.call(env_, look));
  if (!seen) co_return false;
  const auto [stored, waited_at] = *seen;
  const bool takes_little = intake_.sample(env_.now(), stored) < kMostQuietIntake;
  if (std::exchange(last_stored_, stored) != stored) last_stored_at_ = env_.now();
  // A log may take little only because its guests are held back. If it takes nothing at all, what
  // is pinned may be the only room that they can get.
  const Time busy_at = std::min(waited_at, last_stored_at_);
  co_return takes_little && (busy_at + kWaitingRemembered < env_.now());
}

std::vector<Name> Settler::due(bool quiet) {
  const Time now = env_.now();
  std::erase_if(put_off_, [&](const auto& entry) { return entry.second <= now; });
  std::vector<std::pair<Time, Name>> by_age;
  for (const auto& [name, segment] : store_.unsettled()) {
    const bool is_ripe = finishing_ || now - segment.since >= (quiet ? kLeastAge : kLongestWait);
    // One with a flaw is the mender's, but it may be whole, and a stop cannot wait to hear.
    if (is_ripe && !put_off_.contains(name) && (finishing_ || !store_.flaws().contains(name))) {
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
Task<> Settler::settle(Name name) {
  put_off_[name] = env_.now() + kRetryAfter;
  std::optional<pool::SealedBlocks> blocks =
      co_await store_.read(name.address(), store_.blocks_in(name));
  if (!blocks || !store_.unsettled().contains(name)) co_return;
  if (!is_complete(*blocks)) {
    probe("poolstore.settling_found_damage");
    if (finishing_) found_bad_.insert(name);
    co_return suspect_(name);
  }
  ++storing_;
  const absl::Cleanup stored = [this] { --storing_; };
  co_await store_.put({.name = name,
                       .group_version = store_.groups().at(name.group).version,
                       .blocks = std::move(*blocks),
                       .replace = true,
                       .is_upkeep = true});
  ++settled_;
  probe("poolstore.settled");
}

// Hosts send values from now on, so there is an end to it however busy they are.
Task<> Settler::finish() {
  finishing_ = true;
  put_off_.clear();
  co_await with_timeout(env_, kStalledAfter,
                        lender_.call(env_, [](logstore::Lender& log) { log.stop_lending(); }));
  const auto can_be_settled = [this](const auto& each) {
    return !store_.flaws().contains(each.first) || !found_bad_.contains(each.first);
  };
  Time progressed = env_.now();
  while (store_.unsettled_bytes() > 0 && store_.failure().empty() &&
         env_.now() < progressed + kStalledAfter) {
    const uint64_t settled = settled_;
    const uint64_t written = store_.bytes_written();
    co_await env_.sleep(kRound);
    if (settled_ != settled || (storing_ > 0 && store_.bytes_written() != written)) {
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
  while (true) {
    co_await env_.sleep(kRound);
    if (store_.unsettled().empty() || !store_.failure().empty()) continue;
    const bool quiet = co_await log_is_quiet();
    Semaphore window(quiet ? kQuietWindowBytes : kBusyWindowBytes);
    Result<> ignored;
    TaskGroup copies(env_);
    Time looked = env_.now();
    for (const Name& name : due(quiet)) {
      Semaphore::Permit room = co_await window.acquire(store_.blocks_in(name) * kBlockBytes);
      copies.spawn(holding(std::move(room), settle(name), ignored));
      if (env_.now() < looked + kRound / 4) continue;
      looked = env_.now();
      if (co_await log_is_quiet() != quiet) break;
    }
    co_await copies.join();
  }
}

}  // namespace millpond::poolstore
