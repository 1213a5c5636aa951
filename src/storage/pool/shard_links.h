// One thread's connections to nodes' shards.
//
// A connection is made when a read first wants it, and no read waits for that. Until it is there,
// or if a firewall stands in its way, reads go to the pool's own port.
#pragma once

#include <array>
#include <map>

#include "runtime/io/backoff.h"
#include "runtime/io/task_group.h"
#include "runtime/rpc/network.h"

namespace millpond::pool {

class ShardLinks {
 public:
  explicit ShardLinks(rpc::Network& network) : network_(network), dials_(network.env()) {}

  // Null while there is no connection. Each of three lanes has its own. Call it at once.
  // A node that is down is not dialled.
  rpc::Caller* find(const std::string& address, size_t lane, bool node_is_up);

 private:
  struct Link {
    std::shared_ptr<rpc::Connection> connection;
    Time next_dial = Time::min();  // kNever during one
    Backoff backoff{10ms, 2s};
    uint32_t failures = 0;  // in a row
  };

  Task<> dial(std::string address, Link& link);
  void forget_unused();

  rpc::Network& network_;
  std::map<std::string, std::array<Link, 3>> links_;
  TaskGroup dials_;
};

}  // namespace millpond::pool
