// A small simulated cluster, for the tests of keys.
#pragma once

#include "sim/cluster/plan.h"

namespace millpond::keys {

inline sim::Plan make_plan(int nodes, int managers) {
  sim::Plan plan{};
  plan.copies = 2;
  plan.nodes = nodes;
  plan.hosts = 1;
  plan.managers = managers;
  plan.log_bytes = 4 * kMiB;
  plan.pool_bytes = 64 * kMiB;
  plan.cache_bytes = kMiB;
  plan.host_bytes = 64 * kMiB;
  plan.repair_delay = 1min;
  return plan;
}

}  // namespace millpond::keys
