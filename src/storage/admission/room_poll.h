// Keeps a RoomLedger informed while no manager sends views, by asking the nodes for the figures
// that a view would have. Belongs to the ledger's thread.
//
// Every host with disks must do so, even an idle one: its part shrinks as the others write.
#pragma once

#include <functional>

#include "runtime/io/task_group.h"
#include "runtime/rpc/network.h"
#include "storage/admission/room_ledger.h"

namespace millpond::admission {

class RoomPoll {
 public:
  RoomPoll(rpc::Network& network, const cluster::Directory& directory, RoomLedger& ledger,
           std::function<bool()> has_disks);

 private:
  Task<> run();
  Task<> poll();
  Task<> refresh(pb::NodeView& node, uint64_t& growth);

  rpc::Network& network_;
  const cluster::Directory& directory_;
  RoomLedger& ledger_;
  const std::function<bool()> has_disks_;
  TaskGroup tasks_;
};

}  // namespace millpond::admission
