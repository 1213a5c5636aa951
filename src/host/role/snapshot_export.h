// One NBD connection to a snapshot.
#pragma once

#include "host/disk/snapshot_reader.h"
#include "host/nbd/export.h"
#include "protocol/meta/catalog.h"

namespace millpond::host {

class SnapshotExport : public nbd::Export {
 public:
  // `snapshots_changed` is notified when a snapshot may have been removed.
  SnapshotExport(disk::Context& context, pb::Snapshot snapshot, Condition& snapshots_changed)
      : env_(context.env), reader_(context, std::move(snapshot)), changed_(snapshots_changed) {}

  Task<> open() { return reader_.open(); }

  nbd::ExportInfo info() const override {
    return {
        .size = reader_.record().size(), .read_only = true, .id = meta::id_of(reader_.record())};
  }
  Task<Rope> read(uint64_t offset, uint32_t length) override {
    return reader_.read(offset, length);
  }
  Task<> write(uint64_t /*offset*/, Bytes /*data*/) override { refuse(); }
  Task<> zero(uint64_t /*offset*/, uint64_t /*length*/) override { refuse(); }
  Task<std::vector<nbd::Run>> allocation(uint64_t offset, uint64_t length) override {
    return reader_.allocation(offset, length);
  }

  // A manager says when a snapshot is removed, but its word may be lost.
  Task<> revoked() override {
    do {
      co_await changed_.wait_until(env_.now() + 2s);
    } while (co_await attempt(reader_.named()));
  }
  void disconnected(nbd::Parting /*parting*/) override {}

 private:
  [[noreturn]] static void refuse() { throw Error(Code::kDenied, "a snapshot is read-only"); }

  Env& env_;
  disk::SnapshotReader reader_;
  Condition& changed_;
};

}  // namespace millpond::host
