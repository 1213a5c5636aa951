// Holds the cluster to its times, which virtual time measures without noise. A drill is one fault
// in a quiet cluster with quick devices, under guests that are never idle for long.
#pragma once

#include "sim/cluster/operator.h"

namespace millpond::sim {

// A node is killed, frozen, cut off or slowed: no request waits more than 100 ms. Or a host is, and
// perhaps a node with it: its disks serve on other hosts within 3 s, with no operator.
Task<> drill(Stage& stage, Operator& people);

}  // namespace millpond::sim
