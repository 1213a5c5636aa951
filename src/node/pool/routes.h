// The order in which disks first read from each layer, as advice to those that come after. For one
// thread. It is kept only in memory, and is bounded: the route that has gone unused longest leaves.
//
// Only a disk that has reached the end of a route extends it. Otherwise the stray reads of all who
// follow would outnumber the steps of the boot.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>
#include <span>

#include "protocol/pool/protocol.h"

namespace millpond::poolstore {

class Routes {
 public:
  // A step takes about 80 bytes.
  explicit Routes(size_t most_steps) : most_steps_(most_steps) {}

  // Learns from one disk's latest steps, which are all in one layer. Gives those that it is likely
  // to take next, or none if it is not on the route.
  std::vector<pool::Step> follow(std::span<const pool::Step> taken);

 private:
  struct Route {
    std::deque<pool::Step> steps;
    absl::btree_map<pool::Address, uint32_t> positions;
    uint64_t last_use = 0;
  };

  void extend(Route& route, std::span<const pool::Step> taken);
  void forget_oldest();

  size_t most_steps_;
  std::map<LayerId, Route> routes_;
  size_t steps_ = 0;
  uint64_t uses_ = 0;
};

}  // namespace millpond::poolstore
