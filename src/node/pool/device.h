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

// Where a segment lies.
struct Layout {
  uint32_t blocks = 0;
  Runs runs;
  pool::Seal only_seal;  // of a segment of one block
};

class Device {
 public:
  Device(Env& env, File& file, Pace pace);

  // Durable at the next sync.
  Task<> write(const Runs& runs, const pool::SealedBlocks& blocks);

  // One read of the device, unless the blocks lie in several runs. A block that fails its checksum,
  // or cannot be read, comes back empty.
  Task<pool::SealedBlocks> read(Layout layout, pool::Address address, uint32_t count);

  // For the index, past the queue of segments.
  Task<Bytes> read_blocks(Run run) {
    return file_.read(run.first * kBlockBytes, run.count * kBlockBytes);
  }
  Task<> write_blocks(uint64_t first, Bytes bytes);
  Task<> sync() { return watch(file_.sync()); }
  Duration sync_interval() { return throttle_.sync_interval(); }

  // Whether seconds have passed in which writes or syncs were waiting, and none ended.
  bool is_stalled() const;

  uint64_t bytes_written() const { return bytes_written_; }

 private:
  Task<> watch(Task<> operation);
  Task<Bytes> read_range(const Runs& runs, uint64_t begin, uint64_t end);

  Env& env_;
  File& file_;
  Throttle throttle_;
  Semaphore order_;  // held by the large segment whose pieces are going out
  Semaphore in_flight_;
  uint64_t bytes_written_ = 0;
  uint32_t watched_ = 0;
  Time last_progress_;
};

}  // namespace millpond::poolstore
