// Leaves no unencrypted record readable in a log's free space. Belongs to the log's thread.
//
// It stores nothing: each chunk's summary tells what the chunk last held. Nor does it write. It has
// an idle log go through such chunks as a busy one would, which fills them with zeros.
#pragma once

#include "node/log/compactor.h"

namespace millpond::logstore {

class Wiper {
 public:
  Wiper(Env& env, Device& device, const Space& space, Writer& writer, Compactor& compactor)
      : env_(env),
        device_(device),
        space_(space),
        writer_(writer),
        compactor_(compactor),
        unexamined_(writer.began_blank() ? 0 : space.prepared()) {}

  bool is_done() const { return unexamined_ == 0 && writer_.plain_chunks().empty(); }
  // Until cancelled. It would be in vain while hosts still send plain records.
  Task<> run();

 private:
  Task<bool> may_be_plain(ChunkId chunk);
  Task<> free_next_chunk();

  Env& env_;
  Device& device_;
  const Space& space_;
  Writer& writer_;
  Compactor& compactor_;
  ChunkId next_to_free_ = 0;
  ChunkId unexamined_;  // the chunks below this
};

}  // namespace millpond::logstore
