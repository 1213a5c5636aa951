// Where two snapshots may differ, at a cost that follows what was written between them.
#pragma once

#include "host/disk/snapshot_reader.h"

namespace millpond::disk {

// Calls throw kNotFound once either snapshot has been removed and cleaned.
class SnapshotDiff : public nbd::Bitmap {
 public:
  SnapshotDiff(Context& context, pb::Snapshot snapshot, pb::Snapshot base)
      : env_(context.env),
        snapshot_(context, std::move(snapshot)),
        base_(context, std::move(base)) {
    base_.use_only_maps();
  }

  // Waits until both are destaged.
  Task<> open() { return reload(nullptr); }
  Task<std::vector<nbd::Run>> changes(uint64_t offset, uint64_t length) override;

  // For with_fresh_view.
  const std::shared_ptr<const LayerView>& view() const { return snapshot_.view(); }
  Task<> reload(std::shared_ptr<const LayerView> stale);

 private:
  Env& env_;
  SnapshotReader snapshot_;
  SnapshotReader base_;
};

}  // namespace millpond::disk
