#include "os/heap.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

namespace millpond::os {
namespace {

constexpr int kStepBytes = 4 * kMiB;
// Each call holds up the loop's own changes to the address space.
constexpr ptrdiff_t kTouchedAtOnce = 128 * kKiB;

uint8_t* program_break() { return static_cast<uint8_t*>(sbrk(0)); }

// Only a hint, and harmless if the heap has shrunk meanwhile.
void touch(uint8_t* from, const uint8_t* to) {
  from -= reinterpret_cast<uintptr_t>(from) % getpagesize();
  for (; from < to; from += kTouchedAtOnce) {
    madvise(from, std::min(kTouchedAtOnce, to - from), MADV_POPULATE_WRITE);
  }
}

}  // namespace

Heap::Heap(Scheduler& scheduler, Workers& workers)
    : workers_(workers), end_(program_break()), tasks_(scheduler) {
  mallopt(M_TOP_PAD, kStepBytes);
  // Left to itself, glibc gives the buffers of large transfers back to the kernel after each burst,
  // and the next burst faults every page in again.
  mallopt(M_MMAP_THRESHOLD, 32 * kMiB);
  mallopt(M_TRIM_THRESHOLD, 32 * kMiB);
}

void Heap::watch() {
  uint8_t* const from = std::exchange(end_, program_break());
  if (end_ > from) tasks_.spawn(workers_.run([from, to = end_] { touch(from, to); }));
}

}  // namespace millpond::os
