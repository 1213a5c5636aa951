// Holds one disk to the operator's limits on operations and bytes a second. Owned by the host's
// thread.
//
// Reads and writes count against the same limits, but queue apart and take turns, so a read waits
// for one write at most, however many are held back.
#pragma once

#include <array>

#include "runtime/io/env.h"
#include "runtime/io/sync.h"

namespace millpond::admission {

class Limiter {
 public:
  enum Direction : uint8_t { kRead, kWrite };

  explicit Limiter(Env& env) : env_(env) {}

  // Zero means no limit. It applies at once, also to requests that are waiting.
  void set_limits(uint64_t operations_per_second, uint64_t bytes_per_second);

  // Whether pass() would neither wait nor count anything.
  bool is_free() const { return operations_.speed == 0 && bytes_.speed == 0; }
  // Whether requests that have passed are still to be paid for.
  bool owes();
  Task<> pass(Direction direction, uint64_t operations, uint64_t bytes);

 private:
  // A request of any size passes while nothing is owed, and the next waits until it is paid for.
  struct Bucket {
    double speed = 0;
    double balance = 0;

    void refill(double seconds);
    double seconds_owed() const { return balance < 0 ? -balance / speed : 0; }
  };

  void refill();

  Env& env_;
  Bucket operations_;
  Bucket bytes_;
  Time refilled_;
  std::array<Semaphore, 2> queues_{Semaphore(), Semaphore()};
  Semaphore turn_;
  Condition changed_;
};

}  // namespace millpond::admission
