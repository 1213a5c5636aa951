// Leaves no unencrypted record readable in a log's free space. Belongs to the log's thread.
//
// It stores nothing: each chunk's summary tells what the chunk last held. It has the log open
// and close such chunks early, which fills them with zeros. What the drive held before the log was
// made goes as the chunks are pre-written, and the wiper zeroes what lies past the last.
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
        unexamined_(writer.began_blank() ? 0 : space.prepared()),
        may_hold_older_data_(!writer.began_untouched()) {}

  bool is_done() const {
    return unexamined_ == 0 && !may_hold_older_data_ && writer_.plain_chunks().empty();
  }
  // Until cancelled. It would be in vain while hosts still send plain records.
  Task<> run();

 private:
  Task<bool> may_be_plain(ChunkId chunk);
  Task<> free_next_chunk();
  Task<> wipe_chunks();
  Task<> wipe_past_the_chunks();
  Task<> wipe_older_data();

  Env& env_;
  Device& device_;
  const Space& space_;
  Writer& writer_;
  Compactor& compactor_;
  ChunkId next_to_free_ = 0;
  ChunkId unexamined_;  // the chunks below this
  bool may_hold_older_data_;
};

}  // namespace millpond::logstore
