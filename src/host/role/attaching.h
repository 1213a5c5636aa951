// Making attachments on this host, for an operator's command or for a VM on its machine. Owned by
// the host's thread.
#pragma once

#include <set>
#include <utility>

#include "host/role/clients.h"

namespace millpond::host {

class Attaching {
 public:
  Attaching(rpc::Network& network, cluster::Uplink& uplink, disk::Context& context,
            OwnedDisks& disks, Clients& clients)
      : network_(network), uplink_(uplink), context_(context), disks_(disks), clients_(clients) {}

  // See protocol/control/host_methods.h. The first is for an order that has a `seen_term`.
  Task<pb::Attached> attach(pb::AttachOrder order);
  // What makes an order late. It is noted as the order comes, and kept until that is answered.
  struct Arrival {
    std::string name;
    std::string pid_file;
    uint32_t pid = 0;
    meta::Processes requesters{};
    bool is_released = false;
  };
  std::shared_ptr<const Arrival> note_arrival(const pb::VmOrder& order);
  Task<pb::VmAttached> attach_vm(pb::VmOrder order, const Arrival& arrival);
  Task<pb::VmAttached> expect_vm(pb::VmOrder order, const Arrival& arrival);
  Task<> confirm_vm(pb::VmOrder order);
  Task<pb::PendingMigration> keep_vm(pb::VmOrder order);
  Task<> vouch_for_vm(pb::VmOrder order);
  Task<pb::Done> unplug_from_vm(pb::VmOrder order);
  Task<pb::Done> end_vm(pb::VmOrder order);
  // It is for the runs before it, however long it takes: a later start waits for it.
  Task<> release_vm(pb::VmOrder order);

 private:
  Task<pb::Disk> bring(pb::AttachOrder order, OwnedDisks::Edit edit);
  Task<pb::VmAttached> try_attach_vm(const pb::VmOrder& order, const pb::Attachment& attachment,
                                     const Arrival& arrival);
  Task<> make_next(pb::Disk disk, const pb::VmOrder& order, pb::Attachment attachment,
                   const Arrival& arrival);
  Task<> free_token(pb::Disk disk, const pb::VmOrder& order, const Arrival& arrival);
  Task<> end_last_run(const pb::VmOrder& order, const Arrival& arrival);
  Task<> report_stop(const pb::VmOrder& order, Revision revision);
  Task<> try_release_vm(pb::VmOrder order);
  Task<> outlast_releases(const Arrival& arrival);
  bool has_exited(const pb::Process& requester) const;
  void check_in_time(const Arrival& arrival) const;

  rpc::Network& network_;
  cluster::Uplink& uplink_;
  disk::Context& context_;
  OwnedDisks& disks_;
  Clients& clients_;
  std::vector<std::weak_ptr<Arrival>> arrivals_;
  std::multiset<std::pair<std::string, std::string>> releases_;  // under way, by name and pid file
  Condition release_ended_;
};

}  // namespace millpond::host
