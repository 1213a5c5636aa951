// One NBD connection to a disk whose detour is stuck. It reads, and closes once the detour is over.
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
  Task<Rope> read_piece(uint64_t offset, uint32_t length, nbd::Place place) override {
    if (!contents_) co_return co_await disk().read(offset, length, {place.before, place.after});
    co_await disk().admit_past_detour(length, {place.before, place.after});
    co_return co_await contents_->read(offset, length);
  }
  Task<std::vector<nbd::Run>> allocation(uint64_t offset, uint64_t length) override {
    if (!contents_) co_return co_await disk().allocation(offset, length);
    co_await disk().admit_past_detour(0, {});
    co_return co_await contents_->allocation(offset, length);
  }

  Task<> write(uint64_t /*offset*/, Bytes /*data*/) override { return disk().refuse_on_detour(); }
  Task<> write_piece(uint64_t /*offset*/, Bytes /*data*/, nbd::Place /*place*/) override {
    return disk().refuse_on_detour();
  }
  Task<> zero(uint64_t /*offset*/, uint64_t /*length*/) override {
    return disk().refuse_on_detour();
  }

 private:
  const std::unique_ptr<disk::SnapshotReader> contents_;  // null if the disk has them
};

}  // namespace millpond::host
