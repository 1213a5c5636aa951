// The closed loop of the benchmarks that measure one layer.
#pragma once

#include <ctime>
#include <functional>

#include "runtime/base/histogram.h"
#include "runtime/io/env.h"
#include "runtime/io/task_group.h"

namespace millpond {

struct Repetitions {
  Histogram times;
  double per_second = 0;
  double cpu_us = 0;  // of the whole process, for each
};

// Repeats `step(worker)` in `workers` tasks, for `length`.
inline Task<Repetitions> repeat(Env& env, size_t workers, Duration length,
                                std::function<Task<>(size_t)> step) {
  Repetitions done;
  const Time start = env.now();
  const std::clock_t cpu_at_start = std::clock();
  const auto work = [](Env& env, Time end, auto& step, size_t worker, Histogram& times) -> Task<> {
    for (Time began = env.now(); began < end; began = env.now()) {
      co_await step(worker);
      times.record(env.now() - began);
    }
  };
  std::vector<Task<>> tasks;
  tasks.reserve(workers);
  for (size_t i = 0; i < workers; ++i) {
    tasks.push_back(work(env, start + length, step, i, done.times));
  }
  co_await run_all(env, std::move(tasks));
  const auto count = static_cast<double>(done.times.count());
  done.per_second = count / in_seconds(env.now() - start);
  done.cpu_us = static_cast<double>(std::clock() - cpu_at_start) * 1e6 / CLOCKS_PER_SEC / count;
  co_return done;
}

}  // namespace millpond
