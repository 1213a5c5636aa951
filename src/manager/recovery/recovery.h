// `metadata recover`: the one remedy for an etcd that is empty, or has gone back in time.
//
// A revision counts once nodes in `copies` failure domains have it. So when the nodes of all
// domains but `copies - 1` have shut out the old store, no more of its revisions can come to count,
// and the longest history among them has every one that did.
#pragma once

#include "manager/membership/liveness.h"
#include "manager/membership/watched_store.h"
#include "protocol/admin/recovery.pb.h"
#include "runtime/io/sync.h"
#include "runtime/rpc/network.h"

namespace millpond::manager {

class Copies;
class Filling;

class Recovery {
 public:
  // `etcd` is the store below all that `store` adds.
  Recovery(rpc::Network& network, meta::Store& etcd, WatchedStore& store, const Liveness& liveness)
      : network_(network), env_(network.env()), etcd_(etcd), store_(store), liveness_(liveness) {}

  void route(rpc::Router& router);

 private:
  Task<pb::RecoverReply> recover(pb::RecoverRequest request);
  Task<> require_need();
  Task<> hear_enough(Copies& copies, uint32_t least_leap, bool force);
  Task<> refill(Filling& filling, pb::RecoverRequest request);
  Task<> until_copied_again();

  rpc::Network& network_;
  Env& env_;
  meta::Store& etcd_;
  WatchedStore& store_;
  const Liveness& liveness_;
  Semaphore running_{1};
};

}  // namespace millpond::manager
