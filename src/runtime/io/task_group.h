// Concurrent tasks with an owner.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "runtime/io/task.h"

namespace millpond {

// Owns running tasks, and cancels those that remain when it is destroyed. Declare it as the last
// member of its class, so that the tasks go before the state that they use. A task must not destroy
// or cancel its own group, and an exception that escapes one is a bug.
class TaskGroup {
 public:
  explicit TaskGroup(Scheduler& scheduler) : scheduler_(scheduler) {}
  ~TaskGroup() { cancel(); }

  // Tasks start in the order of these calls, once the caller suspends.
  void spawn(Task<> task);
  void cancel();
  Task<> join();
  bool empty() const { return members_.alone(); }

 private:
  struct Member;
  Member run(Task<> task);

  Scheduler& scheduler_;
  Link members_;
  Condition finished_;
};

// Spawn it to wait for `task` and for something else: it sets `result`, and then notifies `done`.
template <class T>
Task<> deliver(Task<T> task, std::optional<Result<T>>& result, Condition& done) {
  result.emplace(co_await attempt(std::move(task)));
  done.notify_all();
}

// Cancels `task` and throws kUnavailable if it takes longer than `limit`.
template <class T>
Task<T> with_timeout(Scheduler& scheduler, Duration limit, Task<T> task) {
  std::optional<Result<T>> result;
  Condition done;
  TaskGroup group(scheduler);
  group.spawn(deliver(std::move(task), result, done));
  co_await done.wait_until(scheduler.now() + limit);
  if (!result) throw Error(Code::kUnavailable, "no answer within {} ms", limit / 1ms);
  co_return unwrap(std::move(*result));
}

// Runs `tasks` in order, `width` at a time. The first Error cancels the rest and is thrown.
Task<> run_all(Scheduler& scheduler, std::vector<Task<>> tasks, size_t width = SIZE_MAX);

// As run_all, for tasks with results.
template <class T>
Task<std::vector<T>> gather(Scheduler& scheduler, std::vector<Task<T>> tasks,
                            size_t width = SIZE_MAX) {
  const auto keep = [](Task<T> task, std::optional<T>& slot) -> Task<> {
    slot.emplace(co_await task);
  };
  std::vector<std::optional<T>> slots(tasks.size());
  std::vector<Task<>> keepers;
  keepers.reserve(tasks.size());
  for (size_t i = 0; i < tasks.size(); ++i) keepers.push_back(keep(std::move(tasks[i]), slots[i]));
  co_await run_all(scheduler, std::move(keepers), width);
  std::vector<T> results;
  results.reserve(slots.size());
  for (std::optional<T>& slot : slots) results.push_back(std::move(*slot));
  co_return results;
}

}  // namespace millpond
