// The cleaning of one layer, by whoever holds its term: the disk's owner, or else a manager.
#pragma once

#include "protocol/meta/client.h"
#include "runtime/rpc/method.h"
#include "storage/cleaner/cleaner.pb.h"
#include "storage/map/layer_map.h"
#include "storage/pool/client.h"

namespace millpond::pool {
class RemoteCopier;
class Writer;
}  // namespace millpond::pool

namespace millpond::cleaner {

// A manager's order to the owner of a disk, for its writable layer. The owner answers once it has
// committed, and throws kStale if it does not have that disk and layer.
inline constexpr rpc::Method<pb::Cleaning, pb::Cleaned> kClean{0x0701, rpc::kToHosts};
// A manager's news for a host, which answers once no disk of its own uses an older version.
inline constexpr rpc::Method<pb::LayersChanged, pb::LayersLoaded> kLayersChanged{0x0702,
                                                                                 rpc::kToHosts};
// Apart from attaches and snapshots, which must not wait for the connection.
inline constexpr int kOrderLane = 3;

// One thread's access to the cluster.
struct Tools {
  pool::Client& pool;
  map::PageCache& pages;
  meta::Client meta;
};

struct Rewritten {
  pb::Layer layer;  // with another parent, if it absorbed one
  pb::Cleaned cleaned;
};

// Carries out `order` on `layer`, whose map nothing else may change meanwhile. Adds what concerns
// other records to `transaction`; the caller expects and puts the layer's own, with a new floor,
// and commits. Every block reads as before. Throws kStale if the order is out of date.
// With `remote`, only the pages of maps pass through this machine.
Task<Rewritten> rewrite(Tools tools, pb::Layer layer, pb::Cleaning order, pool::Writer& writer,
                        meta::Transaction& transaction, pool::RemoteCopier* remote = nullptr);

// About the most bytes that rewrite() holds for `order`.
uint64_t memory_for(const pb::Cleaning& order);

// Whether `segment` belongs to `layer`, and can no longer be committed. If so, and that record's
// map does not name it, no map ever will.
bool is_final(const pb::Layer& layer, pool::SegmentId segment);

pb::Segment to_message(const pool::StoredSegment& segment);
pool::StoredSegment from_message(const pb::Segment& segment);

}  // namespace millpond::cleaner
