// `metadata recover`: the one remedy for an etcd that is lost, damaged or out of date.
//
// A revision counts once nodes in `copies` failure domains have it. So when the nodes of all
// domains but `copies - 1` have shut out the old store, no more of its revisions can come to count,
// and the longest history among them has every one that did.
//
// Their copy outranks everything else: a backup is taken only where they can show nothing better.
//
// It acts only while its operator waits. Once it is withdrawn, or its client is gone, it stops
// where it is.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "manager/commands/requesters.h"
#include "manager/membership/liveness.h"
#include "manager/store/memo_keeper.h"
#include "manager/store/watched_store.h"
#include "protocol/admin/recovery.h"
#include "runtime/io/sync.h"
#include "runtime/io/task_group.h"
#include "runtime/rpc/network.h"

namespace millpond::manager {

class Recovery {
 public:
  // `etcd` is the store below all that `store` adds.
  Recovery(rpc::Network& network, meta::Store& etcd, WatchedStore& store, const Liveness& liveness,
           Requesters& requesters, MemoKeeper& memo, std::string address,
           std::vector<std::string> managers)
      : network_(network),
        env_(network.env()),
        etcd_(etcd),
        store_(store),
        liveness_(liveness),
        requesters_(requesters),
        memo_(memo),
        address_(std::move(address)),
        managers_(std::move(managers)) {}

  void route(rpc::Router& router);

 private:
  struct Run;

  Task<pb::AdminDone> take_offer(pb::BackupRecords records);
  Task<> forget_offer_later();
  Task<pb::Memo> show_memo(pb::Memo question);
  Task<pb::FreshStart> tell_member(pb::FreshStart question);
  Task<pb::RecoverReply> recover(pb::RecoverRequest request);
  Task<pb::AdminDone> withdraw(pb::RecoveryWithdrawal withdrawal);
  // These throw if the command is no longer wanted. The first cancels `work` then.
  Task<> while_wanted(const Run& run, Task<> work);
  Task<> until_withdrawn(const Run& run);
  Task<> until_abandoned(const Run& run);
  Task<> confirm(const Run& run);
  Task<> prepare(Run& run);
  Run begin(pb::RecoverRequest request) const;
  Task<> start_etcd_afresh(Run& run);
  Task<> require_need(Run& run);
  Task<bool> finds_later_copy(Run& run);
  Task<> hear_enough(Run& run, uint32_t least_leap);
  Task<> refill(Run& run);
  Task<> until_served(bool needs_copy);

  rpc::Network& network_;
  Env& env_;
  meta::Store& etcd_;
  WatchedStore& store_;
  const Liveness& liveness_;
  Requesters& requesters_;
  MemoKeeper& memo_;
  std::string address_;
  std::vector<std::string> managers_;
  Semaphore running_{1};
  std::deque<uint64_t> withdrawn_;  // the last few commands
  Condition has_withdrawn_;
  pb::BackupRecords offer_;
  pb::FreshStart fresh_start_;
  TaskGroup forgetting_{env_};
};

}  // namespace millpond::manager
