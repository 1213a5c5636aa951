// Threads that run jobs for one loop. They start when needed, so a loop that offloads nothing has
// none. All calls belong to the loop's thread.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "runtime/base/units.h"
#include "runtime/io/task.h"
#include "runtime/os/descriptor.h"

namespace millpond::os {

class Workers {
 public:
  enum class Priority : uint8_t { kNormal, kBackground };

  Workers(const char* name, size_t limit, Priority priority, std::optional<Duration> patience = {});
  // Drops the jobs that have not started, and waits for the others. After `patience` it leaves them
  // to their threads, and never frees what they own.
  ~Workers();

  // Rethrows what `work` throws. `work` is destroyed on the loop's thread, and does not start once
  // its caller is cancelled. If no thread can be had, it runs on the loop's.
  Task<> run(std::function<void()> work);

  // The loop calls collect() whenever this is readable.
  int fd() const;
  void collect();

 private:
  struct Job;
  struct Shared;

  // False if there is no thread, and none can start.
  bool submit(std::shared_ptr<Job> job);

  size_t limit_;
  std::optional<Duration> patience_;
  std::vector<std::thread> threads_;
  std::unique_ptr<Shared> shared_;  // with the threads
};

}  // namespace millpond::os
