#include "node/pool/settler.h"

#include <algorithm>

#include "runtime/base/probe.h"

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
constexpr Duration kStalledAfter = 3s;
constexpr uint64_t kQuietWindowBytes = 32 * kMiB;
constexpr uint64_t kBusyWindowBytes = 2 * kMiB;

}  // namespace

Task<uint64_t> Settler::logged_bytes() {
  return lender_.call(env_, [](logstore::Lender& lender) { return lender.stored_bytes(); });
}

Task<bool> Settler::log_is_quiet() {
  if (finishing_) co_return true;
  const auto look = [](logstore::Lender& log) {
    return std::pair(log.stored_bytes(), log.waited_at());
  };
  const auto seen = co_await attempt(lender_.call(env_, look));
  if (!seen) co_return false;
  const auto [stored, waited_at] = *seen;
  const bool takes_little = intake_.sample(env_.now(), stored) < kMostQuietIntake;
  // A log may take little only because its guests are held back.
  co_return takes_little&& waited_at + kWaitingRemembered < env_.now();
}

std::vector<Name> Settler::due(bool quiet) {
  const Time now = env_.now();
  std::erase_if(put_off_, [&](const auto& entry) { return entry.second <= now; });
  std::vector<std::pair<Time, Name>> by_age;
  for (const auto& [name, segment] : store_.unsettled()) {
    const bool is_ripe = finishing_ || now - segment.since >= (quiet ? kLeastAge : kLongestWait);
    if (is_ripe && !put_off_.contains(name)) {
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
    co_return suspect_(name);
  }
  co_await store_.put({.name = name,
                       .group_version = store_.groups().at(name.group).version,
                       .blocks = std::move(*blocks),
                       .replace = true,
                       .is_upkeep = true});
  ++settled_;
  probe("poolstore.settled");
}

// Only what the log takes from now on counts: the hosts may have stopped a moment ago.
Task<> Settler::finish() {
  finishing_ = true;
  Time progressed = env_.now();
  while (!store_.unsettled().empty() && env_.now() < progressed + kStalledAfter) {
    const uint64_t settled = settled_;
    const uint64_t logged = co_await with_timeout(env_, kStalledAfter, logged_bytes());
    co_await env_.sleep(kRound);
    const uint64_t taken = co_await with_timeout(env_, kStalledAfter, logged_bytes()) - logged;
    if (static_cast<double>(taken) >= kMostQuietIntake * in_seconds(kRound)) break;
    if (settled_ != settled) progressed = env_.now();
  }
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
