// Reading a segment's blocks from the device, on any thread that has the files open.
//
// A Location may be out of date: its segment may have been erased, mended or settled, and its space
// reused. Seals name their segment and slot, so that can only look like damage. It is damage only
// if the store still gives the same `serial` after the read.
#pragma once

#include "node/pool/format.h"
#include "runtime/io/env.h"
#include "runtime/io/sync.h"

namespace millpond::poolstore {

// For one thread at a time.
struct Location {
  uint64_t serial = 0;
  Form form = Form::kAligned;
  uint32_t blocks = 0;
  Runs runs;
  pool::Seal only_seal;  // of a segment of one block
  // Kept by the first read, so that later ones need only their data. Up to 36 bytes for each block.
  mutable Bytes table;
  // So that the steps of one request do not each read the table. Made by the first that needs it.
  mutable std::shared_ptr<Semaphore> reading_table{};
};

struct Files {
  File& pool;
  File* log = nullptr;  // without it, the blocks that it holds are bad
};

struct BlocksRead {
  // A bad block is zeros. So is its seal, unless a read failed: that gives pool::kUnreadableSeal.
  pool::SealedRun run;
  bool intact = true;
};

// The slots must be within the segment. Once the table is kept, it takes one read of the device for
// each of the segment's runs that it touches, or for each part of the log.
Task<BlocksRead> read_blocks(Env& env, Files files, const Location& location, pool::Address address,
                             uint32_t count);

// Of a segment that is not interleaved. Throws kIo.
Task<Bytes> read_table(File& pool, const Location& location);

}  // namespace millpond::poolstore
