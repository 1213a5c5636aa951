// The metadata store, as everything in a manager and behind it uses it.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "manager/store/follower.h"
#include "manager/store/unheard.h"
#include "protocol/meta/lineage.h"
#include "protocol/meta/records.pb.h"
#include "protocol/meta/store.h"
#include "runtime/base/ids.h"
#include "runtime/io/env.h"
#include "runtime/io/sync.h"

namespace millpond::manager {

// Passes requests on, and learns from them whether the store is in reach, when the roster's records
// change, and whether the store has gone back in time. If it has, or has been emptied or replaced,
// no request gets through until it has been recovered: see manager/recovery/recovery.h. After a
// recovery that may lack changes, none does until its counters have leapt and
// Cluster.deletion_stopped is set, so whoever reads that flag with the other records is safe.
//
// Only the nodes can tell a manager that starts whether the store has gone back. So it serves
// nothing until enough of them have, or another manager serves.
class WatchedStore : public meta::Store {
 public:
  // With `was_founded`, an empty store is never taken for a new cluster's.
  WatchedStore(Env& env, meta::Store& store, uint32_t copies, bool was_founded)
      : env_(env), store_(store), copies_(copies), was_founded_(was_founded) {}

  Task<pb::ReadReply> read(pb::ReadRequest request) override;
  Task<pb::CommitReply> commit(pb::CommitRequest request) override;
  Task<std::optional<Keys>> changed_keys(pb::ChangeQuery query) override {
    return follower_.changed_keys(std::move(query));
  }
  Task<pb::Changes> changes(int64_t after) override { return follower_.changes(after); }
  Task<std::vector<Member>> members() override { return store_.members(); }
  Task<pb::DerivedKeys> derive_keys(pb::KeyNames names) override {
    return ask_for_keys(std::move(names));
  }

  // One attempt to read the Cluster record, creating it or stopping deletion if that is due. No
  // other request is served before the first that succeeds.
  Task<> inspect();
  // Another process has seen that cluster's store at this revision, after that leap.
  void hear_of(uint64_t cluster, uint32_t leap, Revision revision);
  // An earlier run of this manager has seen it so. That holds only against a store of that leap:
  // one of a lower leap may have been recovered without this machine.
  void remember(uint64_t cluster, uint32_t leap, Revision revision);
  // A node has just said that its pool is of that cluster. While it does, no other is founded or
  // served that has no node: this manager's files may be too old to show that there was one.
  void hear_of_pool(uint64_t cluster) {
    if (cluster != 0) pools_heard_[cluster] = env_.now();
  }
  // The nodes' copy has that revision.
  void note_copied(Revision revision) { copied_ = revision; }
  // These two are as of the last inspection.
  uint32_t leap() const { return seen_.leap(); }
  bool needs_recovery() const { return needs_recovery_; }
  // That this or any other process is known to have seen.
  uint32_t last_leap() const { return std::max({leap(), heard_.leap(), to_pass_.value_or(0)}); }

  // As of the last inspection. Nothing while the store is in doubt.
  std::optional<pb::Sight> sight() const;
  // It has lost something that it had in the present leap.
  void doubt(std::string_view evidence) { suspect(evidence, leap()); }

  // The nodes for whose word it waits.
  const std::vector<std::string>& unheard() const { return unheard_; }
  // Its next start does not wait for these, if it is waiting now.
  void excuse_unheard(const std::vector<std::string>& nodes) {
    if (!unheard_.empty()) excused_.insert(nodes.begin(), nodes.end());
  }
  void excuse_unheard() { excuse_unheard(unheard_); }
  // From now on, as with `was_founded`.
  void expect_cluster() { was_founded_ = true; }
  // Whether a process that states this id belongs to another cluster than the store's.
  bool is_foreign(uint64_t cluster) const {
    return cluster != 0 && cluster_.id() != 0 && cluster != cluster_.id();
  }

  // For a reader that polls, and can do with a revision that is a second old: it then costs etcd
  // nothing. That has every commit of this manager. Zero, for the latest, while etcd is silent.
  Revision lately() const;
  const Follower& follower() const { return follower_; }

  // Why the store cannot be used, once reads have been failing for a moment.
  std::optional<std::string> outage() const;

  // Called with its revision after a commit to a node, host or group; with zero if unanswered.
  std::function<void(Revision)> on_roster_change;
  // See History::await. No answer that rests on that state is given before it returns.
  std::function<Task<bool>(pb::Sight, bool needs_copy)> await_copy;
  // See Notaries. Until there is a copy, no change is answered before the first. And no start is
  // made before the second.
  std::function<Task<>(pb::Sight)> have_nodes_remember;
  std::function<Task<Sights>(std::vector<pb::Node>)> ask_what_nodes_remember;
  std::function<bool()> another_manager_serves;
  std::function<Task<pb::DerivedKeys>(pb::KeyNames)> ask_for_keys;

 private:
  // What an inspection reads.
  struct Found : meta::Standing {
    meta::Versioned<pb::Cluster> cluster;
    bool is_being_filled = false;
    uint64_t store_id = 0;
  };

  Task<pb::ReadReply> read_through_follower(pb::ReadRequest request);
  Task<pb::ReadReply> read_and_compare(pb::ReadRequest request);
  Task<> require_copied(pb::ReadRequest request, Revision revision,
                        std::function<bool(const pb::ReadReply&)> is_same);
  Task<> settle_cluster();
  Task<Found> find();
  Task<bool> has_displaced_a_cluster(const Found& found);
  Task<> weigh(const Found& found, std::vector<pb::Sight> sights);
  Task<> tell_other_managers(const Found& found);
  // Throws kUnavailable if too few have answered.
  Task<bool> is_refuted_by_nodes(const Found& found);
  Task<> record_start(Found found);
  void trust(Found found);
  void distrust();
  // The store needs a recovery, which leaps past `leap`.
  void suspect(std::string_view evidence, uint32_t leap);
  void check_may_serve(uint64_t cluster) const;
  [[noreturn]] void await_recovery(std::string_view why);

  Env& env_;
  meta::Store& store_;
  uint32_t copies_;
  bool was_founded_;
  Follower follower_{env_, store_};  // runs while the store is trusted

  pb::Cluster cluster_;  // as last inspected
  pb::Sight seen_;       // then
  pb::Sight heard_;      // the latest that another process has told of
  pb::Sight remembered_;
  std::map<uint64_t, Time> pools_heard_;  // by cluster
  std::vector<std::string> unheard_;
  std::set<std::string> excused_;
  bool has_leapt_ = false;  // its next start waits for no node
  bool needs_recovery_ = false;
  Semaphore inspecting_{1};
  Promise<pb::ReadReply> next_lineage_;  // of the inspection that has yet to ask etcd
  bool started_ = false;                 // the lineage has this manager's start
  Revision highest_ = 0;                 // that the store is known to have reached
  Revision copied_ = 0;
  std::optional<uint32_t> to_pass_;  // it went back, and needs a later leap than this
  bool store_noticed_ = false;       // ReadReply.went_back, which stays set, has been acted on
  std::optional<Revision> trusted_;  // reads from here on see the flag if it is due
  Time last_read_ = Time::min();     // with success
  Time inspected_ = Time::min();     // likewise
  std::string last_failure_ = "it has not answered yet";
};

}  // namespace millpond::manager
