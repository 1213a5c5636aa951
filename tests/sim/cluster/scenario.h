// One run of a whole cluster, from a seed: start it, work it under faults, let it recover, and
// check the history.
#pragma once

#include <cstdint>
#include <string>

#include "runtime/base/units.h"

namespace millpond::sim {

struct Verdict {
  std::string failure;  // empty if the seed passed
  uint64_t trace = 0;
  uint64_t steps = 0;
  uint64_t requests = 0;  // that guests had answers to
  Duration virtual_time{};
};

Verdict run_scenario(uint64_t seed);

}  // namespace millpond::sim
