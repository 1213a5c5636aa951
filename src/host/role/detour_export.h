// One NBD connection to a disk whose detour is stuck. It reads and trims, and closes once the
// detour is over.
#pragma once

#include "host/role/disk_export.h"

namespace millpond::host {

class DetourExport final : public DiskExport {
 public:
  DetourExport(std::shared_ptr<OwnedDisk> owned, Clients& clients,
               std::shared_ptr<Clients::Use> use, std::unique_ptr<disk::SnapshotReader> contents)
      : DiskExport(std::move(owned), clients, std::move(use)), contents_(std::move(contents)) {}

  Task<Rope> read(uint64_t offset, uint32_t length) override {
    return read_piece(offset, length, {});
  }
  bool try_read(uint64_t /*offset*/, uint32_t /*length*/, nbd::Ticket /*ticket*/) override {
    return false;
  }
  Task<Rope> read_piece(uint64_t offset, uint32_t length, nbd::Place place) override;
  Task<std::vector<nbd::Run>> allocation(uint64_t offset, uint64_t length) override;

  Task<> write(uint64_t /*offset*/, Bytes /*data*/) override { return disk().refuse_on_detour(); }
  bool try_write(uint64_t /*offset*/, Bytes& /*data*/, nbd::Ticket /*ticket*/) override {
    return false;
  }
  Task<> write_piece(uint64_t /*offset*/, Bytes /*data*/, nbd::Place /*place*/) override {
    return disk().refuse_on_detour();
  }
  Task<> zero(uint64_t offset, uint64_t length) override {
    return as_writer(disk().zero(offset, length));
  }

 private:
  const std::unique_ptr<disk::SnapshotReader> contents_;  // null if the disk has them
};

}  // namespace millpond::host
