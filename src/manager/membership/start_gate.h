// Keeps a manager from acting in a cluster where programs run that it cannot work beside.
#pragma once

#include "manager/membership/liveness.h"
#include "manager/membership/peers.h"
#include "protocol/meta/client.h"
#include "runtime/io/sync.h"

namespace millpond::manager {

// If the cluster's level is too low, or a host opened disks by name, nothing passes until the
// manager has listened for long enough to know that such programs have all stopped.
class StartGate final : public meta::ForwardingStore {
 public:
  // Neither `liveness` nor `peers` is used before the store has answered.
  StartGate(Env& env, meta::Store& store, const Liveness& liveness, const Peers& peers)
      : ForwardingStore(store), meta_{env, store, 0s}, liveness_(liveness), peers_(peers) {}

  Task<pb::ReadReply> read(pb::ReadRequest request) override;
  Task<pb::CommitReply> commit(pb::CommitRequest request) override;
  Task<std::vector<Member>> members() override { return meta_.store.members(); }

  // Throws, with the step to take, once it has found such a program.
  Task<> refusal() { co_await refusal_.get(); }

 private:
  Task<> open();
  void refuse(Error why);
  // Such as "node a". Empty if there is none.
  Task<std::string> find_old_program(meta::Reader& reader);

  meta::Client meta_;
  const Liveness& liveness_;
  const Peers& peers_;
  bool is_open_ = false;
  bool has_refused_ = false;
  Promise<> refusal_;
};

}  // namespace millpond::manager
