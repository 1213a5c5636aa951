// A layer says how one point's content differs from another's. That stays true for ever.
#pragma once

#include <deque>
#include <memory>

#include "tools/bucket/extents.h"
#include "tools/bucket/objects.pb.h"

namespace millpond::bucket {

struct Layer {
  Layer() = default;
  Layer(const Layer&) = delete;

  // Its extents of at most that age, and then zeros from its size on.
  Extents changes(uint32_t oldest = UINT32_MAX) const;

  LayerObject object;
  DiskKey key;
  pb::PointName point;
  uint64_t size = 0;
  bool had_marker = false;  // that of its backup, which goes only once its record's name is taken
  // The identities of the point that it was written on, and then of that one's base if it has been
  // merged in, and so on. The extents up to age N are the difference from bases[N].
  std::vector<uint64_t> bases;
  std::deque<Pack> packs;
  Extents extents;
};

using SharedLayer = std::shared_ptr<const Layer>;

// It names the packs that the extents refer to, whoever owns them.
pb::BucketLayer encode(const Layer& layer);
// Throws kDamaged.
SharedLayer decode(const pb::BucketLayer& stored, const LayerObject& object, const DiskKey& key);

}  // namespace millpond::bucket
