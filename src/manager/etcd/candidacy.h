// How far the log of a running member goes. etcd tells that only to its peers, when it stands for
// election, which a member with no leader does at least every two seconds.
#pragma once

#include <optional>

#include "manager/etcd/member.h"
#include "manager/etcd/wal.h"

namespace millpond::etcd {

struct Candidate {
  Position last;
  std::string certificate;  // as PEM
};

// Listens for a few seconds to what the member `id` at `peer` sends to the owner of `own`, which
// must not be running. Sends it nothing. Gives nothing if it does not stand meanwhile.
Task<std::optional<Candidate>> hear_candidate(Env& env, Credentials credentials, Log own,
                                              std::string peer, uint64_t id);

}  // namespace millpond::etcd
