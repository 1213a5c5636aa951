// How much of the machine this process may use.
#pragma once

#include <sched.h>

#include <cstdint>

namespace millpond::os {

inline uint32_t usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

}  // namespace millpond::os
