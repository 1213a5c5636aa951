#include "runtime/os/heap.h"

#include <gperftools/malloc_extension.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

namespace millpond::os {
namespace {

constexpr ptrdiff_t kStepBytes = 4 * kMiB;
constexpr uintptr_t kHugePageBytes = 2 * kMiB;
constexpr ptrdiff_t kHugeStepBytes = 16 * kMiB;
constexpr Duration kExcessKeptFor = 2s;
constexpr Duration kGivenBackEvery = 100ms;
// Each call holds up the loop's own changes to the address space, and whoever wakes on its core.
constexpr ptrdiff_t kTouchedAtOnce = 64 * kKiB;

std::atomic<bool> huge_pages = false;
std::atomic<size_t> step_bytes = kStepBytes;
std::atomic<size_t> committed_bytes = 0;

#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
// They have allocators of their own.
void tune_allocator() {}
bool has_excess() { return false; }
void give_back() {}
#else
// The buffers of one burst of large transfers, which the next would otherwise fault in again.
constexpr size_t kKeptBytes = 32 * kMiB;
// On average, since the allocator gives back whole runs of pages.
constexpr size_t kGivenBackAtOnce = 4 * kMiB;
// Of all threads together.
constexpr size_t kThreadCacheBytes = 16 * kMiB;

class Steps final : public SysAllocator {
 public:
  void* Alloc(size_t size, size_t* given, size_t alignment) override {
    // It is the allocator's own books that cannot use more than they ask for.
    return system_->Alloc(given == nullptr ? size : std::max(size, step_bytes.load()), given,
                          alignment);
  }

 private:
  SysAllocator* const system_ = MallocExtension::instance()->GetSystemAllocator();
};

void tune_allocator() {
  static auto* const steps = new Steps;  // for good, since threads allocate while a process ends
  MallocExtension& allocator = *MallocExtension::instance();
  allocator.SetSystemAllocator(steps);
  // By itself it gives back a share of all that is freed, however soon that is wanted again.
  allocator.SetMemoryReleaseRate(0);
  allocator.SetNumericProperty("tcmalloc.max_total_thread_cache_bytes", kThreadCacheBytes);
}

// What is given back may be of the committed part, so there must be plenty beside that.
bool has_excess() {
  size_t unused = 0;
  MallocExtension::instance()->GetNumericProperty("tcmalloc.pageheap_free_bytes", &unused);
  return unused > kKeptBytes + 2 * committed_bytes;
}

void give_back() { MallocExtension::instance()->ReleaseToSystem(kGivenBackAtOnce); }
#endif

uint8_t* program_break() { return static_cast<uint8_t*>(sbrk(0)); }

uint8_t* page_of(uint8_t* at) { return at - reinterpret_cast<uintptr_t>(at) % getpagesize(); }

// Only a hint.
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
    : touched_until_(program_break() + 2 * kStepBytes), tasks_(scheduler) {
  tune_allocator();
}

void Heap::watch(Time now) {
  if (now >= next_giving_back_) {
    next_giving_back_ = now + kGivenBackEvery;
    excess_since_ = has_excess() ? std::min(excess_since_, now) : kNever;
    if (excess_since_ <= now - kExcessKeptFor) give_back();
  }
  uint8_t* const end = program_break();
  if (end <= touched_until_) return;
  if (huge_pages) {
    // The end of each step is used in small pages.
    step_bytes = kHugeStepBytes;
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

Task<> commit_heap(Env& env, uint64_t bytes) {
  committed_bytes = bytes = std::min(bytes, kGiB);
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
