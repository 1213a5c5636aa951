// The hosts that have renewed their leases at a log lately, by session. Belongs to the log's
// thread.
#pragma once

#include <absl/container/btree_map.h>

#include "protocol/cluster/cluster.pb.h"
#include "protocol/log/protocol.h"
#include "runtime/base/ids.h"
#include "runtime/base/units.h"

namespace millpond::logstore {

class Sessions {
 public:
  // The host is alive and appending, though it has not renewed.
  void note_life(SessionId session, Time now);
  void note_renewal(const pb::RenewRequest& request, Time now);
  // Whether the host cannot release records for want of a manager, while another can. What it
  // stored in a log that is short of room would be taken from that other.
  bool must_yield(const pb::RenewRequest& request, Time now) const;
  // Whether another host with disks here hears a manager.
  bool has_rival(SessionId session, Time now) const;
  // Of all the sessions whose leases have not run out.
  uint64_t weight(Time now) const;
  // Of those among them that have not appended lately.
  uint64_t spare_weight(Time now) const;
  // Adds the age of each session's last renewal. One that is left out has been silent for many
  // minutes, or since the start.
  void describe(pb::LogReport& report, Time now) const;

 private:
  struct Renewal {
    Time time;
    uint64_t weight = 0;
    Time manager_heard = Time::min();
    Time appended = Time::min();
    Time stranded = Time::min();  // when any of the host's loops last said so
  };

  absl::btree_map<SessionId, Renewal> renewals_;
  Time manager_heard_ = Time::min();  // by a host with disks here
};

}  // namespace millpond::logstore
