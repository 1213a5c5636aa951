// Keeps an abandoned attempt at a command from taking effect after a later attempt has answered.
//
// Otherwise a manager that froze in a `disk rm` could wake and remove the disk, after another had
// told the operator that it was refused. So every commit of a command expects the revision of one
// shared record, its era, and a client that gives up on an attempt starts a new era first. Other
// commands under way are cut short too, and their clients send them again.
#pragma once

#include "meta/client.h"

namespace millpond::manager {

Task<Revision> current_era(meta::Reader& reader);
Task<Revision> start_era(meta::Client meta);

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
