// One NBD connection to a snapshot.
#pragma once

#include "host/disk/snapshot_diff.h"
#include "host/nbd/export.h"
#include "host/role/readers.h"
#include "host/role/snapshot_limits.h"
#include "protocol/meta/catalog.h"

namespace millpond::host {

class SnapshotExport : public nbd::Export {
 public:
  // `snapshots_changed` is notified when a snapshot may have been removed.
  SnapshotExport(disk::Context& context, pb::Snapshot snapshot, Condition& snapshots_changed)
      : env_(context.env), reader_(context, std::move(snapshot)), changed_(snapshots_changed) {}

  // Only one that has been opened is in the way of a removal: this may wait long for its disk's
  // log.
  Task<> open(Readers& readers, SnapshotLimits& limits, std::string tenant, Peer peer) {
    co_await reader_.open();
    allowance_ = co_await limits.of(reader_.record().disk(), std::move(tenant));
    co_await use_.emplace(readers, reader_.record(), peer).open();
  }

  nbd::ExportInfo info() const override {
    return {
        .size = reader_.record().size(), .read_only = true, .id = meta::id_of(reader_.record())};
  }
  Task<Rope> read(uint64_t offset, uint32_t length) override {
    return allowance_->limiter().is_free() ? reader_.read(offset, length)
                                           : read_in_turn(offset, length);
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
      co_await attempt(allowance_->refresh());
    } while (co_await attempt(reader_.named()));
  }
  void disconnected(nbd::Parting parting) override { use_->note_parting(parting); }

 private:
  [[noreturn]] static void refuse() { throw Error(Code::kDenied, "a snapshot is read-only"); }

  Task<Rope> read_in_turn(uint64_t offset, uint32_t length) {
    co_await allowance_->limiter().pass(admission::Limiter::kRead, 1, length);
    co_return co_await reader_.read(offset, length);
  }

  Env& env_;
  disk::SnapshotReader reader_;
  Condition& changed_;
  std::shared_ptr<SnapshotLimits::Allowance> allowance_;
  std::optional<Readers::Use> use_;
};

// Its client reads the base too.
class SnapshotBitmap : public disk::SnapshotDiff {
 public:
  using SnapshotDiff::SnapshotDiff;

  std::optional<Readers::Use> use_of_base;
};

}  // namespace millpond::host
