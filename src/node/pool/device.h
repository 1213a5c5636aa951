// A segment's bytes on the pool's device, for one thread.
//
// The log usually shares the device, and each of its syncs waits for whatever was written before.
// So segments go out one after another, in modest pieces, at the pace of a Throttle. Destage
// goes first, and upkeep gets a tenth of the device however much destage is waiting.
#pragma once

#include "node/drive/watched_file.h"
#include "node/pool/format.h"
#include "node/pool/throttle.h"
#include "node/pool/write_window.h"
#include "runtime/io/backoff.h"
#include "runtime/io/env.h"
#include "runtime/io/sync.h"

namespace millpond::poolstore {

// What `read()` gives, after a few tries if need be. A start frees whatever it does not find.
template <class Read>
Task<Result<Bytes>> patiently(Env& env, Read read) {
  for (Backoff backoff(1ms, 1s);;) {
    Result<Bytes> bytes = co_await attempt(read());
    if (bytes || backoff.pause() > 64ms) co_return bytes;
    co_await env.sleep(backoff.next());
  }
}

class Device {
 public:
  Device(Env& env, drive::WatchedFile& file, Pace pace);

  // The parts of `image`, end to end, fill the runs. Durable at the next sync.
  Task<> write(const Runs& runs, const std::vector<Bytes>& image, bool is_upkeep);

  // For the index, past the queue of segments.
  Task<Bytes> read_blocks(Run run) {
    return file_.read(run.first * kBlockBytes, run.count * kBlockBytes);
  }
  // A block that cannot be read is zeros.
  Task<Bytes> salvage_blocks(Run run);
  Task<> write_blocks(uint64_t first, Bytes bytes);
  // See drive::zero_out.
  Task<> zero_out(Run run);
  // It waits while the file system has no room.
  Task<> rewrite_blocks(uint64_t first, Bytes bytes);
  Task<> sync() { return file_.sync(); }
  Duration sync_interval(bool is_awaited) { return throttle_.sync_interval(is_awaited); }
  void expect_settling(uint64_t speed) { throttle_.expect_settling(speed); }
  bool log_is_busy() { return throttle_.log_is_busy(); }

  uint64_t bytes_written() const { return bytes_written_; }
  // How long pieces have lately waited for the device, and for the operator's limit on its speed.
  Duration write_wait() const { return write_wait_; }

 private:
  Task<Semaphore::Permit> take_turn(int64_t blocks, bool is_upkeep);
  Task<> write_piece(uint64_t first, Bytes piece, Duration limited);

  Env& env_;
  drive::WatchedFile& file_;
  Throttle throttle_;
  Semaphore order_;  // held by the large segment whose pieces are going out
  Semaphore upkeep_order_;
  int destages_waiting_ = 0;
  int64_t owed_to_destage_ = 0;  // in blocks, since upkeep last had a turn
  Condition destage_began_;
  WriteWindow window_;
  Semaphore in_flight_{WriteWindow::kMostBlocks};  // a piece takes its part of the window
  uint64_t bytes_written_ = 0;
  Duration write_wait_{};
};

}  // namespace millpond::poolstore
