// What a loop needs from the kernel's means of waiting. There are two: io_uring, and epoll for
// where that is blocked. A driver belongs to the thread that made it.
#pragma once

#include <memory>

#include "runtime/os/socket.h"
#include "runtime/os/strain.h"

namespace millpond::os {

// One system call on a file. It owns what the kernel uses, so it may outlive its caller.
struct FileCall {
  enum class Kind : uint8_t { kRead, kWrite, kDurableWrite, kSync };

  Kind kind;
  std::shared_ptr<const Descriptor> fd;
  uint64_t offset = 0;
  Bytes buffer;
  std::shared_ptr<void> load = {};  // its part of a DeviceLoad
};

class Driver {
 public:
  virtual ~Driver() = default;

  // Starts what this turn has queued, waits for an event or `deadline`, and wakes the coroutines
  // that events concern. It may return early.
  virtual void turn(Time deadline) = 0;

  // Takes a connected, non-blocking socket.
  virtual std::shared_ptr<Socket> adopt(Descriptor fd) = 0;
  // As os::wait_ready.
  Task<int> wait_ready(int fd, int events);
  // A count of bytes, or a negated errno. That is EAGAIN if it cannot start without waiting.
  virtual Task<ssize_t> try_transfer(FileCall call) = 0;

 private:
  // Returns when `fd` may be ready.
  virtual Task<> wait_for_hint(int fd, int events) = 0;
};

// Throws if the kernel is older than 6.1 or refuses.
std::unique_ptr<Driver> make_uring_driver(const Scheduler& scheduler, const Strain& strain);
std::unique_ptr<Driver> make_epoll_driver(const Scheduler& scheduler);

}  // namespace millpond::os
