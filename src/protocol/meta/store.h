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
// The longest that a commit which can wait is held back for company.
inline constexpr Duration kLeisure = 250ms;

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

  // Some of the revisions that follow `after`, of which the caller knows that there are some. Only
  // managers are told. Throws kStale if they are no longer kept. etcd may leave some out.
  virtual Task<pb::Changes> changes(int64_t /*after*/) {
    throw Error(Code::kStale, "this store keeps no history");
    co_return {};
  }

  // The keys that records name, for keys::Ring. A manager derives them: etcd never sees one.
  virtual Task<pb::DerivedKeys> derive_keys(pb::KeyNames /*names*/) {
    throw Error(Code::kNoKey, "only hosts and managers are given keys");
    co_return {};
  }

  // Has a manager run casualties_to_remove, since a host may not read every record that it needs.
  // Nothing if there is no manager to do that.
  virtual Task<std::optional<pb::Casualties>> find_casualties(pb::CasualtiesQuery /*query*/) {
    co_return std::nullopt;
  }

  // Likewise for count_needed_cuts.
  virtual Task<std::optional<pb::NeededCuts>> count_needed_cuts(pb::Disk /*disk*/) {
    co_return std::nullopt;
  }

  struct Member {
    std::string address;
    bool up = false;                          // it votes, in a quorum
    std::vector<std::string> unreached = {};  // the others that are up, and that it has no link to
  };
  // Asks each of the servers behind the store, if it knows them. Throws nothing.
  virtual Task<std::vector<Member>> members() { co_return {}; }
};

// For a store that adds something to the reads or commits of another.
class ForwardingStore : public Store {
 public:
  explicit ForwardingStore(Store& store) : store_(store) {}

  Task<pb::ReadReply> read(pb::ReadRequest request) override {
    return store_.read(std::move(request));
  }
  Task<pb::CommitReply> commit(pb::CommitRequest request) override {
    return store_.commit(std::move(request));
  }
  Task<std::optional<Keys>> changed_keys(pb::ChangeQuery query) override {
    return store_.changed_keys(std::move(query));
  }
  Task<pb::Changes> changes(int64_t after) override { return store_.changes(after); }
  Task<pb::DerivedKeys> derive_keys(pb::KeyNames names) override {
    return store_.derive_keys(std::move(names));
  }

 private:
  Store& store_;
};

}  // namespace millpond::meta
