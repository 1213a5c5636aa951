// The layers of an attached disk: the one that destage is filling, the empty ones above it that
// snapshots have started since, and the frozen chain below.
//
// It changes only under the ownership's lock, straight after the commit that says so.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "host/disk/layer_view.h"
#include "host/disk/ownership.h"

namespace millpond::disk {

using VersionedLayer = meta::Versioned<pb::Layer>;

class Stack {
 public:
  // `layers` are those of the disk's cuts, then its writable one.
  Stack(Context& context, Ownership& ownership, std::deque<VersionedLayer> layers);

  const VersionedLayer& filling() const { return layers_.front(); }
  const VersionedLayer& writable() const { return layers_.back(); }
  // The first layer that does not lie on the one before it, or zero.
  LayerId detour() const;
  // Those from there on have only trims. This is the nearest ancestor of the writable one that is
  // not among them.
  LayerId below_detour() const;
  // Whether one of these layers is the writable one, or an ancestor of it.
  bool is_shown(LayerId layer) const;
  pool::SegmentId& next_segment() { return next_segment_; }

  // Everything that has been destaged. Null until it is open.
  const std::shared_ptr<const LayerView>& view() const { return view_; }
  void set_view(map::LayerMap top, map::Chain below);

  // Loads the chain for the first time. `claimed` has read the layers that this was made with.
  Task<> open(meta::Reader claimed);
  // Loads the chain again, unless that has been done since `stale` was the view.
  Task<> reload(std::shared_ptr<const LayerView> stale);
  // Loads it again if it has an earlier version of any of these frozen layers.
  Task<> catch_up(const std::map<LayerId, Revision>& layers);

  // Makes `layer` the filling layer's record, if `transaction` commits.
  void put_filling(meta::Transaction& transaction, const pb::Layer& layer) const {
    transaction.expect(meta::layers() / layer.id(), filling().revision);
    transaction.put(meta::layers() / layer.id(), layer);
  }

  void push(VersionedLayer layer) { layers_.push_back(std::move(layer)); }
  // A new version of the filling layer, on the same parent.
  void update(VersionedLayer layer, map::LayerMap map);
  // A new version of the filling layer, whose parent may be another.
  Task<> replace(const Ownership::Lock& lock, VersionedLayer layer);
  // The last version of the filling layer. The next one fills from now on.
  void finish(const VersionedLayer& layer);

 private:
  Task<> load(const Ownership::Lock& lock, Duration preparation,
              std::optional<meta::Reader> first = std::nullopt);
  void start_filling();

  Context& context_;
  Ownership& ownership_;
  std::deque<VersionedLayer> layers_;
  pool::SegmentId next_segment_;
  std::shared_ptr<const LayerView> view_;
  uint64_t loads_ = 0;
};

// Waits until the host has them, so that no request will need a manager. Throws kNoKey.
Task<> obtain_keys(Context& context, std::vector<packing::KeyName> names);
// As that, for all that opening the disk would need.
Task<> obtain_keys_of(Context& context, pb::Disk disk);

// The chain from `layer` down, at the revision of a reader from `begin_reading`. Waits for layers
// that their owners are still destaging, and for its keys.
Task<map::Chain> load_chain(Context& context, LayerId layer,
                            std::function<Task<meta::Reader>()> begin_reading,
                            bool with_keys = true);

}  // namespace millpond::disk
