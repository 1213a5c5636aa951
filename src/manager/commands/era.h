// Holds all that a manager does for a command to its era: see protocol/meta/era.h.
#pragma once

#include "protocol/meta/era.h"

namespace millpond::manager {

// The store as one attempt sees it. Once its era is over, no commit is applied and reads of the
// latest revision throw kFenced.
class EraStore : public meta::Store {
 public:
  EraStore(meta::Store& store, Revision era) : store_(store), era_(era) {}

  Task<pb::ReadReply> read(pb::ReadRequest request) override;
  Task<pb::CommitReply> commit(pb::CommitRequest request) override;

 private:
  meta::Store& store_;
  Revision era_;
};

}  // namespace millpond::manager
