#include "runtime/os/names.h"

#include <map>
#include <mutex>

#include "runtime/base/outcome.h"
#include "runtime/io/task_group.h"

namespace millpond::os {
namespace {

// An answer is used without asking again for this long, and then a newer one is waited for briefly.
constexpr Duration kAnswerIsFresh = 5s;
constexpr Duration kRefreshPatience = 50ms;

struct Answers {
  struct Entry {
    std::vector<Endpoint> endpoints;
    Time fresh_until = Time::min();
  };

  std::mutex mutex;
  std::map<std::string, Entry> by_address;
};

Answers& answers() {
  static Answers all;
  return all;
}

// Also gives whether it is this caller's turn to ask again.
std::pair<std::vector<Endpoint>, bool> recall(const std::string& address, Time now) {
  const std::lock_guard lock(answers().mutex);
  Answers::Entry& entry = answers().by_address[address];
  const bool is_due = entry.endpoints.empty() || now >= entry.fresh_until;
  if (is_due) entry.fresh_until = now + kAnswerIsFresh;
  return {entry.endpoints, is_due};
}

void ask_and_remember(const std::string& address) {
  std::vector<Endpoint> found = Endpoint::resolve(address, Endpoint::Lookup::kNames);
  const std::lock_guard lock(answers().mutex);
  answers().by_address[address].endpoints = std::move(found);
}

}  // namespace

Task<std::vector<Endpoint>> look_up(Loop& loop, std::string address) {
  std::vector<Endpoint> numeric = Endpoint::resolve(address, Endpoint::Lookup::kNumbersOnly);
  if (!numeric.empty()) co_return numeric;
  const auto [known, is_due] = recall(address, loop.now());
  if (!is_due) co_return known;
  Task<> asking = loop.resolvers().run([address] { ask_and_remember(address); });
  if (known.empty()) {
    co_await std::move(asking);
  } else {
    co_await attempt(with_timeout(loop, kRefreshPatience, std::move(asking)));
  }
  const std::lock_guard lock(answers().mutex);
  Answers::Entry& entry = answers().by_address[address];
  entry.fresh_until = loop.now() + kAnswerIsFresh;
  co_return entry.endpoints;
}

}  // namespace millpond::os
