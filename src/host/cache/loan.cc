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
      co_await set_to(
          std::max<int64_t>(static_cast<int64_t>(cache_.borrowed_bytes()) + spare(), 0));
      co_await env_.sleep(kBetweenLooks);
      if (std::exchange(was_read_, false)) until = env_.now() + kKeptUnread;
    }
    co_await set_to(0);
  }
}

Task<> Loan::set_to(uint64_t bytes) {
  while (!cache_.borrow_at_most(bytes)) co_await env_.sleep(0ns);
}

}  // namespace millpond::cache
