// Whether guests' requests to some nodes are queueing, for work that must yield to them. It belongs
// to one thread.
//
// A small request shares a node's links and its drive with guests' own, so it waits when they do.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "runtime/base/ids.h"
#include "runtime/io/env.h"

namespace millpond::pool {

class Peers;

// Has the node read one block of its pool's drive.
Task<> ping_drive(Peers& peers, NodeId node);

// Whether some node is keeping this thread's reads waiting, and not just one of them.
bool are_reads_queueing(Peers& peers);

// What guests' short reads take, on average over the nodes that they have asked. Zero if none.
Duration usual_read_time(Peers& peers, NodeId apart_from = 0);
// Whether that node has just kept one of them waiting, and takes far longer than the others.
bool stands_out_as_slow(Peers& peers, NodeId node);

class Delays {
 public:
  // Makes one small request of that node's drive.
  using Ping = std::function<Task<>(NodeId)>;

  // A ping is late if it takes `margin` over twice what it does at best.
  Delays(Env& env, Ping ping, Duration margin)
      : env_(env), ping_(std::move(ping)), margin_(margin) {}

  // Pings them all at once. `best` is what one is known to take with no queue: the first that is
  // timed may have met one already.
  Task<bool> is_any_late(std::vector<NodeId> nodes, Duration best = 1h);
  // What one ping takes over twice its best. One that fails is an hour late.
  Task<Duration> lateness(NodeId node, Duration known_best = 1h);

 private:
  // The shortest of a node's recent pings.
  struct Best {
    Duration in_period = Duration::max();
    Duration before = Duration::max();
    Time period_ends = Time::min();
  };

  Task<> time_ping(NodeId node, Duration known_best, bool& is_late);

  Env& env_;
  const Ping ping_;
  const Duration margin_;
  std::map<NodeId, Best> best_;
};

}  // namespace millpond::pool
