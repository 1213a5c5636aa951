// A connection that carries nothing, and is there only to be acknowledged. An acknowledgement shows
// that the far end, its *anchor*, had not been cut when the bytes came. The far kernel gives it, so
// no thread there wakes. All of these belong to the thread of the Env that made them.
//
// Both kernels sign each segment with a key of this connection's own, and drop what is not signed.
// So nothing between them can acknowledge in the anchor's place.
#pragma once

#include <memory>
#include <string>

#include "runtime/io/env.h"

namespace millpond {

inline constexpr size_t kTripwireKeyBytes = 32;

// The end that asks. Places on it are counts of bytes.
class Tripwire {
 public:
  virtual ~Tripwire() = default;

  // This end's address, by which the other finds it.
  virtual std::string name() const = 0;
  // Before the first pull(), and once the anchor has the key. Throws kUnavailable if it cannot.
  virtual void sign(const std::string& key) = 0;
  // Sends now, and gives the place that acknowledged() reaches if the anchor holds.
  virtual uint64_t pull() = 0;
  // As of the last pull() or wait().
  virtual uint64_t acknowledged() const = 0;
  // Returns when more may have been acknowledged. Throws kUnavailable once it is known to be cut.
  virtual Task<> wait() = 0;
};

// Destroying it cuts it. So does its kernel, within seconds, if the other machine falls silent.
class Anchor {
 public:
  virtual ~Anchor() = default;

  // Bytes that have arrived, all of them signed.
  virtual uint64_t received() const = 0;
  // Discards what arrives, until either end has cut it.
  virtual Task<> hold() = 0;
  // Nothing is acknowledged once this returns, whoever else has the socket open.
  virtual void cut() = 0;
};

// Takes the tripwires among a listener's connections, which its accept() then does not give.
class Anchorage {
 public:
  virtual ~Anchorage() = default;

  // The tripwire of that name. Throws kUnavailable if none comes soon, as when its address was
  // translated, or if this kernel cannot do all that is promised here.
  virtual Task<std::unique_ptr<Anchor>> anchor(std::string name, std::string key) = 0;
};

// A part of every Env.
class TripwireEnv {
 public:
  static TripwireEnv& of(Env& env) { return dynamic_cast<TripwireEnv&>(env); }

  virtual Task<std::unique_ptr<Tripwire>> lay_tripwire(std::string address) = 0;
  // `listener` is this Env's. The anchors bear `owner`.
  virtual std::unique_ptr<Anchorage> anchorage(Listener& listener, uint64_t owner) = 0;
  // Whether an anchor of `owner` still holds on this machine. One can outlive its process: in a
  // child, or while the kernel is stuck in closing that process's other files.
  virtual Task<bool> has_anchors(uint64_t owner) = 0;

 protected:
  ~TripwireEnv() = default;
};

}  // namespace millpond
