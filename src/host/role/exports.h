// Turns the names that NBD clients ask for into disks and snapshots.
#pragma once

#include "host/nbd/export.h"
#include "host/role/attachments.h"
#include "protocol/meta/catalog.h"

namespace millpond::host {

class Exports : public nbd::Exports {
 public:
  Exports(rpc::Network& network, disk::Context& context, Attachments& attachments)
      : network_(network), context_(context), attachments_(attachments) {}

  Task<std::vector<std::string>> list() override;
  Task<nbd::ExportInfo> describe(std::string name) override;
  Task<std::unique_ptr<nbd::Export>> open(std::string name) override;
  // A snapshot can be compared with any other: SNAPSHOT of the same disk, or DISK@SNAPSHOT.
  Task<std::vector<std::string>> list_bitmaps(std::string name) override;
  Task<std::unique_ptr<nbd::Bitmap>> open_bitmap(std::string name, std::string base) override;

  // Makes the open snapshots look whether they still exist.
  void recheck_snapshots() { snapshots_changed_.notify_all(); }

 private:
  Task<meta::Versioned<pb::Disk>> find_disk(std::string name);
  Task<pb::Snapshot> find_snapshot(meta::Path path);
  Task<std::unique_ptr<nbd::Export>> open_disk(std::string name);
  Task<std::unique_ptr<nbd::Export>> join(DiskId id, Revision seen, uint64_t migration,
                                          Promise<> unwanted);
  void check_not_barred(const pb::Disk& disk) const;

  rpc::Network& network_;
  disk::Context& context_;
  Attachments& attachments_;
  Condition snapshots_changed_;
};

}  // namespace millpond::host
