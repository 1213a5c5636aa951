#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include <map>

#include "runtime/base/timing.h"
#include "runtime/io/serial_writer.h"
#include "runtime/io/shared_semaphore.h"
#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"
#include "sim/world/world.h"

namespace millpond {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class IoTest : public testing::Test {
 protected:
  template <class T>
  Result<T> run(Task<T> task) {
    return world.run(process, attempt(std::move(task)));
  }

  // Notes `id` once it has finished, and its negative if it is cancelled after it has started.
  Task<int> job(int id, Duration duration) {
    absl::Cleanup cancelled = [&] { events.push_back(-id); };
    co_await env.sleep(duration);
    std::move(cancelled).Cancel();
    events.push_back(id);
    co_return id;
  }
  Task<> chore(int id, Duration duration) { co_await job(id, duration); }
  Task<> fail_after(Duration duration) {
    co_await env.sleep(duration);
    throw Error(Code::kIo, "broken");
  }
  Task<> hold(Semaphore& semaphore, uint64_t amount, int id, Duration duration) {
    const Semaphore::Permit permit = co_await semaphore.acquire(amount);
    co_await job(id, duration);
  }
  Task<> hold(SharedSemaphore& semaphore, uint64_t amount, int id, Duration duration) {
    const SharedSemaphore::Permit permit = co_await semaphore.acquire(env, amount);
    co_await job(id, duration);
  }
  Task<> note_wake(Condition& condition, Time deadline, int id) {
    const bool woken = co_await condition.wait_until(deadline);
    events.push_back(woken ? id : -id);
  }
  Task<> note_value(Promise<int> promise) { events.push_back(co_await promise.get()); }

  sim::World world;
  sim::Process& process = world.process("test");
  Env& env = process.env();
  std::vector<int> events;
  TaskGroup group{env};
};

Task<int> one() { co_return 1; }

Task<int> count_to(int limit) {
  int sum = 0;
  while (sum < limit) sum += co_await one();
  co_return sum;
}

TEST_F(IoTest, AMillionAwaitsThatNeverSuspendTakeNoStack) {
  EXPECT_EQ(run(count_to(1'000'000)).value(), 1'000'000);
}

TEST_F(IoTest, TimersFireByDeadlineAndThenByArrival) {
  for (const int id : {3, 1, 2}) group.spawn(chore(id, id * 10ms));
  group.spawn(chore(4, 30ms));
  ASSERT_TRUE(run(group.join()));
  EXPECT_THAT(events, ElementsAre(1, 2, 3, 4));
}

TEST_F(IoTest, TimersKeepTheirOrderWhileOthersAreWithdrawn) {
  TaskGroup group(env);
  std::array<Condition, 3> conditions;
  std::multimap<Time, int> due;
  for (int id = 1; id <= 3000; ++id) {
    const Time deadline = env.now() + 1s + env.random() % 500 * 1ms;
    group.spawn(note_wake(conditions[id % 3], deadline, id));
    if (id % 3 == 0) due.emplace(deadline, -id);
  }
  ASSERT_TRUE(run(chore(0, 1ms)));
  conditions[1].notify_all();
  conditions[2].notify_all();
  ASSERT_TRUE(run(chore(0, 1ms)));
  events.clear();
  ASSERT_TRUE(run(group.join()));
  EXPECT_TRUE(std::ranges::equal(events, due, {}, {}, [](const auto& one) { return one.second; }));
}

TEST_F(IoTest, AConditionWakesOrTimesOutButNotBoth) {
  Condition condition;
  group.spawn(note_wake(condition, env.now() + 1ms, 1));
  group.spawn(note_wake(condition, env.now() + 20ms, 2));
  world.run_for(10ms);
  condition.notify_all();
  EXPECT_THAT(events, ElementsAre(-1));
  EXPECT_FALSE(condition.has_waiters());
  world.run_for(1s);
  EXPECT_THAT(events, ElementsAre(-1, 2));
}

TEST_F(IoTest, ATaskThatIsCancelledAfterItsWakeUpDoesNotRun) {
  Condition condition;
  group.spawn(note_wake(condition, env.now() + 1s, 1));
  world.run_for(1ms);
  condition.notify_all();
  group.cancel();
  EXPECT_FALSE(env.has_ready());
  EXPECT_EQ(env.next_deadline(), kNever);
}

TEST_F(IoTest, CancellingAGroupUnwindsItsTasks) {
  group.spawn(chore(1, 1s));
  world.run_for(1ms);
  group.spawn(chore(2, 1s));
  group.cancel();
  EXPECT_TRUE(group.empty());
  world.run_for(2s);
  EXPECT_THAT(events, ElementsAre(-1));
}

TEST_F(IoTest, WithTimeoutGivesAResultAnErrorOrCancels) {
  EXPECT_EQ(run(with_timeout(env, 1s, job(1, 1ms))).value(), 1);
  EXPECT_EQ(run(with_timeout(env, 1s, fail_after(1ms))).error().code(), Code::kIo);
  EXPECT_EQ(run(with_timeout(env, 1ms, job(2, 1s))).error().code(), Code::kUnavailable);
  EXPECT_THAT(events, ElementsAre(1, -2));
}

TEST_F(IoTest, GatherKeepsTheOrderAndTheWidth) {
  std::vector<Task<int>> jobs;
  for (const int id : {5, 1, 2, 3}) jobs.push_back(job(id, id * 10ms));
  EXPECT_THAT(run(gather(env, std::move(jobs), 2)).value(), ElementsAre(5, 1, 2, 3));
  EXPECT_THAT(events, ElementsAre(1, 2, 5, 3));
}

TEST_F(IoTest, RunAllStopsAtTheFirstError) {
  std::vector<Task<>> tasks;
  tasks.push_back(chore(1, 1s));
  tasks.push_back(fail_after(1ms));
  tasks.push_back(chore(2, 0s));
  EXPECT_EQ(run(run_all(env, std::move(tasks), 2)).error().code(), Code::kIo);
  EXPECT_THAT(events, ElementsAre(-1));
}

TEST_F(IoTest, APromiseGivesItsFirstResultToEveryWaiter) {
  const Promise<int> promise;
  EXPECT_EQ(run(promise.get(env.now() + 1ms)).error().code(), Code::kUnavailable);
  group.spawn(note_value(promise));
  group.spawn(note_value(promise));
  world.run_for(1ms);
  promise.set(7);
  promise.fail(Error(Code::kIo, "too late"));
  group.spawn(note_value(promise));
  ASSERT_TRUE(run(group.join()));
  EXPECT_THAT(events, ElementsAre(7, 7, 7));
}

TEST_F(IoTest, ASemaphoreServesInOrderEvenAboveItsCapacity) {
  Semaphore semaphore(10);
  group.spawn(hold(semaphore, 6, 1, 30ms));
  group.spawn(hold(semaphore, 99, 2, 20ms));
  group.spawn(hold(semaphore, 1, 3, 10ms));
  group.spawn(hold(semaphore, 1, 4, 1ms));
  ASSERT_TRUE(run(group.join()));
  EXPECT_THAT(events, ElementsAre(1, 2, 4, 3));
  EXPECT_EQ(semaphore.held(), 0);
}

TEST_F(IoTest, ASharedSemaphoreServesInOrderEvenAboveItsCapacity) {
  SharedSemaphore semaphore(10);
  group.spawn(hold(semaphore, 6, 1, 30ms));
  group.spawn(hold(semaphore, 99, 2, 20ms));
  group.spawn(hold(semaphore, 1, 3, 10ms));
  group.spawn(hold(semaphore, 1, 4, 1ms));
  ASSERT_TRUE(run(group.join()));
  EXPECT_THAT(events, ElementsAre(1, 2, 4, 3));
}

TEST_F(IoTest, ASharedSemaphoreGoesOnWhenAWaiterLeavesOrAPermitShrinks) {
  SharedSemaphore semaphore(10);
  SharedSemaphore::Permit held = run(semaphore.acquire(env, 6)).value();
  TaskGroup large(env);
  large.spawn(hold(semaphore, 6, 1, 0s));
  group.spawn(hold(semaphore, 4, 2, 0s));
  group.spawn(hold(semaphore, 8, 3, 0s));
  world.run_for(1s);
  EXPECT_THAT(events, IsEmpty());
  large.cancel();
  world.run_for(1s);
  EXPECT_THAT(events, ElementsAre(2));
  held.shrink_to(2);
  world.run_for(1s);
  EXPECT_THAT(events, ElementsAre(2, 3));
}

TEST_F(IoTest, ACancelledWaiterLetsThoseBehindItThrough) {
  Semaphore semaphore(10);
  const Semaphore::Permit held = run(semaphore.acquire(6)).value();
  TaskGroup large(env);
  large.spawn(hold(semaphore, 6, 1, 0s));
  group.spawn(hold(semaphore, 4, 2, 0s));
  world.run_for(1s);
  EXPECT_THAT(events, IsEmpty());
  large.cancel();
  world.run_for(1s);
  EXPECT_THAT(events, ElementsAre(2));
}

TEST_F(IoTest, HoldingKeepsTheFirstErrorAndGivesThePermitBack) {
  Semaphore semaphore(3);
  Result<> outcome;
  const std::array<Promise<>, 3> ends;
  for (const Promise<>& end : ends) {
    const auto wait = [](Promise<> promise) -> Task<> { co_await promise.get(); };
    group.spawn(holding(run(semaphore.acquire()).value(), wait(end), outcome));
  }
  ends[1].fail(Error(Code::kIo, "first"));
  world.run_for(1s);
  EXPECT_EQ(semaphore.held(), 2);
  ends[0].fail(Error(Code::kBusy, "second"));
  ends[2].set();
  world.run_for(1s);
  EXPECT_EQ(semaphore.held(), 0);
  EXPECT_EQ(outcome.error().code(), Code::kIo);
}

TEST_F(IoTest, ComputeGivesAResultOrAnError) {
  EXPECT_EQ(run(compute(env, [] { return 7; })).value(), 7);
  EXPECT_EQ(run(compute(env, []() -> int { throw Error(Code::kIo, "broken"); })).error().code(),
            Code::kIo);
}

TEST(SerialWriter, OnlyOneClientThatNeverPausesMakesALoopPoll) {
  struct Loop final : Scheduler {
    Time now() const override { return time; }
    Time time = Time() + 1h;
  };
  const auto polls = [](int writes, Duration gap, int clients, bool alone) {
    Loop loop;
    SerialWriter writer;
    for (int i = 0; i < writes; ++i, loop.time += gap) {
      writer.note_answer(loop, i / 16 % clients, alone);
    }
    return loop.polls_until() != Time();
  };
  EXPECT_TRUE(polls(100, 200us, 1, true));
  EXPECT_FALSE(polls(30, 200us, 1, true)) << "a desktop's burst";
  EXPECT_FALSE(polls(1000, 2ms, 1, true));
  EXPECT_FALSE(polls(1000, 200us, 2, true)) << "two desktops' bursts";
  EXPECT_FALSE(polls(1000, 200us, 1, false));
}

TEST(Ticks, HostsWithOneClockDoNotWakeTogether) {
  const Time now = Time() + 5h;
  std::map<int64_t, int> in_millisecond;
  for (uint64_t host = 0; host < 40; ++host) {
    const Ticks ticks(host);
    const Time tick = ticks.next(now, 200ms);
    EXPECT_TRUE(tick > now && tick <= now + 200ms);
    EXPECT_EQ(ticks.next(tick, 200ms), tick + 200ms);
    EXPECT_EQ((ticks.next(now, 400ms) - tick) % 200ms, 0ms);
    EXPECT_LE(++in_millisecond[(tick - now) / 1ms], 3);
  }
}

}  // namespace
}  // namespace millpond
