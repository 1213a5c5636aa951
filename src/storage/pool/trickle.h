// Lets one disk's transfers to and from nodes take only the room that guests leave on the links. It
// belongs to one thread.
//
// They go a slice at a time, with a ping of the node before each. A prompt answer lengthens the
// slice, so a link with room is soon used in full. A late one halves it, and is followed by a pause
// that grows faster than the lateness, so that many trickles together make little more of a queue
// than one.
#pragma once

#include <functional>
#include <map>

#include "runtime/io/sync.h"
#include "storage/pool/delays.h"

namespace millpond::pool {

class Trickle {
 public:
  Trickle(Env& env, Delays& delays) : env_(env), delays_(delays) {}

  // It is on until `may_yield` is false, or stop() is called.
  void start(std::function<bool()> may_yield);
  void stop();
  bool is_on() const { return may_yield_ && may_yield_(); }

  // One segment goes to a node at a time. Several would each take a share of its link, and their
  // pings would all be prompt before any had sent a byte.
  Task<Semaphore::Permit> take_turn(NodeId node) { return ways_[node].turn.acquire(); }
  // Waits, and gives the most bytes to move next. While it is off there is no limit.
  Task<uint64_t> next_slice(NodeId node);
  // When it last gave one while it was on.
  Time moved_at() const { return moved_at_; }

 private:
  struct Way {
    Semaphore turn;
    uint64_t slice = 0;
    Time given_at = kNever;
    Duration late{};  // an average
  };

  Env& env_;
  Delays& delays_;
  std::function<bool()> may_yield_;
  std::map<NodeId, Way> ways_;
  Time moved_at_ = Time::min();
  Condition stopped_;
};

}  // namespace millpond::pool
