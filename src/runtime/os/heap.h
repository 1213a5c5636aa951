// The heap of a process whose caches fill while guests wait. It is tcmalloc's, so what one thread
// has freed serves any other. See journal/allocator.md.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>

#include "runtime/io/env.h"
#include "runtime/io/task_group.h"
#include "runtime/os/workers.h"

namespace millpond::os {

// The first touch of a page costs microseconds, and many times that if a hypervisor must find
// memory for it. So the heap, which ends at the program break, grows in large steps, and a worker
// touches each ahead of the loop. What lies unused after a peak goes back to the kernel little by
// little. Belongs to the main thread.
class Heap {
 public:
  explicit Heap(Scheduler& scheduler);
  ~Heap() { stopping_ = true; }

  // Called once for each turn of the loop.
  void watch(Time now);
  // For the loop to collect from.
  Workers& workers() { return workers_; }

 private:
  Task<> touch_top();

  uint8_t* touched_until_;  // at first beyond its end, so that a small heap is left alone
  Time next_giving_back_;
  Time excess_since_ = kNever;
  std::atomic<bool> stopping_ = false;
  // Of its own, since on a busy machine a step can take long.
  Workers workers_{"heap", 1, Workers::Priority::kBackground};
  TaskGroup tasks_;
};

// From now on the heap grows by huge pages, once it is no longer small. That spares a process
// which walks through many small objects over a tenth of its CPU time. It is off by
// default, because a first touch can then take 17 ms: turn it on where no guest waits for the
// thread. See journal/control-plane.md.
void prefer_huge_pages();

// Grows the heap by `bytes` that are touched in the background and kept, for a process that has
// the memory to itself. Returns once they are touched.
Task<> commit_heap(Env& env, uint64_t bytes);

// Of any process, or zero once it has ended.
uint64_t resident_bytes_of(pid_t pid);

}  // namespace millpond::os
