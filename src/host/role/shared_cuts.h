// The snapshots of several disks in which this host is taking part. Owned by the host's thread.
#pragma once

#include <map>

#include "host/role/owned_disks.h"

namespace millpond::host {

class SharedCuts {
 public:
  SharedCuts(Env& env, OwnedDisks& disks) : env_(env), disks_(disks), tasks_(env) {}

  Task<pb::CutReply> take_step(pb::CutOrder order);

 private:
  using Key = std::pair<uint64_t, DiskId>;  // the manager's attempt
  struct Part {
    uint32_t term = 0;
    Time heard_at;  // from the manager
    disk::SharedCut cut{};
  };

  Task<> take_part(Key key, std::shared_ptr<OwnedDisk> owned);
  Task<> abandon_once_silent(Key key);

  Env& env_;
  OwnedDisks& disks_;
  std::map<Key, Part> parts_;
  TaskGroup tasks_;
};

}  // namespace millpond::host
