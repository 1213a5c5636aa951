// Private to src/tools/bucket: the larger calls of Repository, each in a file of its own.
#pragma once

#include "tools/bucket/catalog.h"

namespace millpond::bucket {

pb::RestorePoint write_point(Catalog& catalog, pb::RestorePoint point, const packing::Key& key,
                             const Source& source);
void read_point(Catalog& catalog, const pb::PointName& point,
                const std::optional<pb::PointName>& from, const Sink& sink);
Verified verify_points(Store& store, Keyring& keys, const Selection& selection,
                       uint64_t bytes_per_second);
Pruned prune_bucket(Catalog& catalog);
// Throws kDamaged if a layer is missing. What lay under that is unknown, and needed again if it is
// put back, so nothing may be deleted.
void require_chain(const View& view, const PointObject& record);
// Frees room with deletions alone, for a bucket that takes no put: all of each series whose points
// are among `going` or removed, and on which no other lies. Gives the bytes, and the ids of the
// records that it has deleted.
struct Shed {
  uint64_t bytes = 0;
  std::set<Id> records;
};
Shed shed_series(Store& store, const std::set<Id>& going);
void forget_missing_suspects(Store& store);

// Stores one layer that says what all of `run` do, and returns its object. Adds to `written_bytes`.
LayerObject merge_layers(Catalog& catalog, const Chain& run, uint64_t round, size_t threads,
                         std::atomic<uint64_t>& written_bytes);

}  // namespace millpond::bucket
