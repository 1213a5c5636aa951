// The generation before which every record has been released, as the log's device remembers it.
// Belongs to the log's thread.
//
// A start brings back all that follows the oldest pinned chunk, and the metadata then says what
// counts. Restored metadata cannot say so of the disks that it lacks.
#pragma once

#include "node/log/device.h"
#include "node/log/space.h"

namespace millpond::logstore {

class LiveFloor {
 public:
  LiveFloor(Env& env, Device& device, const Space& space)
      : env_(env), device_(device), space_(space) {}

  // Zero if the note is damaged, or has not been read yet.
  Generation stored() const { return stored_; }
  // Reads the note, and keeps it up to date until cancelled.
  Task<> run();

 private:
  Env& env_;
  Device& device_;
  const Space& space_;
  Generation stored_ = 0;
};

}  // namespace millpond::logstore
