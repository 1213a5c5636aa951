// An operator who has erased a node's log runs `node replace`.
#pragma once

#include <set>

#include "protocol/admin/client.h"
#include "runtime/io/task_group.h"
#include "sim/cluster/cluster.h"

namespace millpond::sim {

class LogReplacer {
 public:
  LogReplacer(Env& env, Cluster& cluster, admin::Client& admin);

  std::set<const Member*> left_waiting;  // their logs are only not mounted
  std::set<const Member*> given_up;      // their pools are gone too, whatever only those had

 private:
  Task<> run();
  bool waits(const Member& node, size_t drive);

  Env& env_;
  Cluster& cluster_;
  admin::Client& admin_;
  TaskGroup tasks_;
};

}  // namespace millpond::sim
