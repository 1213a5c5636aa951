// Replacing all that etcd holds with a copy of the metadata.
//
// Its first commit puts the record of an unfinished recovery, which every later one expects. No
// manager serves such a store, and no commit of theirs applies to it. Its last commit finishes the
// record. So a filling that is cut short leaves nothing in use, and another may take over at once.
#pragma once

#include "manager/recovery/contents.h"
#include "manager/store/rebased_store.h"

namespace millpond::manager {

class Filling {
 public:
  // `etcd` leads straight to it: values have their checksums, and revisions are its own.
  explicit Filling(meta::Client etcd) : etcd_(etcd) {}

  // Reads what the store says of its last recovery and its last leap.
  Task<> look();
  const pb::Recovery& record() const { return record_; }
  uint32_t last_leap() const { return last_leap_; }

  // These throw kBusy if another filling has begun since the look.
  Task<> begin(uint64_t command, uint32_t leap);
  // With `may_lack_changes`, managers make the counters leap and stop deletion.
  Task<> fill(Entries entries, bool may_lack_changes);
  // One commit, which puts it to use.
  Task<> finish(std::string report);

 private:
  Task<> change_record(pb::Recovery next, pb::CommitRequest request);
  Task<pb::CommitReply> send(pb::CommitRequest request);
  Task<> apply(pb::CommitRequest request);
  Task<> erase_all_but(const Entries& entries);
  Task<> put_all(Entries entries);

  meta::Client etcd_;
  pb::Recovery record_;
  Revision recorded_ = 0;
  pb::CommitRequest last_;
  uint32_t last_leap_ = 0;
  uint64_t store_id_ = 0;
};

}  // namespace millpond::manager
