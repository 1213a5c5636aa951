#include "host/cache/loan.h"

#include "runtime/base/probe.h"

namespace millpond::cache {
namespace {

// The rest of the host must not outgrow its margin in this time: see disk::Budget::unlent.
constexpr Duration kBetweenLooks = 20ms;
constexpr Duration kKeptUnread = 15s;

}  // namespace

Task<> Loan::run(SpareMemory spare) {
  while (true) {
    co_await wanted_.wait();
    probe("cache.loan_wanted");
    for (Time until = env_.now() + kKeptUnread; env_.now() < until;) {
      const int64_t most = static_cast<int64_t>(cache_.borrowed_bytes()) + spare();
      // With no pause, in which a busy loop would take in more than has gone back.
      while (!cache_.borrow_at_most(std::max<int64_t>(most, 0))) {
      }
      co_await env_.sleep(kBetweenLooks);
      if (std::exchange(was_read_, false)) until = env_.now() + kKeptUnread;
    }
    while (!cache_.borrow_at_most(0)) co_await env_.sleep(0ns);
  }
}

}  // namespace millpond::cache
