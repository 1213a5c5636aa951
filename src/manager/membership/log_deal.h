// Which logs each host writes to. Hosts that chose for themselves, at random, would give the
// busiest log of a large cluster twice the average load, and it would be the first to saturate.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "manager/membership/roster.h"
#include "runtime/base/ids.h"

namespace millpond::manager {

// A function of the records alone, so managers agree on it and a failure does not disturb it. It is
// only advice: any log set is safe.
class LogDeal {
 public:
  // Deals again if hosts, nodes or groups have come or gone, and says whether it did.
  bool update(const Roster::Records& records);

  // Up to `copies` first choices and then a spare, in different failure domains. The first choices
  // are the nodes of a group, so that a destage can leave its blocks where they were logged. None
  // for a host that is not registered.
  std::vector<NodeId> of(const std::string& host) const;
  // Changes whenever the deal may have.
  uint64_t tag() const { return tag_; }

 private:
  uint64_t tag_ = 0;
  std::map<std::string, std::vector<NodeId>> hands_;
};

}  // namespace millpond::manager
