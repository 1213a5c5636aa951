// The managers' care of placement groups. Managers only change records and give orders: the data
// goes from node to node. Any number of managers may do this at once, and die at any step.
#pragma once

#include <functional>

#include "manager/repair/assessment.h"
#include "manager/repair/picture.h"
#include "protocol/cluster/directory.h"
#include "protocol/meta/client.h"
#include "runtime/rpc/network.h"
#include "storage/cleaner/surplus.h"

namespace millpond::repair {

struct Options {
  Duration delay = 75s;              // how long a node may be away before its copies are rebuilt
  std::function<Reports()> reports;  // called a few times a second at most
  std::function<bool()> leads;       // a hint: whether this manager should do the work now
  // The sets of logs that hosts write to first. Each is to have a group.
  std::function<Pairs()> pairs_in_use = [] { return Pairs(); };
  std::function<bool()> has_images = [] { return false; };
  // Whether a node that is down should keep its copies beyond `delay`.
  std::function<bool(NodeId)> spares = [](NodeId) { return false; };
  // Told how much of each pool a rebuild is going to take, which writers should count as used.
  std::function<void(Promised)> promise = [](const Promised&) {};
  // Told which nodes have been down for longer than `delay`, and their time away.
  std::function<void(std::set<NodeId>)> note_overdue = [](const std::set<NodeId>&) {};
  // Told which nodes' copies are to be rebuilt elsewhere.
  std::function<void(std::set<NodeId>)> note_lost = [](const std::set<NodeId>&) {};
  // Told what views should have in `passed_over`.
  std::function<void(std::string)> pass_over = [](const std::string&) {};
  // Told what the cleaner should move to other groups.
  std::function<void(cleaner::Surplus)> split = [](const cleaner::Surplus&) {};
  // Told why copying has made no progress for a while, and nothing once all of it has ended.
  std::function<void(std::string)> complain = [](const std::string&) {};
};

// Creates groups, compares returning nodes with their partners, rebuilds lost copies, empties
// draining nodes and evens out the rest. Runs until cancelled.
Task<> maintain(rpc::Network& network, cluster::Directory& directory, meta::Client meta,
                Options options);

}  // namespace millpond::repair
