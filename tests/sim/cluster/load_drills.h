// Faults and overloads in a busy cluster, held against the targets of docs/dev/drills.md. Virtual
// time is exact, so a drill gives the same figures on any machine. It has no cost of CPU in it.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace millpond::sim {

std::vector<std::string> load_drill_names();

// A target is named by its first words.
struct DrillOptions {
  uint64_t seed = 1;
  bool by_second = false;  // adds a line for each second
  std::string misses;      // a target that is known to be missed, and must be
};

// Prints each figure beside its target, and returns whether all are as expected.
bool run_load_drill(const std::string& name, const DrillOptions& options);

}  // namespace millpond::sim
