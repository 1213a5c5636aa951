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
constexpr Duration kRound = 250ms;
constexpr Duration kRetryAfter = 10s;
constexpr uint64_t kQuietWindowBytes = 32 * kMiB;
constexpr uint64_t kBusyWindowBytes = 2 * kMiB;

}  // namespace

Task<bool> Settler::log_is_quiet() {
  const Result<uint64_t> stored = co_await attempt(
      lender_.call(env_, [](logstore::Lender& lender) { return lender.stored_bytes(); }));
  co_return stored&& intake_.sample(env_.now(), *stored) < kMostQuietIntake;
}

std::vector<Name> Settler::due(bool quiet) {
  const Time now = env_.now();
  std::erase_if(put_off_, [&](const auto& entry) { return entry.second <= now; });
  std::vector<std::pair<Time, Name>> by_age;
  for (const auto& [name, segment] : store_.unsettled()) {
    if (now - segment.since >= (quiet ? kLeastAge : kLongestWait) && !put_off_.contains(name)) {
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
  probe("poolstore.settled");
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
