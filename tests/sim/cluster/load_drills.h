// Faults and overloads in a busy cluster, held against the targets of docs/overload.md. Virtual
// time is exact, so a drill gives the same figures on any machine. It has no cost of CPU in it.
#pragma once

#include <string>
#include <vector>

namespace millpond::sim {

std::vector<std::string> load_drill_names();

// Prints each figure beside its target, and returns whether all are met. `by_second` adds a line
// for each second.
bool run_load_drill(const std::string& name, uint64_t seed, bool by_second);

}  // namespace millpond::sim
