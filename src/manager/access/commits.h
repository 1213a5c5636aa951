// A host's commit, checked against the records that it replaces.
#pragma once

#include <functional>

#include "manager/access/key_rights.h"
#include "manager/membership/roster.h"
#include "runtime/rpc/network.h"

namespace millpond::access {

struct CommitContext {
  const rpc::Handshake& handshake;
  const manager::Roster& roster;
  const manager::Follower& recent;
  KeyRights& keys;
  std::function<Task<pb::CommitReply>(pb::CommitRequest)> commit;
};

// Throws kNotGiven, or as rpc::forbid. Otherwise it answers through `commit`, and sends the grants
// for a disk that the host then owns.
Task<pb::CommitReply> commit_for(HostCaller& host, pb::CommitRequest request,
                                 const CommitContext& context);

// Throws if another host is registered with that session.
void require_own_session(const HostCaller& host, const manager::Roster& roster, SessionId session);

}  // namespace millpond::access
