#include <sys/resource.h>

#include <absl/cleanup/cleanup.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>
#include "runtime/os/heap.h"

#include <atomic>
#include <csignal>
#include <set>
#include <thread>

#include "runtime/os/descriptor.h"
#include "runtime/os/heap.h"
#include "runtime/os/strain.h"
#include "runtime/os/workers.h"
#include "unit/os/fixture.h"

namespace millpond::os {
namespace {

Task<> fail(Env& env) {
  co_await env.sleep(1ms);
  throw Error(Code::kFenced, "on purpose");
}

TEST(Loops, RethrowWhatMainThrows) {
  EXPECT_EQ(error_of_call([] { run(fail); }), Code::kFenced);
}

long sleeps_so_far() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

LOOP_TEST(Loops, SleepUntilTheDeadlineWithoutPolling) {
  const auto pair = co_await connect_pair(env);
  const long sleeps = sleeps_so_far();
  const std::clock_t cpu = std::clock();
  const Time deadline = env.now() + 300ms;
  co_await env.sleep_until(deadline);
  EXPECT_GE(env.now(), deadline);
  EXPECT_LE(sleeps_so_far() - sleeps, 5);
  EXPECT_LT(std::clock() - cpu, CLOCKS_PER_SEC / 10);
}

// It may stop polling at any time, if the machine is busy.
LOOP_TEST(Loops, ThatPollServeSocketsAndTimersAndThenSleepAgain) {
  const auto pair = co_await connect_pair(env);
  env.poll_until(env.now() + 1h);
  for (int i = 0; i < 10; ++i) {
    pair.client->write(Bytes::copy("ping"));
    EXPECT_EQ((co_await pair.server->read_some(4, 4)).text(), "ping");
    co_await env.sleep(1ms);
  }
  env.poll_until(env.now() + 20ms);
  const Duration worked = env.cpu_time();
  const Duration ran = thread_cpu_time();
  co_await env.sleep(200ms);
  EXPECT_LT(thread_cpu_time() - ran, 100ms);
  EXPECT_LT(env.cpu_time() - worked, 10ms) << "polling is no work";
}

// AddressSanitizer has an allocator of its own, which never moves the program break.
#if !__has_feature(address_sanitizer)
LOOP_TEST(Loops, TouchAGrowingHeapAheadOfItsUse) {
  const auto top = [] { return static_cast<uint8_t*>(sbrk(0)); };
  std::vector<Bytes> cache;
  for (const uint8_t* grown = top() + 16 * kMiB; top() < grown;) {
    cache.push_back(Bytes::allocate(kMiB / 2));
  }
  uint8_t* const last_page = top() - getpagesize();
  uint8_t resident = 0;
  for (const Time deadline = env.now() + 60s; resident == 0 && env.now() < deadline;) {
    co_await env.sleep(1ms);
    EXPECT_EQ(mincore(last_page, 1, &resident), 0);
  }
  EXPECT_EQ(resident, 1);
}
#endif

LOOP_TEST(Loops, NeverRepeatARandomNumber) {
  std::set<uint64_t> seen;
  for (int i = 0; i < 1000; ++i) seen.insert(env.random());
  EXPECT_EQ(seen.size(), 1000);
  co_return;
}

LOOP_TEST(Offloading, ReturnsResultsAndErrors) {
  EXPECT_NE(co_await compute(env, [] { return gettid(); }), gettid());
  EXPECT_EQ(co_await error_of(env.offload([] { throw Error(Code::kDamaged, "on purpose"); })),
            Code::kDamaged);
  std::atomic<int> sum = 0;
  std::vector<Task<>> jobs;
  for (int i = 1; i <= 1000; ++i) jobs.push_back(env.offload([&sum, i] { sum += i; }));
  co_await run_all(env, std::move(jobs));
  EXPECT_EQ(sum, 500'500);
}

LOOP_TEST(Offloading, OutlivesACancelledCaller) {
  const auto released = std::make_shared<std::atomic<bool>>(false);
  EXPECT_EQ(co_await error_of(
                with_timeout(env, 20ms, env.offload([released] { released->wait(false); }))),
            Code::kUnavailable);
  *released = true;
  released->notify_all();
}

// After its patience it would leave the job to the thread, and never free it.
LOOP_TEST(Offloading, EndsWithoutUsingUpItsPatienceIfNoJobHangs) {
  const auto has_run = std::make_shared<std::atomic<bool>>(false);
  {
    Workers workers("patient", 1, Workers::Priority::kNormal, 1min);
    TaskGroup caller(env);
    caller.spawn(workers.run([has_run] { *has_run = true; }));
    while (!*has_run) co_await env.sleep(1ms);
  }
  EXPECT_EQ(has_run.use_count(), 1);
}

Task<> sleep_for_ever(Env& env, std::atomic<bool>& started, bool& unwound) {
  const absl::Cleanup mark = [&] { unwound = true; };
  started = true;
  co_await env.sleep_until(kNever);
}

LOOP_TEST(Threads, RethrowAndAreCancelled) {
  EXPECT_EQ(co_await error_of(env.run_on_new_thread("a name too long for a thread", fail)),
            Code::kFenced);
  std::atomic<bool> started = false;
  bool unwound = false;
  TaskGroup group(env);
  group.spawn(env.run_on_new_thread("sleeper", [&](Env& other) {
    EXPECT_EQ(backend_of(other), backend_of(env));
    return sleep_for_ever(other, started, unwound);
  }));
  while (!started) co_await env.sleep(1ms);
  group.cancel();
  EXPECT_TRUE(unwound);
}

LOOP_TEST(Readiness, IsReportedAgainAfterACancelledWait) {
  const Doorbell doorbell;
  EXPECT_EQ(co_await error_of(with_timeout(env, 5ms, wait_ready(env, doorbell.fd(), POLLIN))),
            Code::kUnavailable);
  EXPECT_EQ(co_await wait_ready(env, doorbell.fd(), POLLIN | POLLOUT), POLLOUT);
  doorbell.ring();
  EXPECT_EQ(co_await wait_ready(env, doorbell.fd(), POLLIN), POLLIN);
}

Task<> ring_and_take_back(Env& env, const Doorbell& doorbell) {
  co_await env.sleep(2ms);
  doorbell.ring();
  doorbell.clear();
}

LOOP_TEST(Readiness, IsNotReportedOnceItHasPassed) {
  const Doorbell doorbell;
  TaskGroup group(env);
  group.spawn(ring_and_take_back(env, doorbell));
  EXPECT_EQ(co_await error_of(with_timeout(env, 50ms, wait_ready(env, doorbell.fd(), POLLIN))),
            Code::kUnavailable);
}

Task<> raise_signal(int number) {
  std::raise(number);
  co_return;
}

LOOP_TEST(Signals, AreCaughtWhileAwaited) {
  for (const int number : {SIGTERM, SIGINT}) {
    TaskGroup group(env);
    group.spawn(raise_signal(number));
    EXPECT_EQ(co_await stop_signal(env), number);
  }
}

#if !__has_feature(address_sanitizer)
LOOP_TEST(Heaps, OnceCommittedAreFilledWithoutPageFaults) {
  const auto faults = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_minflt;
  };
  co_await commit_heap(env, 128 * kMiB);
  const auto before = faults();
  std::vector<Bytes> blocks(96 * kMiB / kBlockBytes);
  for (Bytes& block : blocks) block = Bytes::copy(Bytes::zeros(kBlockBytes));
  EXPECT_LT(faults() - before, blocks.size() / 10);
}
#endif

// The clock is made up, so that other work on the machine does not count.
TEST(Strains, BeginWithMostOfACoreAndEndWithLittle) {
  Strain strain;
  Time now = Time() + 1h;
  const auto helped_after = [&](Duration work, Duration span) {
    const auto worked = [] {
      timespec time{};
      clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
      return time.tv_sec * 1s + time.tv_nsec * 1ns;
    };
    for (const Duration end = worked() + work; worked() < end;) continue;
    strain.watch(now += span);
    return strain.wants_help_with(kMiB);
  };
  EXPECT_FALSE(helped_after(0ms, 1h));
  EXPECT_FALSE(helped_after(60ms, 200ms));
  EXPECT_TRUE(helped_after(20ms, 20ms));
  EXPECT_FALSE(strain.wants_help_with(kBlockBytes));
  EXPECT_TRUE(helped_after(20ms, 50ms));
  EXPECT_FALSE(helped_after(0ms, 1s));

  // One burst does not earn a loop that is half busy help for good, but a steady need does.
  EXPECT_FALSE(helped_after(0ms, 1s));
  EXPECT_TRUE(helped_after(20ms, 20ms));
  EXPECT_FALSE(helped_after(30ms, 80ms));
  EXPECT_TRUE(helped_after(20ms, 20ms));
  EXPECT_TRUE(helped_after(30ms, 80ms));
}

LOOP_TEST(Timers, FireAfterOthersWereWithdrawn) {
  const auto [client, server] = co_await connect_pair(env);
  for (int round = 0; round < 200; ++round) {
    for (int i = 0; i < round % 20; ++i) {
      client->write(Bytes::copy("x"));
      co_await attempt(with_timeout(env, round % 2 == 0 ? 1ms : 1h, server->read(1)));
    }
    const Time start = env.now();
    co_await env.sleep(round * 10us);
    EXPECT_GE(env.now() - start, round * 10us);
  }
}

}  // namespace
}  // namespace millpond::os
