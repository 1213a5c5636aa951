// Copies the last few records out of chunks that are otherwise free, so that a disk which does not
// destage pins only the bytes that it wrote. Belongs to the log's thread.
//
// A chunk becomes free only when the index points at the copies, and so only once they are durable.
#pragma once

#include "node/log/writer.h"

namespace millpond::logstore {

class Compactor {
 public:
  Compactor(Env& env, Device& device, Space& space, Index& index, Writer& writer)
      : env_(env), device_(device), space_(space), index_(index), writer_(writer) {}

  // Until cancelled.
  Task<> run();
  // Of a closed chunk. A plain record would only leave its bytes in one more.
  Task<> evacuate_unless_plain(ChunkId chunk);

 private:
  uint64_t most_worth_copying() const;
  Task<std::vector<Listing>> live_in(ChunkId chunk);
  Task<> copy_forward(std::vector<Listing> listings);

  Env& env_;
  Device& device_;
  Space& space_;
  Index& index_;
  Writer& writer_;
};

}  // namespace millpond::logstore
