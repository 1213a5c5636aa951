// The hosts that have renewed their leases at a log lately, by session. Belongs to the log's
// thread.
#pragma once

#include <absl/container/btree_map.h>

#include "protocol/cluster/cluster.pb.h"
#include "runtime/base/ids.h"
#include "runtime/base/units.h"

namespace millpond::logstore {

class Sessions {
 public:
  // The host is alive, though it has not renewed.
  void note_life(SessionId session, Time now);
  // `weight` is that of the session's disks that may append.
  void note_renewal(SessionId session, uint64_t weight, Time now);
  // Of all the sessions whose leases have not run out.
  uint64_t weight(Time now) const;
  // Adds the age of each session's last renewal. One that is left out has been silent for many
  // minutes, or since the start.
  void describe(pb::LogReport& report, Time now) const;

 private:
  struct Renewal {
    Time time;
    uint64_t weight = 0;
  };

  absl::btree_map<SessionId, Renewal> renewals_;
};

}  // namespace millpond::logstore
