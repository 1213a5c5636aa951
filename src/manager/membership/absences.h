// How often each node has lately gone down and come back, as one manager saw it, and so how long it
// must now stay well before it is dealt hosts again.
#pragma once

#include <map>

#include "protocol/cluster/cluster.pb.h"
#include "runtime/base/ids.h"
#include "runtime/io/scheduler.h"

namespace millpond::manager {

class Absences {
 public:
  struct Record {
    uint32_t count = 0;  // with no long stay in between
    bool is_absent = false;
    Time trusted_at = Time::min();
    BootId boot;
    Time starting_until = Time::min();  // a new boot shows as down until its first heartbeat

    bool flaps(Time now) const;
    // Whether its hosts should be dealt other logs.
    bool is_to_be_left(Time now) const;
  };

  // To be given each view, and one every second or so.
  void note(const pb::ClusterView& view, Time now);

  Record of(NodeId node) const;
  // Whether half of the nodes are down or lately were, as after a power cut. The first to come back
  // must not be given all the hosts.
  bool in_outage(Time now) const { return now < outage_until_; }

 private:
  std::map<NodeId, Record> records_;
  Time outage_until_ = Time::min();
};

}  // namespace millpond::manager
