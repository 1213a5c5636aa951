// Memory for requests in flight. An Allowance belongs to its server's thread.
#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "host/nbd/limits.h"
#include "runtime/io/task.h"

namespace millpond::nbd {

// Charged to every request for its frames and its reply, which also bounds how many are in flight.
inline constexpr uint64_t kRequestOverheadBytes = 4 * kKiB;
// A request of up to this much is always served whole. A longer one may be served in such pieces.
inline constexpr uint32_t kPieceBytes = 256 * kKiB;

// What all the connections of a process hold, in one direction.
struct SharedMemory {
  std::atomic<uint64_t> own = 0;
  std::atomic<uint64_t> borrowed = 0;
  std::atomic<size_t> connections = 0;
};

struct RequestMemory {
  SharedMemory for_reads;
  SharedMemory for_writes;
};

// What the connections of one process to one export hold as their own, in one direction.
struct ClientMemory {
  uint64_t own = 0;
  Condition returned;
};

// What one connection may hold, in one direction.
//
// A client never waits for another, so stalled and throttled ones cannot hold it up. A connection
// has bytes of its own, which always suffice for one piece. Beyond them it borrows what happens to
// be free: to go deeper, only from the first half of the shared memory; and from all of it for a
// request too large for its own bytes.
//
// Once all the memory is taken, a client's connections together have no more than one may have.
class Allowance {
 public:
  // Gives its bytes back when destroyed. The Allowance must outlive it.
  class Charge {
   public:
    Charge(Charge&& other) noexcept
        : from_(std::exchange(other.from_, nullptr)),
          bytes_(other.bytes_),
          borrowed_(other.borrowed_) {}
    ~Charge();

    bool borrowed() const { return borrowed_; }

   private:
    friend class Allowance;
    Charge(Allowance& from, uint64_t bytes, bool borrowed);

    Allowance* from_;
    uint64_t bytes_;
    bool borrowed_;
  };

  Allowance(Scheduler& scheduler, const Limits& limits, SharedMemory& shared)
      : scheduler_(scheduler), limits_(limits), shared_(shared) {
    ++shared_.connections;
  }
  Allowance(const Allowance&) = delete;
  ~Allowance() { --shared_.connections; }

  // Before it takes any.
  void set_client(std::shared_ptr<ClientMemory> client) { client_ = std::move(client); }

  // How much of its replies a client may leave untaken, and still be read from.
  uint64_t backlog_limit() const;

  std::optional<Charge> try_take(uint64_t bytes);
  // Waits only for what its client holds. Gives nothing if `bytes` is more than a piece needs,
  // and others hold what is lacking. One caller at a time.
  Task<std::optional<Charge>> take(uint64_t bytes);

 private:
  uint64_t own_limit() const;
  bool is_client_full() const;
  std::optional<Charge> charge_for(uint64_t bytes);
  bool may_borrow(uint64_t bytes) const;

  Scheduler& scheduler_;
  const Limits& limits_;
  SharedMemory& shared_;
  std::shared_ptr<ClientMemory> client_;
  uint64_t own_ = 0;
  uint64_t borrowed_ = 0;
  Condition returned_;
};

}  // namespace millpond::nbd
