// The system calls on one open file, made so that its drive can hang and hold up nothing else.
//
// The loop starts only the transfers that need not wait, and makes the short ones of a file in
// memory. All others go to its blocking threads, of which one file can take only a few. io_uring's
// own workers will not do: they are few, and they take the writes to different files one at a time
// if their inodes have the same hash.
#pragma once

#include <atomic>

#include "runtime/io/sync.h"
#include "runtime/os/loop.h"

namespace millpond::os {

// What the whole process has asked of one device, in requests. A file system puts whoever finds the
// device's queue full to sleep, even if it was asked not to wait.
struct DeviceLoad {
  // It lasts as long as the process. This call may wait.
  static DeviceLoad& under(const Descriptor& file);

  uint64_t limit = 0;
  std::atomic<uint64_t> requests = 0;
};

enum class Medium : uint8_t {
  kDrive,
  kMayBlock,  // the file system cannot refuse to wait, as FUSE cannot
  kMemory,    // a transfer is a copy, and a short one costs less than to wake a thread
};

class FileCalls {
 public:
  FileCalls(Loop& loop, DeviceLoad& load, Medium medium);

  // A count of bytes, or a negated errno.
  Task<ssize_t> perform(FileCall call);
  // The loop prepares long writes itself, and so can afford to make them, if they are only copies.
  void expect_streams() { takes_streams_ = true; }
  // For other calls. See Workers::run.
  Task<> on_a_thread(std::function<void()> work);

 private:
  bool is_left_to_loop(const FileCall& call) const;
  Task<> forget_copies_next_turn();

  Loop& loop_;
  DeviceLoad& load_;
  Medium medium_;
  std::shared_ptr<Semaphore> threads_;  // shared with the calls, which may outlive the file
  size_t copied_ = 0;                   // by the loop, since a turn last began afresh
  bool takes_streams_ = false;
  TaskGroup tasks_{loop_};
};

}  // namespace millpond::os
