// Keeps the cluster's level on record, and keeps out the programs that are below it.
#pragma once

#include <map>

#include "manager/membership/overview.h"

namespace millpond::manager {

// An older manager keeps itself out, since it cannot read the cluster's record once that has the
// level: see meta::add_checksum.
class LevelKeeper {
 public:
  LevelKeeper(Env& env, meta::Store& store, Roster& roster, Overview& overview);

  // Both throw for a program that is too old. One that sends heartbeats was only paused or cut off
  // while the cluster was thought to be stopped.
  void check(const pb::Heartbeat& heartbeat);
  void check(const pb::CommitRequest& commit) const;

 private:
  void check_level(std::string_view role, const std::string& name, uint32_t level) const;
  Task<> keep_on_record();
  Task<> record_level(uint32_t level);

  meta::Client meta_;
  Roster& roster_;
  Overview& overview_;
  std::map<SessionId, std::string> refused_hosts_;
  TaskGroup tasks_;
};

}  // namespace millpond::manager
