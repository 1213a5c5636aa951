#include "runtime/os/heap.h"

#include <malloc.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

namespace millpond::os {
namespace {

constexpr ptrdiff_t kStepBytes = 4 * kMiB;
// Each call holds up the loop's own changes to the address space, and whoever wakes on its core.
constexpr ptrdiff_t kTouchedAtOnce = 64 * kKiB;

uint8_t* program_break() { return static_cast<uint8_t*>(sbrk(0)); }

}  // namespace

Heap::Heap(Scheduler& scheduler)
    : small_until_(program_break() + 2 * kStepBytes),
      touched_until_(small_until_),
      tasks_(scheduler) {
  mallopt(M_TOP_PAD, kStepBytes);
  // Left to itself, glibc gives the buffers of large transfers back to the kernel after each burst,
  // and the next burst faults every page in again.
  mallopt(M_MMAP_THRESHOLD, 32 * kMiB);
  mallopt(M_TRIM_THRESHOLD, 32 * kMiB);
}

void Heap::watch() {
  uint8_t* const end = program_break();
  touched_until_ = std::min(touched_until_, std::max(end, small_until_));
  if (end > touched_until_ && tasks_.empty()) tasks_.spawn(touch_top());
}

Task<> Heap::touch_top() {
  uint8_t* const to = program_break();
  uint8_t* const from = std::max(std::exchange(touched_until_, to), to - kStepBytes);
  co_await workers_.run([this, from, to] { touch(from, to); });
}

// Only a hint, and harmless if the heap has shrunk meanwhile.
void Heap::touch(uint8_t* from, const uint8_t* to) const {
  from -= reinterpret_cast<uintptr_t>(from) % getpagesize();
  for (; from < to && !stopping_; from += kTouchedAtOnce) {
    madvise(from, std::min(kTouchedAtOnce, to - from), MADV_POPULATE_WRITE);
    sched_yield();
  }
}

}  // namespace millpond::os
