// Work that many coroutines of one thread want done afresh, and that need be done only once for
// all.
#pragma once

#include <functional>
#include <optional>

#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"

namespace millpond {

// Each caller gets the result of a run that began after its call, so none is stale, and shares it
// with all who were waiting then. So the cost does not grow with the number of callers.
template <class T = void>
class SingleFlight {
  using Value = std::conditional_t<std::is_void_v<T>, std::monostate, T>;

 public:
  struct Pace {
    int at_once = 1;   // runs
    Duration pause{};  // after each, before another takes its place
  };

  SingleFlight(Scheduler& scheduler, std::function<Task<T>()> work, Pace pace = {})
      : scheduler_(scheduler), work_(std::move(work)), pause_(pace.pause), runners_(scheduler) {
    for (int i = 0; i < pace.at_once; ++i) runners_.spawn(keep_running());
  }

  // Throws what the run throws. A run goes on if its callers are cancelled.
  Task<Value> next() {
    if (!next_) {
      next_.emplace();
      asked_.notify_all();
    }
    return next_->get();
  }

 private:
  Task<> keep_running() {
    for (;;) {
      while (!next_) co_await asked_.wait();
      const Promise<Value> result = *std::exchange(next_, std::nullopt);
      co_await relay(work_(), result);
      if (pause_ != Duration{}) co_await scheduler_.sleep(pause_);
    }
  }

  Scheduler& scheduler_;
  std::function<Task<T>()> work_;
  Duration pause_;
  std::optional<Promise<Value>> next_;
  Condition asked_;
  TaskGroup runners_;
};

}  // namespace millpond
