// A segment's bytes on the pool's device, for one thread.
//
// The log usually shares the device, and each of its syncs waits for whatever was written before.
// So segments go out one after another, in modest pieces, at the pace of a Throttle.
#pragma once

#include "node/pool/format.h"
#include "node/pool/throttle.h"
#include "runtime/io/env.h"
#include "runtime/io/sync.h"

namespace millpond::poolstore {

// What `read()` gives, after a few tries if need be. A start frees whatever it does not find.
template <class Read>
Task<Result<Bytes>> patiently(Env& env, Read read) {
  for (Duration pause = 1ms;; pause *= 2) {
    Result<Bytes> bytes = co_await attempt(read());
    if (bytes || pause > 64ms) co_return bytes;
    co_await env.sleep(pause);
  }
}

class Device {
 public:
  Device(Env& env, File& file, Pace pace);

  // A block in each piece. Durable at the next sync.
  Task<> write(const Runs& runs, const std::vector<Bytes>& image);

  // For the index, past the queue of segments.
  Task<Bytes> read_blocks(Run run) {
    return file_.read(run.first * kBlockBytes, run.count * kBlockBytes);
  }
  Task<> write_blocks(uint64_t first, Bytes bytes);
  Task<> sync() { return file_.sync(); }
  Duration sync_interval() { return throttle_.sync_interval(); }

  uint64_t bytes_written() const { return bytes_written_; }

 private:
  Env& env_;
  File& file_;
  Throttle throttle_;
  Semaphore order_;  // held by the large segment whose pieces are going out
  Semaphore in_flight_;
  uint64_t bytes_written_ = 0;
};

}  // namespace millpond::poolstore
