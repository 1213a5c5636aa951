// Reads all of a log that a start or a takeover would need, beside its writer. Belongs to the log's
// thread.
//
// A log is not mended in place. What is bad is made needless: owners destage the records that
// cannot be read, or else the Repairer writes them again. A head with a bad table is closed, which
// writes all its tables again.
#pragma once

#include <map>
#include <vector>

#include "node/log/reclaimer.h"
#include "node/log/repairer.h"

namespace millpond::logstore {

class Auditor {
 public:
  Auditor(Env& env, Device& device, Space& space, Index& index, Writer& writer,
          Reclaimer& reclaimer, Repairer& repairer)
      : env_(env),
        device_(device),
        space_(space),
        index_(index),
        writer_(writer),
        reclaimer_(reclaimer),
        repairer_(repairer) {}

  // Returns how many records and tables were bad, once none of them counts any more. Throws
  // kDamaged if that takes too long.
  Task<uint64_t> audit();

 private:
  Task<> read_disk(DiskId disk, std::vector<Listing>& bad);
  Task<bool> batches_are_intact(ChunkId chunk, Generation generation, uint64_t end);
  Task<bool> mend_head();
  Task<bool> has_legible_end(ChunkId chunk);
  Task<uint64_t> mend_free_chunks();
  Task<> outlast(std::vector<Listing> records, std::map<ChunkId, Generation> chunks);
  bool is_needed(ChunkId chunk, Generation generation) const;

  Env& env_;
  Device& device_;
  Space& space_;
  Index& index_;
  Writer& writer_;
  Reclaimer& reclaimer_;
  Repairer& repairer_;
};

}  // namespace millpond::logstore
