// The metadata store: a versioned map of bytes. Managers reach etcd through it, every
// other role reaches a manager through it, and the simulator keeps it in memory.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/meta/store.pb.h"
#include "runtime/io/task.h"

namespace millpond::meta {

// The most ranges in a read, and the most compares, or puts and erases, in a commit.
inline constexpr int kMaxOperations = 120;

// Each call makes one attempt, and returns or throws kUnavailable within seconds.
class Store {
 public:
  virtual ~Store() = default;

  // Throws kStale if the revision asked for is no longer kept. Very rarely, a read of the latest
  // revision gives an earlier one: see Reader::certain.
  virtual Task<pb::ReadReply> read(pb::ReadRequest request) = 0;
  // After kUnavailable the commit may have been applied, or may be applied at any later time.
  // Even an empty one is ordered after all that were answered before it, and gives that revision.
  virtual Task<pb::CommitReply> commit(pb::CommitRequest request) = 0;

  // Every key that the query covers, and perhaps more, in any order. Nothing unless that is known
  // for certain, and more cheaply than by a listing. Throws nothing.
  using Keys = std::vector<std::string>;
  virtual Task<std::optional<Keys>> changed_keys(pb::ChangeQuery /*query*/) {
    co_return std::nullopt;
  }

  // The keys that records name, for keys::Ring. A manager derives them: etcd never sees one.
  virtual Task<pb::DerivedKeys> derive_keys(pb::KeyNames /*names*/) {
    throw Error(Code::kNoKey, "only hosts and managers are given keys");
    co_return {};
  }

  struct Member {
    std::string address;
    bool up = false;                          // it votes, in a quorum
    std::vector<std::string> unreached = {};  // the others that are up, and that it has no link to
  };
  // Asks each of the servers behind the store, if it knows them. Throws nothing.
  virtual Task<std::vector<Member>> members() { co_return {}; }
};

}  // namespace millpond::meta
