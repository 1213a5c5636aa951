// Keeps out the programs that are too old for this cluster.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "manager/membership/overview.h"

namespace millpond::manager {

// One whose level is too low cannot register. But 0.4.0 to 0.6.0 state the same level, so one of
// that level is called once it has registered, and refused from then on if the call shows its age.
// An old manager cannot read the cluster's record once that has the level: see meta::add_checksum.
class OldPrograms {
 public:
  OldPrograms(rpc::Network& network, meta::Store& store, Roster& roster, Overview& overview);

  // These throw with the step to take.
  void check(const pb::Heartbeat& heartbeat) const;
  void check(const pb::CommitRequest& commit) const;
  // Such as "node a".
  std::set<std::string> refused() const;

 private:
  // One run of a program: a node's boot, or a host's session in decimal.
  using Run = std::string;
  struct Program {
    enum class Age : uint8_t { kUnknown, kSupported, kTooOld };
    std::string name;
    std::string address;
    Age age = Age::kUnknown;
  };

  void check(const Run& run) const;
  void check_level(std::string_view role, const std::string& name, uint32_t level) const;
  void follow_roster();
  Task<> watch();
  Task<> keep_level_on_record();
  Task<> record_level(uint32_t level);
  Task<> judge(Program& program);

  rpc::Network& network_;
  meta::Client meta_;
  Roster& roster_;
  Overview& overview_;
  std::map<Run, Program> programs_;  // those on record at the oldest level or below
  bool any_too_old_ = false;
  TaskGroup tasks_;
};

}  // namespace millpond::manager
