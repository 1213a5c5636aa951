#include "runtime/os/names.h"

#include <map>
#include <mutex>
#include <optional>
#include <thread>

namespace millpond::os {
namespace {

// An older answer is still used, while a newer one is asked for.
constexpr Duration kAnswerIsFresh = 5s;
constexpr Duration kLookAgainAfter = 2ms;

struct Name {
  std::mutex mutex;  // guards the rest
  std::vector<Endpoint> endpoints;
  Time fresh_until = Time::min();
  bool is_asked_for = false;
  std::optional<Error> failure;  // of the last question
};

// Never destroyed, since a question may outlive the program's end.
Name& name_of(const std::string& address) {
  static std::mutex mutex;
  static auto* const names = new std::map<std::string, Name>;
  const std::lock_guard lock(mutex);
  return (*names)[address];
}

// A look-up cannot be cancelled, so nothing waits for its thread.
void ask(const std::string& address, Name& name) try {
  std::vector<Endpoint> found = Endpoint::resolve(address, Endpoint::Lookup::kNames);
  const std::lock_guard lock(name.mutex);
  name.endpoints = std::move(found);
  name.is_asked_for = false;
} catch (const Error& error) {
  const std::lock_guard lock(name.mutex);
  name.failure = error;
  name.is_asked_for = false;
}

void ask_if_due(const std::string& address, Name& name, Time now) {
  const std::lock_guard lock(name.mutex);
  if (name.is_asked_for || (!name.endpoints.empty() && now < name.fresh_until)) return;
  name.fresh_until = now + kAnswerIsFresh;
  try {
    std::thread(ask, address, std::ref(name)).detach();
    name.is_asked_for = true;
  } catch (const std::system_error& error) {
    name.failure = Error(Code::kUnavailable, "cannot look up {}: {}", address, error.what());
  }
}

// Empty while the first answer is awaited.
std::vector<Endpoint> recall(Name& name) {
  const std::lock_guard lock(name.mutex);
  if (name.endpoints.empty() && !name.is_asked_for) throw Error(*name.failure);
  return name.endpoints;
}

}  // namespace

Task<std::vector<Endpoint>> look_up(Loop& loop, std::string address) {
  std::vector<Endpoint> found = Endpoint::resolve(address, Endpoint::Lookup::kNumbersOnly);
  if (!found.empty()) co_return found;
  Name& name = name_of(address);
  ask_if_due(address, name, loop.now());
  while ((found = recall(name)).empty()) co_await loop.sleep(kLookAgainAfter);
  co_return found;
}

}  // namespace millpond::os
