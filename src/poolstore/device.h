// A segment's bytes on the pool's device, for one thread.
//
// The log usually shares the device, and each of its syncs waits for whatever was written before.
// So segments go out one after another, in modest pieces, and with gaps between them that close
// only as a backlog builds up.
#pragma once

#include "io/env.h"
#include "io/sync.h"
#include "poolstore/format.h"
#include "poolstore/pacer.h"

namespace millpond::poolstore {

// Where a segment lies.
struct Layout {
  uint32_t blocks = 0;
  Runs runs;
  pool::Seal only_seal;  // of a segment of one block
};

class Device {
 public:
  // `write_limit` is in bytes a second; zero for none.
  Device(Env& env, File& file, uint64_t write_limit);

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

  // Whether seconds have passed in which writes or syncs were waiting, and none ended.
  bool is_stalled() const;

  uint64_t bytes_written() const { return bytes_written_; }

 private:
  Task<> watch(Task<> operation);
  Task<> write_piece(Run run, uint64_t position, const pool::SealedBlocks& blocks);
  Task<Bytes> read_range(const Runs& runs, uint64_t begin, uint64_t end);

  Env& env_;
  File& file_;
  uint64_t write_limit_;
  Semaphore window_;
  Semaphore small_window_;
  Pacer limiter_;
  Pacer smoother_;
  uint64_t backlog_bytes_ = 0;
  uint64_t bytes_written_ = 0;
  uint32_t watched_ = 0;
  Time last_progress_;
};

}  // namespace millpond::poolstore
