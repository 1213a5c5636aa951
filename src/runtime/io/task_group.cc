#include "runtime/io/task_group.h"

namespace millpond {

// The frame at the root of a spawned task. It frees itself when the task ends.
struct TaskGroup::Member {
  struct promise_type : Link, spares::Recycled {
    promise_type(TaskGroup& group, Task<>& /*task*/) : scheduler(&group.scheduler_) {
      group.members_.push_back(*this);
    }
    static Member get_return_object() { return {}; }
    static std::suspend_never initial_suspend() noexcept { return {}; }
    static std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    static void unhandled_exception() { std::terminate(); }

    Scheduler* scheduler;
  };
};

TaskGroup::Member TaskGroup::run(Task<> task) {
  co_await scheduler_.yield();
  {
    // The task's parameters go with this scope, before anyone hears that it has finished.
    Task<> running = std::move(task);
    co_await running;
  }
  finished_.notify_all();
}

void TaskGroup::spawn(Task<> task) { run(std::move(task)); }

void TaskGroup::cancel() {
  while (!empty()) {
    auto& promise = static_cast<Member::promise_type&>(members_.front());
    std::coroutine_handle<Member::promise_type>::from_promise(promise).destroy();
  }
  finished_.notify_all();
}

Task<> TaskGroup::join() {
  while (!empty()) co_await finished_.wait();
}

namespace {

struct Worklist {
  std::vector<Task<>> tasks;
  size_t started = 0;
  size_t finished = 0;
  std::optional<Error> error;
  Condition over;
};

Task<> work_through(Worklist& list) {
  while (list.started < list.tasks.size() && !list.error) {
    const Result<> result = co_await attempt(std::move(list.tasks[list.started++]));
    if (!result && !list.error) list.error = result.error();
    if (++list.finished == list.tasks.size() || list.error) list.over.notify_all();
  }
}

}  // namespace

Task<> run_all(Scheduler& scheduler, std::vector<Task<>> tasks, size_t width) {
  if (tasks.size() <= 1) {
    for (Task<>& task : tasks) co_await task;
    co_return;
  }
  Worklist list{.tasks = std::move(tasks)};
  TaskGroup workers(scheduler);
  for (size_t i = 0; i < std::min(width, list.tasks.size()); ++i) workers.spawn(work_through(list));
  co_await list.over.wait();
  if (list.error) throw Error(*list.error);
}

}  // namespace millpond
