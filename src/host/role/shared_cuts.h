// The snapshots of several disks in which this host is taking part. Owned by the host's thread.
#pragma once

#include <map>

#include "host/role/owned_disks.h"

namespace millpond::host {

class SharedCuts {
 public:
  SharedCuts(Env& env, OwnedDisks& disks) : disks_(disks), tasks_(env) {}

  Task<pb::CutReply> take_step(pb::CutOrder order);

 private:
  using Key = std::pair<uint64_t, DiskId>;  // the manager's attempt
  struct Part {
    uint32_t term = 0;
    disk::SharedCut cut;
  };

  Task<> take_part(Key key, std::shared_ptr<OwnedDisk> owned);

  OwnedDisks& disks_;
  std::map<Key, Part> parts_;
  TaskGroup tasks_;
};

}  // namespace millpond::host
