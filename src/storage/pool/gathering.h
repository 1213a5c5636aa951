// The blocks of one guest's read, as a Client finds them in its cache or fetches them, with no task
// that waits. For the Client's thread. Destroying it withdraws what it still awaits.
#pragma once

#include <absl/container/fixed_array.h>

#include <optional>

#include "protocol/pool/protocol.h"
#include "runtime/io/scheduler.h"

namespace millpond::pool {

class Gathering {
 public:
  // Blocks that no guest has asked for yet are counted apart, and share no request with theirs.
  enum class Need : bool { kNow, kSoon };

  Gathering() = default;
  explicit Gathering(Need need) : need_(need) {}
  Gathering(const Gathering&) = delete;

  // In the order in which they were added. One of no blocks stands for some that have not come.
  SealedRuns& runs() { return runs_; }
  // Whether the cache lacked any.
  bool has_gaps() const { return !gaps_.empty(); }
  // Whether it has every block by now.
  bool is_whole() const { return filled_ == gaps_.size(); }

 protected:
  ~Gathering() = default;

  // Nothing more will come. It may destroy this, and must not call the Client.
  virtual void on_gathered() = 0;

 private:
  friend class CachedReader;
  friend class Client;

  struct Gap {
    Address address;
    uint32_t count = 0;
    uint32_t run = 0;  // its place among the runs
  };
  // On the list of the load that brings a gap's blocks.
  struct Claim : Link {
    Gathering* of = nullptr;
    const Gap* gap = nullptr;
  };

  void fill(const Gap& gap, SealedRun run) {
    filled_ += run.count() > 0 ? 1 : 0;
    runs_[gap.run] = std::move(run);
    if (++ended_ == gaps_.size()) on_gathered();
  }

  Need need_ = Need::kNow;
  SealedRuns runs_;
  absl::InlinedVector<Gap, 1> gaps_;
  std::optional<absl::FixedArray<Claim, 1>> claims_;
  uint32_t ended_ = 0;
  uint32_t filled_ = 0;
};

}  // namespace millpond::pool
