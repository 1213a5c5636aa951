// The latest segments to have been stored or erased, in memory, for pool::kChanges.
#pragma once

#include <deque>

#include "protocol/pool/blocks.h"
#include "protocol/pool/changes.h"

namespace millpond::poolstore {

class Feed {
 public:
  void note_added(const pool::StoredSegment& segment, bool replaces) {
    note({segment, replaces, true});
  }
  void note_erased(const pool::StoredSegment& segment) { note({segment, true, false}); }

  pb::ChangesReply answer(const pb::ChangesRequest& request, const BootId& boot) const;

 private:
  struct Change {
    pool::StoredSegment segment;
    bool was_there = false;
    bool is_there = false;
  };

  void note(const Change& change);

  std::deque<Change> changes_;  // oldest first
  uint64_t count_ = 0;          // since the start
};

}  // namespace millpond::poolstore
