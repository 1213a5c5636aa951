// Who is at the other end of a connection, and what a host has been granted. docs/security.md says
// what for.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "runtime/base/error.h"

namespace millpond::rpc {

// A *member* has the cluster's key, and may do anything. A host has only a credential of its own.
struct Identity {
  std::string host;     // empty for a member
  uint64_t serial = 0;  // of its credential: when that was issued, in Unix microseconds
  size_t key = 0;       // a host's: which of this member's cluster keys its proof came of

  bool is_host() const { return !host.empty(); }
};

// The error for a request that no sound host makes. `what` follows "may not".
Error forbid(const Identity& host, std::string_view what);

struct Right {
  // The numbers cross the wire: never change one.
  enum class Kind : uint32_t {
    // Nodes ask for these.
    kLog = 1,    // to use the log of the disk `subject`, in terms up to `term`
    kLayer = 2,  // to write segments of the layer `subject`, likewise
    // The rest are *permits*, which managers ask for.
    kTake = 16,      // to take the disk `subject`, whose term is `term`
    kNewLayer = 17,  // to begin the layer `subject`; `term` is the low half of its disk's id
    kAbsorb = 18,    // to merge the layer `subject` into its child
    kChain = 19,     // to have the keys of the layer `subject`, and of its ancestors
    kFlatten = 20,   // to make the layer `subject` a parent
    kAnyDisk = 21,   // to take any disk, since its machine has the cluster's key anyway
  };
  using Name = std::pair<Kind, uint64_t>;

  Kind kind{};
  uint32_t term = 0;
  uint64_t subject = 0;

  Name name() const { return {kind, subject}; }
  bool is_permit() const { return kind >= Kind::kTake; }
};

using Signature = std::array<uint8_t, 16>;

// A right that a member has signed for one host.
struct Grant {
  Right right;
  Signature signature{};
};
static_assert(sizeof(Grant) == 32);

// What a signature covers.
std::string signed_text(const Right& right, const std::string& host);

// What one process has been told by members. Shared by all its threads.
class Trust {
 public:
  // Ends the credentials of `host` up to that serial, for good.
  void revoke(const std::string& host, uint64_t through);
  bool is_revoked(const Identity& identity) const;
  // Rises with each revocation.
  uint64_t revocations() const { return revocations_.load(std::memory_order_relaxed); }

  void keep(const Grant& grant);
  // The one of the highest term. Not for permits.
  std::optional<Grant> find(Right::Name name) const;
  // The permits after the first `known`, which it brings up to date. Only the latest are kept.
  std::vector<Grant> permits_after(uint64_t& known) const;

 private:
  mutable std::mutex mutex_;
  absl::flat_hash_map<std::string, uint64_t> revoked_;
  std::atomic<uint64_t> revocations_ = 0;
  absl::flat_hash_map<Right::Name, Grant> grants_;
  std::deque<Grant> permits_;
  uint64_t permits_dropped_ = 0;
};

}  // namespace millpond::rpc
