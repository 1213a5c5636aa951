#include "runtime/io/remote.h"

#include <thread>

#include "unit/os/fixture.h"

namespace millpond::os {
namespace {

struct Counter {
  Env& env;
  int value = 0;
  Condition told_to_stop{};
};

Task<> keep_counter(Remote<Counter> remote, Env& env) {
  Counter counter{env};
  const Remote<Counter>::Home home(remote, env, counter);
  co_await counter.told_to_stop.wait();
}

Task<int> add_later(Counter& counter, Duration delay) {
  co_await counter.env.sleep(delay);
  co_return ++counter.value;
}

Task<> start_counter(Env& env, TaskGroup& threads, Remote<Counter> remote) {
  threads.spawn(env.run_on_new_thread("counter", std::bind_front(keep_counter, remote)));
  while (!co_await attempt(remote.call(env, [](Counter&) {}))) co_await env.sleep(1ms);
}

LOOP_TEST(Remotes, RunCallsInOrderOnTheObjectsThread) {
  const Remote<Counter> remote;
  TaskGroup threads(env);
  co_await start_counter(env, threads, remote);
  EXPECT_NE(co_await remote.call(env, [](Counter&) { return std::this_thread::get_id(); }),
            std::this_thread::get_id());
  std::vector<Task<int>> calls;
  calls.reserve(1000);
  for (int i = 0; i < 1000; ++i) {
    calls.push_back(remote.call(env, [](Counter& counter) { return counter.value++; }));
  }
  const std::vector<int> values = co_await gather(env, std::move(calls), 100);
  for (int i = 0; i < 1000; ++i) EXPECT_EQ(values[i], i);
  const auto refuse = [](Counter&) -> int { throw Error(Code::kFenced, "on purpose"); };
  EXPECT_EQ((co_await attempt(remote.call(env, refuse))).error().code(), Code::kFenced);
}

LOOP_TEST(Remotes, FinishTheWorkOfACancelledCall) {
  const Remote<Counter> remote;
  TaskGroup threads(env);
  co_await start_counter(env, threads, remote);
  const auto add = [](Counter& counter) { return add_later(counter, 20ms); };
  {
    TaskGroup impatient(env);
    std::optional<Result<int>> result;
    Condition done;
    impatient.spawn(deliver(remote.call(env, add), result, done));
    co_await env.yield();
  }
  EXPECT_EQ(co_await remote.call(env, add), 2);
}

LOOP_TEST(Remotes, FailCallsWhenTheHomeGoesAndServeFromTheNext) {
  const Remote<Counter> remote;
  TaskGroup threads(env);
  co_await start_counter(env, threads, remote);
  const auto stop = [](Counter& counter) {
    counter.told_to_stop.notify_all();
    return add_later(counter, 1h);
  };
  for (int i = 0; i < 2; ++i) {
    EXPECT_EQ((co_await attempt(remote.call(env, stop))).error().code(), Code::kUnavailable);
  }
  co_await start_counter(env, threads, remote);
  EXPECT_EQ(co_await remote.call(env, [](Counter& counter) { return add_later(counter, 0s); }), 1);
}

}  // namespace
}  // namespace millpond::os
