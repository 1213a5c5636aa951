// Memory for requests in flight. Everything here belongs to the server's thread.
#pragma once

#include "host/nbd/limits.h"
#include "runtime/io/sync.h"

namespace millpond::nbd {

// What all the connections of a server may borrow, in one direction.
struct SharedMemory {
  explicit SharedMemory(const Limits& limits) : bytes(limits.shared_bytes) {}

  Semaphore bytes;
  uint64_t own = 0;  // what they hold without borrowing
  size_t connections = 0;
  size_t waiting = 0;
};

// What one connection may hold, in one direction.
//
// A request that fits in the connection's own bytes never waits for another connection, so stalled
// and throttled clients cannot hold it up. Beyond them a connection borrows: to go deeper, only
// while half of the shared memory is free; and for a request too large for its own bytes, in turn
// with the other connections.
class Allowance {
 public:
  // Gives its bytes back when destroyed. The Allowance must outlive it.
  class Charge {
   public:
    Charge(Charge&& other) noexcept
        : from_(std::exchange(other.from_, nullptr)),
          bytes_(other.bytes_),
          loan_(std::move(other.loan_)) {}
    ~Charge();

    bool borrowed() const { return loan_.has_value(); }

   private:
    friend class Allowance;
    Charge(Allowance& from, uint64_t bytes, std::optional<Semaphore::Permit> loan);
    uint64_t& account() const { return borrowed() ? from_->borrowed_ : from_->own_; }

    Allowance* from_;
    uint64_t bytes_;
    std::optional<Semaphore::Permit> loan_;
  };

  Allowance(const Limits& limits, SharedMemory& shared) : limits_(limits), shared_(shared) {
    ++shared_.connections;
  }
  Allowance(const Allowance&) = delete;
  ~Allowance() { --shared_.connections; }

  // How much of its replies a client may leave untaken, and still be read from.
  uint64_t backlog_limit() const;

  // From the connection's own bytes, if they suffice now.
  std::optional<Charge> try_take(uint64_t bytes);
  // One caller at a time.
  Task<Charge> take(uint64_t bytes);

  bool others_wait() const { return shared_.waiting > (queued_ ? 1 : 0); }

 private:
  uint64_t own_limit() const;
  bool may_borrow(uint64_t bytes) const;

  const Limits& limits_;
  SharedMemory& shared_;
  uint64_t own_ = 0;
  uint64_t borrowed_ = 0;
  bool queued_ = false;  // among those that `shared_` counts as waiting
  Condition returned_;
};

}  // namespace millpond::nbd
