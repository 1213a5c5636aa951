// A manager's handlers for hosts that have only their own credential. Each checks a request, and
// passes it on to the handler that members reach directly. docs/security.md has the rules.
#pragma once

#include <functional>

#include "manager/access/commits.h"
#include "manager/access/errands.h"
#include "manager/membership/roster.h"
#include "protocol/admin/admin.pb.h"
#include "protocol/admin/lifecycle_methods.h"
#include "protocol/cluster/cluster.pb.h"
#include "runtime/rpc/network.h"

namespace millpond::access {

class Gate {
 public:
  struct Handlers {
    std::function<Task<pb::ReadReply>(pb::ReadRequest)> read;
    std::function<Task<pb::CommitReply>(pb::CommitRequest)> commit;
    std::function<Task<pb::PulseReply>(pb::Pulse)> pulse;
  };

  Gate(rpc::Network& network, manager::WatchedStore& store, manager::Roster& roster,
       rpc::Router& router, Handlers handlers);

 private:
  HostCaller admit(rpc::Connection& from, bool is_urgent = true) const;
  void check_is_ours(uint64_t cluster) const;
  Task<pb::ReadReply> read(rpc::Connection& from, pb::ReadRequest request);
  Task<pb::CommitReply> commit(rpc::Connection& from, pb::CommitRequest request);
  Task<pb::DerivedKeys> derive_keys(rpc::Connection& from, pb::KeyNames names);
  Task<pb::PulseReply> pulse(rpc::Connection& from, pb::Pulse pulse);
  Task<pb::Casualties> find_casualties(pb::CasualtiesQuery query);
  Task<pb::NeededCuts> count_needed_cuts(pb::Disk disk);
  Task<Rope> report_stops(const rpc::Router& router, rpc::Connection& from,
                          pb::VmStoppedRequest request);
  Task<Rope> attach(const rpc::Router& router, rpc::Connection& from, pb::AttachRequest request);
  Task<pb::ErrandAnswer> pass_on(rpc::Network& network, rpc::Connection& from, pb::Errand errand);
  Task<> follow_revocations();

  rpc::Trust& trust_;
  const manager::WatchedStore& store_;
  const meta::Client meta_;
  manager::Roster& roster_;
  const Handlers handlers_;
  KeyRights keys_;
  const CommitContext commits_;
  TaskGroup tasks_;
};

}  // namespace millpond::access
