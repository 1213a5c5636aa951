// The node role: a log and a pool, each on a thread of its own.
#pragma once

#include <string>
#include <vector>

#include "runtime/base/units.h"
#include "runtime/rpc/network.h"

namespace millpond::node {

struct Options {
  std::string name;
  std::vector<std::string> managers;
  std::string domain;
  std::string log_address;
  std::string pool_address;
  std::string log_path;  // a file or a block device
  std::string pool_path;
  uint64_t log_bytes = kGiB;  // the size of a file that does not exist yet
  uint64_t pool_bytes = 16 * kGiB;
  uint64_t cache_bytes = kGiB;
  uint64_t destage_limit = 0;  // bytes a second written to the pool; zero for no limit
};

// Runs until cancelled.
Task<> serve(rpc::Network& network, Options options);

}  // namespace millpond::node
