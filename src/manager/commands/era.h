// Holds all that a manager does for a command to its era: see protocol/meta/era.h.
#pragma once

#include "manager/commands/requesters.h"
#include "protocol/meta/era.h"

namespace millpond::manager {

// The store as one attempt sees it. Once its era is over, no commit is applied and reads of the
// latest revision throw kFenced. Nor is one sent unless its client is still there.
class EraStore : public meta::ForwardingStore {
 public:
  EraStore(meta::Store& store, Revision era, const Requesters::Watch& requester)
      : ForwardingStore(store),
        requester_(requester),
        key_(meta::era_key(meta::calendar_of(era)).text),
        revision_(meta::revision_of(era)) {}

  Task<pb::ReadReply> read(pb::ReadRequest request) override;
  Task<pb::CommitReply> commit(pb::CommitRequest request) override;

 private:
  const Requesters::Watch& requester_;
  std::string key_;
  Revision revision_;
};

}  // namespace millpond::manager
