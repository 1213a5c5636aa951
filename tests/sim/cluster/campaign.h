// Runs a range of seeds in worker processes, so that a crash or a hang costs only its own seed.
#pragma once

#include <cstdint>

namespace millpond::sim {

struct Campaign {
  uint64_t first = 1;
  uint64_t count = 1;
  unsigned jobs = 1;
  uint64_t max_failures = 20;
  uint64_t repeat_every = 16;  // such a seed is run twice, and must give the same trace
  unsigned seconds_per_seed = 300;
  bool show_probes = false;

  // Prints each failure, then a summary. Returns whether all seeds passed.
  bool run() const;
};

}  // namespace millpond::sim
