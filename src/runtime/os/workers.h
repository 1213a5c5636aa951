// Threads that run jobs for one loop. They start when needed, so a loop that offloads nothing has
// none. All calls belong to the loop's thread.
#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/io/task.h"
#include "runtime/os/descriptor.h"

namespace millpond::os {

class Workers {
 public:
  enum class Priority : uint8_t { kNormal, kBackground };

  Workers(const char* name, size_t limit, Priority priority)
      : name_(name), limit_(limit), priority_(priority) {}
  // Drops the jobs that have not started, and waits for the others.
  ~Workers();

  // Rethrows what `work` throws. `work` is destroyed on the loop's thread, and does not start once
  // its caller is cancelled. If no thread can be had, it runs on the loop's.
  Task<> run(std::function<void()> work);

  // The loop calls collect() whenever this is readable.
  int fd() const { return doorbell_.fd(); }
  void collect();

 private:
  struct Job;
  using Jobs = std::list<std::shared_ptr<Job>>;

  // False if there is no thread, and none can start.
  bool submit(std::shared_ptr<Job> job);
  void work();

  const char* name_;
  size_t limit_;
  Priority priority_;
  Doorbell doorbell_;
  std::vector<std::thread> threads_;

  std::mutex mutex_;  // guards the rest
  std::condition_variable wanted_;
  Jobs queued_;
  Jobs finished_;
  size_t idle_ = 0;
  bool stopping_ = false;
};

}  // namespace millpond::os
