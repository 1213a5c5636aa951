// The nodes' copy of the store's history, as one manager sees to it.
//
// A revision *counts* once it and all before it are on the drives of nodes in `copies` failure
// domains. One domain more holds the copy, so that the loss of a node delays nothing. Every manager
// ranks the nodes alike, and takes the first that work, so replacing a holder needs no commit.
// manager/store/voters.h says on which nodes a revision may count.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "manager/history/holder.h"
#include "manager/membership/notaries.h"
#include "manager/store/memo_keeper.h"
#include "manager/store/voters.h"
#include "protocol/admin/admin.pb.h"
#include "protocol/cluster/directory.h"

namespace millpond::manager {

// Whether its sender may go on to fence an owner, release a log or use a term.
bool may_lead_to_deletion(const pb::CommitRequest& request);

class History {
 public:
  struct Parts {
    rpc::Network& network;
    meta::Store& etcd;  // below `store`, and so without waits
    WatchedStore& store;
    Roster& roster;
    const Liveness& liveness;
    Notaries& notaries;
    const cluster::Directory& directory;
    MemoKeeper& memo;
  };
  explicit History(Parts parts);

  // Waits until that state counts. Throws kUnavailable after some seconds. While too few nodes
  // answer it throws at once if the caller `needs_copy`, and lets others go on: nodes must be able
  // to register, and operators to look. False if it lets one go on, or there is no copy yet.
  Task<bool> await(pb::Sight sight, bool needs_copy);
  // Waits some seconds for that, whoever is up, and returns whether it has come about.
  Task<bool> insist(pb::Sight sight);
  // As `await`, but it goes on without the copy only once it has seen that too few nodes run for
  // one. Nodes that are slow, or have yet to register, are waited for. False if it has gone on so.
  Task<bool> await_unless_nodes_are_down(pb::Sight sight);

  // Throws kNoSpace unless the copy has room for more records. Every removal must pass through it.
  void require_room() const;

  uint32_t leap() const { return parts_.store.leap(); }

  // Adds a problem while the copy lacks a domain, or a node keeps one that was passed over.
  void describe(pb::ClusterStatus& status) const;

 private:
  Task<> run();
  Task<> begin(pb::Sight sight);
  Task<> tick(pb::Sight sight);
  Task<> record_first_copy();
  Task<> follow_roster();
  Task<> keep_memo();
  Task<> drop_old_copies();
  Task<> find_later_copies();
  Task<> refute(pb::Sight sight);

  std::vector<const pb::Node*> ranked_nodes() const;
  void choose_holders();
  void watch_lineup();
  bool may_fill() const;
  bool may_fill_once_up(const NodeFilter& comes_up) const;
  bool is_copy_coming() const;
  bool is_pool_spent() const;
  void count();
  size_t domains_of(const std::function<bool(const Holder&)>& counts) const;
  bool are_enough(const std::function<bool(const Holder&)>& counts) const;
  bool has(const pb::Sight& sight) const;
  bool is_in_leap(const pb::Sight& sight) const;
  void want(Revision revision);

  Parts parts_;
  Env& env_;
  std::unique_ptr<Holder::Source> source_;  // for the store's present leap
  std::map<BootId, Holder> holders_;
  size_t needed_ = 1;                           // domains
  size_t voters_needed_ = 0;                    // likewise
  size_t answering_ = 0;                        // domains, when the holders were last chosen
  bool enough_answer_ = false;                  // then
  std::vector<std::string> with_later_copies_;  // nodes
  Revision counted_ = 0;
  uint64_t lineup_ = 0;                       // a digest of who may hold a copy
  std::optional<pb::Memo::Counted> unnoted_;  // a state with that, until the memo has it
  Revision on_enough_ = 0;                    // it counts, or will once the memo has been written
  bool has_stand_ins_ = false;                // fewer voters are awaited than older states suppose
  Condition memo_due_;
  bool is_recorded_ = false;  // in the store: see cluster::history_key
  bool is_awaited_ = false;
  Time enough_at_;  // when the copy was last current in enough domains, or not yet due
  Condition hurry_;
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace millpond::manager
