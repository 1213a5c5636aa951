// Turns the names that NBD clients ask for into disks and snapshots.
#pragma once

#include "host/nbd/export.h"
#include "host/role/clients.h"
#include "host/role/readers.h"
#include "host/role/snapshot_limits.h"
#include "protocol/meta/catalog.h"

namespace millpond::host {

class Exports : public nbd::Exports {
 public:
  Exports(rpc::Network& network, cluster::Uplink& uplink, disk::Context& context, OwnedDisks& disks,
          Clients& clients)
      : network_(network),
        uplink_(uplink),
        context_(context),
        disks_(disks),
        clients_(clients),
        readers_(context) {}

  Task<nbd::ExportInfo> describe(std::string name, Peer peer) override;
  Task<std::unique_ptr<nbd::Opened>> open(std::string name, Peer peer) override;
  // A snapshot can be compared with SNAPSHOT of the same disk, with DISK@SNAPSHOT if it descends
  // from that, and with any other by a name that would open it.
  Task<std::vector<std::string>> list_bitmaps(std::string name, Peer peer) override;
  Task<std::unique_ptr<nbd::Bitmap>> open_bitmap(std::string name, std::string base,
                                                 Peer peer) override;

  Readers& readers() { return readers_; }
  // Makes the open snapshots look whether they still exist.
  void recheck_snapshots() { snapshots_changed_.notify_all(); }

  std::function<Task<>(DiskId)> fence_gone_clients;  // as nbd::Server's

 private:
  struct Found {
    pb::Disk record;
    Revision revision = 0;
    bool from_memory = false;   // the metadata is out of reach
    bool is_unchecked = false;  // from memory too, but the opening's commit will compare it
  };

  Caller identify(const std::string& name, Peer peer) const;
  Task<Found> find_disk(std::string name, bool or_from_memory = true);
  std::optional<Found> recall_disk_for(const Caller& caller) const;
  Task<Found> find_disk_for(const Caller& caller);
  Task<pb::Snapshot> find_snapshot(meta::ExportName name);
  Task<pb::Snapshot> find_snapshot_though_renamed(meta::ExportName name);
  Task<pb::Snapshot> find_snapshot_for(Caller caller);
  Task<pb::Snapshot> find_base(Caller caller, pb::Snapshot snapshot, std::string text);
  bool opens_from_memory(pb::Disk disk, const Caller& caller) const;
  Task<std::shared_ptr<Clients::Use>> begin_use(const Caller& caller, Found& seen);
  Task<std::unique_ptr<nbd::Export>> open_disk(const Caller& caller);
  Task<std::unique_ptr<nbd::Export>> serve(std::shared_ptr<Clients::Use> use,
                                           std::shared_ptr<OwnedDisk> owned);

  rpc::Network& network_;
  cluster::Uplink& uplink_;
  disk::Context& context_;
  OwnedDisks& disks_;
  Clients& clients_;
  Readers readers_;
  SnapshotLimits snapshot_limits_{context_.meta};
  Condition snapshots_changed_;
};

}  // namespace millpond::host
