// Makes scattered segments out of records that the node's own log holds. On the pool's thread.
#pragma once

#include "node/pool/store.h"
#include "protocol/pool/reference.h"
#include "runtime/io/remote.h"

namespace millpond::poolstore {

class Borrower {
 public:
  Borrower(Env& env, Store& store, Remote<logstore::Lender> lender, std::string log_path)
      : env_(env), store_(store), lender_(std::move(lender)), log_path_(std::move(log_path)) {}

  // Waits for the log, and notes the segments that it does not hold the blocks of. Call it before
  // any read or inventory. It returns at once if there are no scattered segments.
  Task<> reconcile();

  // Tells the log which of its chunks those segments still need. It keeps them all until then.
  Task<> keep_sound_blocks();

  // See pool::kWriteByReference. `segment` has no blocks yet.
  Task<pb::PoolDone> put(NewSegment segment, pool::ByReference message);

  // Gives the log the pins that the store has done with, until cancelled.
  Task<> return_pins();

 private:
  Task<> open_log();
  Task<> find_sound_blocks(File& log, Name name, std::vector<uint64_t>& positions);
  Task<> give_back(Pins pins);

  Env& env_;
  Store& store_;
  Remote<logstore::Lender> lender_;
  std::string log_path_;
};

}  // namespace millpond::poolstore
