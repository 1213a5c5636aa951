// What a log's device remembers beside its chunks: the counts, and the live floor. Belongs to the
// log's thread.
#pragma once

#include "node/log/counts.h"
#include "node/log/device.h"
#include "node/log/space.h"

namespace millpond::logstore {

class Note {
 public:
  // Blank if neither copy is sound. It comes before the drive's trials, which erase one.
  Task<> read(Device& device);
  // Keeps it up to date until cancelled, and counts for `boot`.
  Task<> keep(Env& env, Device& device, const Space& space, uint64_t boot);

  // The generation before which every record has been released, or zero.
  //
  // A start brings back all that follows the oldest pinned chunk, and the metadata then says what
  // counts. Restored metadata cannot say so of the disks that it lacks.
  Generation live_floor() const { return live_floor_; }
  // The log's own are durable, and the others soon will be.
  Counts& counts() { return counts_; }
  // A host has renewed or appended.
  void note_use() { is_used_ = true; }

 private:
  Generation live_floor_ = 0;
  Counts counts_;
  bool is_used_ = true;
};

}  // namespace millpond::logstore
