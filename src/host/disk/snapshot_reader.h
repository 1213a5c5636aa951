// Reads a snapshot. It needs no owner and no lease, since its contents never change.
#pragma once

#include "host/disk/allocation.h"
#include "host/disk/stack.h"

namespace millpond::disk {

class SnapshotReader {
 public:
  SnapshotReader(Context& context, pb::Snapshot snapshot)
      : context_(context), snapshot_(std::move(snapshot)), pin_([this] { return named(); }) {}
  // For a layer that need have no name. `pin` gives a reader at a revision at which it has all its
  // blocks.
  SnapshotReader(Context& context, LayerId layer, std::function<Task<meta::Reader>()> pin)
      : context_(context), pin_(std::move(pin)) {
    snapshot_.set_layer(layer);
  }

  ~SnapshotReader() { std::erase(context_.snapshot_readers, this); }

  const pb::Snapshot& record() const { return snapshot_; }

  // It will then fetch no keys, which the host may not have been given.
  void use_only_maps() { reads_data_ = false; }
  // Waits until the snapshot is destaged.
  Task<> open();
  // Has every open reader pick up the cleaner's changes to these layers.
  static Task<> catch_up(Context& context, std::map<LayerId, Revision> layers);
  // A reader at a revision at which the snapshot exists. Like every call here, it throws kNotFound
  // once the snapshot has been removed.
  Task<meta::Reader> named() const;

  Task<Rope> read(uint64_t offset, uint64_t length);
  Task<std::vector<nbd::Run>> allocation(uint64_t offset, uint64_t length);

  // For with_fresh_view.
  const std::shared_ptr<const LayerView>& view() const { return view_; }
  Task<> reload(std::shared_ptr<const LayerView> stale);

 private:
  Context& context_;
  pb::Snapshot snapshot_;
  std::function<Task<meta::Reader>()> pin_;
  std::shared_ptr<const LayerView> view_;
  bool reads_data_ = true;
  Semaphore reloading_;
  TaskGroup catching_up_{context_.env};
};

}  // namespace millpond::disk
