// Asks the thread at the other end of a connection what it was waiting for, a moment ago. Every
// connection answers this, whatever else it serves.
#pragma once

#include <array>

#include "runtime/io/wait_log.h"
#include "runtime/rpc/connection.h"

namespace millpond::rpc {

// Two readings of the answerer's clock, and the method that was waited for. The answer is a
// Testimony.
inline constexpr Method<Raw, Raw> kInquire{0x00ff, kFromAnyHost | kToHosts};

struct Testimony {
  static constexpr size_t kQueues = static_cast<size_t>(Queue::kHandler) + 1;

  Duration in(Queue queue) const { return Duration(times_ns[static_cast<size_t>(queue)]); }

  int64_t clock_ns = 0;
  std::array<int64_t, kQueues> times_ns{};
};

Rope testify(Env& env, const Bytes& request);

// The asking end, for one peer. It learns how the two clocks differ from its quickest answers.
class Inquiry {
 public:
  // About the time of one of this thread's waits.
  Task<Testimony> ask(Env& env, Caller& peer, Wait wait);

 private:
  Duration doubt(Time now) const;
  Task<Testimony> exchange(Env& env, Caller& peer, Wait wait);

  Duration offset_{};
  Duration doubt_ = 1h;  // about the offset, when it was found
  Time found_at_;
};

}  // namespace millpond::rpc
