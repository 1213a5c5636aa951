// Starting a member of etcd safely.
//
// Raft assumes that a member never forgets a vote or an entry, and nothing on a member's disk shows
// that the disk is an old copy. So whenever the other members have a quorum without it, a member
// starts afresh as a learner, and gets its vote back only once it has caught up. When they have
// none, as after a power cut, the members compare their disks first: see roll_call.h.
//
// A member gives up its own copy only for one that two others have: see comparison.h.
#pragma once

#include <string>
#include <vector>

#include "manager/etcd/options.h"
#include "runtime/rpc/network.h"

namespace millpond::etcd {

struct MemberAddress {
  std::string name;
  std::string client;  // "HOST:PORT"
  std::string peer;    // "HOST:PORT"
};

// The value of etcd's --initial-cluster.
std::string initial_cluster(const std::vector<MemberAddress>& members);

struct MemberOptions {
  // Throws kInvalid if it is not among `members`.
  const MemberAddress& self() const;

  std::string name;
  std::string directory;               // for its data
  std::vector<MemberAddress> members;  // all of them, with this one
  Credentials credentials;             // this member's
  std::string token;                   // unique to the cluster
  // Whether this member knows of no time when it was in a quorum. It starts with no data and no
  // quorum to join only if the same is true of all: otherwise it could help to elect a member that
  // lacks committed entries.
  bool founding = true;
};

struct Start {
  std::vector<std::string> arguments;  // to run etcd with, without argv[0]
  uint64_t learner = 0;                // the id under which it has been admitted, if it rejoins
  // Flags for one that must not lead, or vote freely, before it has caught up. Run it first with
  // these, until await_member returns. If that takes kLongestFollowing, stop it and prepare it
  // again.
  std::vector<std::string> following = {};
  // The others' copies differ, so it starts from its own disk, to show which is sound. First run it
  // with kFollowingFlags and kTrialFlag until its log grows, and then ask Shelf::end_trial.
  bool on_trial = false;
};

inline const std::vector<std::string> kFollowingFlags{"--election-timeout=50000",
                                                      "--initial-election-tick-advance=false"};
// No manager finds it there.
inline constexpr const char* kTrialFlag = "--listen-client-urls=https://127.0.0.1:0";
inline constexpr Duration kLongestFollowing = 20s;

// Call before each start of a member.
// Waits until the others have a quorum, or need this member's disk. Throws kBusy if it runs.
Task<Start> prepare_member(rpc::Network& network, MemberOptions options);

// In place of that, for a recovery: sets its data aside, and has it found an empty cluster with any
// majority that is given the same `id`. See fresh_start.h.
Start prepare_fresh_start(Env& env, MemberOptions options, uint64_t id);

// Call once the member has been started. Returns when it votes and the cluster has a quorum,
// promoting it if it is a learner. Waits as long as that takes.
Task<> await_member(Env& env, MemberOptions options);

}  // namespace millpond::etcd
