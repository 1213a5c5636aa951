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

 private:
  uint64_t most_worth_copying() const;
  Task<> evacuate(ChunkId chunk, Generation generation);

  Env& env_;
  Device& device_;
  Space& space_;
  Index& index_;
  Writer& writer_;
};

}  // namespace millpond::logstore
