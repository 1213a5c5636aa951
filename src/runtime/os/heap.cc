#include "runtime/os/heap.h"

#include <malloc.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace millpond::os {
namespace {

constexpr ptrdiff_t kStepBytes = 4 * kMiB;
constexpr uintptr_t kHugePageBytes = 2 * kMiB;
constexpr int kLargestKept = 32 * kMiB;
// Each call holds up the loop's own changes to the address space, and whoever wakes on its core.
constexpr ptrdiff_t kTouchedAtOnce = 64 * kKiB;

std::atomic<bool> huge_pages = false;

uint8_t* program_break() { return static_cast<uint8_t*>(sbrk(0)); }

uint8_t* page_of(uint8_t* at) { return at - reinterpret_cast<uintptr_t>(at) % getpagesize(); }

// Only a hint, and harmless if the heap has shrunk meanwhile.
void touch(uint8_t* from, const uint8_t* to, const std::atomic<bool>& stopping) {
  for (from = page_of(from); from < to && !stopping; from += kTouchedAtOnce) {
    madvise(from, std::min(kTouchedAtOnce, to - from), MADV_POPULATE_WRITE);
    sched_yield();
  }
}

// A host that wakes for one request finds none of its pages in the TLB, so huge ones spare it
// about a twentieth of its CPU time. They are only asked for here, just before they are touched:
// see prefer_huge_pages, and journal/lone-requests.md.
void commit_step(uint8_t* start) {
  constexpr int kCollapse = 25;  // MADV_COLLAPSE, for what has small pages already
  const auto huge_page_of = [](uint8_t* at) {
    return at - reinterpret_cast<uintptr_t>(at) % kHugePageBytes;
  };
  uint8_t* const from = huge_page_of(start);
  const size_t size = huge_page_of(start + kStepBytes) - from;
  madvise(from, size, MADV_HUGEPAGE);
  touch(from, from + size, false);
  madvise(from, size, kCollapse);
}

}  // namespace

Heap::Heap(Scheduler& scheduler)
    : small_until_(program_break() + 2 * kStepBytes),
      touched_until_(small_until_),
      tasks_(scheduler) {
  mallopt(M_TOP_PAD, kStepBytes);
  // Left to itself, glibc gives the buffers of large transfers back to the kernel after each burst,
  // and the next burst faults every page in again.
  mallopt(M_MMAP_THRESHOLD, kLargestKept);
  mallopt(M_TRIM_THRESHOLD, kLargestKept);
}

void Heap::watch() {
  uint8_t* const end = program_break();
  touched_until_ = std::min(touched_until_, std::max(end, small_until_));
  if (end <= touched_until_) return;
  if (huge_pages) {
    // The end of each step is used in small pages.
    mallopt(M_TOP_PAD, kLargestKept / 2);
    uint8_t* const from = page_of(std::exchange(touched_until_, end));
    madvise(from, end - from, MADV_HUGEPAGE);
  } else if (tasks_.empty()) {
    tasks_.spawn(touch_top());
  }
}

Task<> Heap::touch_top() {
  uint8_t* const to = program_break();
  uint8_t* const from = std::max(std::exchange(touched_until_, to), to - kStepBytes);
  co_await workers_.run([this, from, to] { touch(from, to, stopping_); });
}

void prefer_huge_pages() { huge_pages = true; }

void share_one_heap() { mallopt(M_ARENA_MAX, 1); }

Task<> commit_heap(Env& env, uint64_t bytes) {
  bytes = std::min(bytes, kGiB);  // the allocator's settings are ints
  mallopt(M_TRIM_THRESHOLD, static_cast<int>(bytes + kLargestKept));
  std::vector<Bytes> steps(bytes / kStepBytes);
  std::vector<uint8_t*> starts;
  starts.reserve(steps.size());
  for (Bytes& step : steps) starts.push_back((step = Bytes::allocate(kStepBytes)).mutable_data());
  steps.clear();
  for (uint8_t* const from : starts) co_await env.offload([from] { commit_step(from); });
}

uint64_t resident_bytes_of(pid_t pid) {
  uint64_t mapped = 0;
  uint64_t resident = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> mapped >> resident;
  return resident * sysconf(_SC_PAGESIZE);
}

}  // namespace millpond::os
