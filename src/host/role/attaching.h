// Making attachments on this host, for an operator's command or for a VM on its machine. Owned by
// the host's thread.
#pragma once

#include "host/role/clients.h"

namespace millpond::host {

class Attaching {
 public:
  Attaching(rpc::Network& network, cluster::Uplink& uplink, disk::Context& context,
            OwnedDisks& disks, Clients& clients)
      : network_(network), uplink_(uplink), context_(context), disks_(disks), clients_(clients) {}

  // See protocol/control/host_methods.h. The first is for an order that has a `seen_term`.
  Task<pb::Attached> attach(pb::AttachOrder order);
  // `pid` is what pid_of() gave as the order came.
  Task<pb::VmAttached> attach_vm(pb::VmOrder order, uint32_t pid);
  uint32_t pid_of(const pb::VmOrder& order) const {
    return context_.env.read_pid_file(order.pid_file());
  }
  Task<pb::VmAttached> expect_vm(pb::VmOrder order, uint32_t pid);
  Task<> confirm_vm(pb::VmOrder order);
  Task<pb::PendingMigration> keep_vm(pb::VmOrder order);
  Task<> vouch_for_vm(pb::VmOrder order);
  Task<pb::Done> unplug_from_vm(pb::VmOrder order);
  Task<> release_vm(pb::VmOrder order);

 private:
  Task<pb::Disk> bring(pb::AttachOrder order, OwnedDisks::Edit edit);
  Task<pb::VmAttached> try_attach_vm(const pb::VmOrder& order, const pb::Attachment& attachment,
                                     uint32_t pid);
  Task<> make_next(pb::Disk disk, const pb::VmOrder& order, pb::Attachment attachment,
                   uint32_t pid);
  void check_in_time(const pb::VmOrder& order, uint32_t pid) const;

  rpc::Network& network_;
  cluster::Uplink& uplink_;
  disk::Context& context_;
  OwnedDisks& disks_;
  Clients& clients_;
};

}  // namespace millpond::host
