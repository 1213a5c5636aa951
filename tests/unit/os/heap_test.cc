// The pages of the heap.
#include "runtime/os/heap.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "runtime/os/os.h"

namespace millpond::os {
namespace {

#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)
// Whether it gets them is the kernel's choice.
bool asks_for_huge_pages(const void* data) {
  const auto address = reinterpret_cast<uintptr_t>(data);
  std::ifstream maps("/proc/self/smaps");
  bool holds_it = false;
  for (std::string line; std::getline(maps, line);) {
    char* rest = nullptr;
    const uintptr_t from = std::strtoull(line.c_str(), &rest, 16);
    if (*rest == '-') holds_it = from <= address && address < std::strtoull(rest + 1, nullptr, 16);
    if (holds_it && line.starts_with("VmFlags:")) return line.contains(" hg");
  }
  return false;
}

[[noreturn]] void commit_and_allocate() {
  run([](Env& env) { return commit_heap(env, 32 * kMiB); });
  const Bytes bytes = Bytes::allocate(16 * kMiB);
  _exit(asks_for_huge_pages(bytes.data() + bytes.size() / 2) ? 0 : 1);
}

// A host commits its heap as it starts. Holes that other tests have left would be used instead.
TEST(HeapDeathTest, OnceCommittedAsksForHugePages) {
  if (!std::ifstream("/sys/kernel/mm/transparent_hugepage/enabled")) GTEST_SKIP();
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // which starts the program anew
  EXPECT_EXIT(commit_and_allocate(), testing::ExitedWithCode(0), "");
}

// Small objects, of which one near the top of the heap stays.
Task<> rise_and_fall(Env& env) {
  const uint64_t before = resident_bytes_of(getpid());
  std::vector<std::string> peak(96 * kKiB, std::string(kKiB, 'x'));
  std::swap(peak.front(), peak.back());
  const uint64_t most = resident_bytes_of(getpid());
  if (most < before + 64 * kMiB) _exit(2);
  peak.resize(1);
  for (const Time deadline = env.now() + 60s; env.now() < deadline; co_await env.sleep(10ms)) {
    if (resident_bytes_of(getpid()) < most - 16 * kMiB) _exit(0);
  }
}

TEST(HeapDeathTest, GivesBackWhatAPeakHasLeft) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(run(rise_and_fall), testing::ExitedWithCode(0), "");
}
#endif

}  // namespace
}  // namespace millpond::os
