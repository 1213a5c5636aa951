// The heap of a process whose caches fill while guests wait.
#pragma once

#include <cstdint>

#include "io/task_group.h"
#include "os/workers.h"

namespace millpond::os {

// The first touch of a page costs microseconds and, under a hypervisor, now and then milliseconds.
// So the main thread's heap grows in large steps, and a worker touches each step before the loop
// needs it. Belongs to the main thread, since only its allocations move the program break.
class Heap {
 public:
  Heap(Scheduler& scheduler, Workers& workers);

  // Called once for each turn of the loop.
  void watch();

 private:
  Workers& workers_;
  uint8_t* end_;
  TaskGroup tasks_;
};

}  // namespace millpond::os
