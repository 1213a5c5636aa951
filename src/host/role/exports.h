// Turns the names that NBD clients ask for into disks and snapshots.
#pragma once

#include "host/nbd/export.h"
#include "host/role/holds.h"
#include "protocol/meta/catalog.h"

namespace millpond::host {

class Exports : public nbd::Exports {
 public:
  Exports(rpc::Network& network, cluster::Uplink& uplink, disk::Context& context,
          Attachments& attachments, Holds& holds)
      : network_(network),
        uplink_(uplink),
        context_(context),
        attachments_(attachments),
        holds_(holds) {}

  Task<Names> list() override;
  Task<nbd::ExportInfo> describe(std::string name) override;
  Task<std::unique_ptr<nbd::Export>> open(std::string name, Peer peer) override;
  // A snapshot can be compared with any other: SNAPSHOT of the same disk, or DISK@SNAPSHOT.
  Task<std::vector<std::string>> list_bitmaps(std::string name) override;
  Task<std::unique_ptr<nbd::Bitmap>> open_bitmap(std::string name, std::string base) override;

  // Makes the open snapshots look whether they still exist.
  void recheck_snapshots() { snapshots_changed_.notify_all(); }

 private:
  struct Found {
    pb::Disk record;
    Revision revision = 0;
    bool from_memory = false;  // the metadata is out of reach
  };

  Task<Names> read_names();
  Task<Found> find_disk(std::string name, bool or_from_memory = true);
  Task<pb::Snapshot> find_snapshot(meta::ExportName name);
  Task<pb::Snapshot> find_snapshot_though_renamed(meta::ExportName name);
  bool opens_from_memory(const pb::Disk& disk, Arrival arrival) const;
  Task<std::unique_ptr<nbd::Export>> open_disk(std::string name, Arrival arrival);
  Task<std::shared_ptr<Holds::Use>> begin_use(pb::Disk disk, Arrival arrival);
  Task<std::unique_ptr<nbd::Export>> open_from_memory(pb::Disk disk, Arrival arrival);
  Task<std::unique_ptr<nbd::Export>> visit(Found seen, Arrival arrival);
  Task<std::unique_ptr<nbd::Export>> join(Found seen, Arrival arrival,
                                          std::shared_ptr<Holds::Use> use, Promise<> unwanted);
  Task<std::unique_ptr<nbd::Export>> serve(std::shared_ptr<Attachment> attachment,
                                           std::shared_ptr<Holds::Use> use);

  rpc::Network& network_;
  cluster::Uplink& uplink_;
  disk::Context& context_;
  Attachments& attachments_;
  Holds& holds_;
  Condition snapshots_changed_;
  Semaphore listing_;
  std::shared_ptr<std::optional<Result<Names>>> next_list_;  // which has not been begun
};

}  // namespace millpond::host
