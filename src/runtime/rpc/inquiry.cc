#include "runtime/rpc/inquiry.h"

namespace millpond::rpc {
namespace {

constexpr Duration kInquiryTimeout = 300ms;
constexpr Duration kTolerableDoubt = 500us;
// Clocks drift apart by less than 100 µs in a second.
constexpr int64_t kDriftSlowerBy = 10'000;

struct Interval {
  int64_t from_ns;
  int64_t to_ns;
  uint64_t method;
};

}  // namespace

Rope testify(Env& env, const Bytes& request) {
  const auto interval = load<Interval>(request);
  const Time from{Duration(interval.from_ns)};
  const Time to{Duration(interval.to_ns)};
  Testimony testimony{.clock_ns = env.now().time_since_epoch().count()};
  std::vector<Wait> waits = env.waits().during(from, to);
  std::erase_if(waits, [&](const Wait& wait) {
    return wait.queue == Queue::kHandler && wait.method != interval.method;
  });
  for (size_t queue = 0; queue < Testimony::kQueues; ++queue) {
    testimony.times_ns[queue] = time_in(static_cast<Queue>(queue), waits, from, to).count();
  }
  return {Bytes::copy(bytes_of(testimony))};
}

Duration Inquiry::doubt(Time now) const { return doubt_ + (now - found_at_) / kDriftSlowerBy; }

Task<Testimony> Inquiry::ask(Env& env, Caller& peer, Wait wait) {
  if (doubt(env.now()) > kTolerableDoubt) co_await exchange(env, peer, wait);
  co_return co_await exchange(env, peer, wait);
}

Task<Testimony> Inquiry::exchange(Env& env, Caller& peer, Wait wait) {
  const Interval interval{(wait.began + offset_).time_since_epoch().count(),
                          (wait.ended + offset_).time_since_epoch().count(), wait.method};
  const Time asked = env.now();
  const auto testimony = load<Testimony>(
      co_await peer.call(kInquire, Rope{Bytes::copy(bytes_of(interval))}, kInquiryTimeout));
  const Time now = env.now();
  const Duration doubt_now = (now - asked) / 2;
  const Duration offset = Time(Duration(testimony.clock_ns)) - (asked + doubt_now);
  // The two disagree if the peer's machine has restarted.
  if (doubt_now < doubt(now) || std::chrono::abs(offset - offset_) > doubt_now + doubt(now)) {
    offset_ = offset;
    doubt_ = doubt_now;
    found_at_ = now;
  }
  co_return testimony;
}

}  // namespace millpond::rpc
