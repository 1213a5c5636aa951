// The segments in the pool, by layer, kept up to date from the nodes' word of what has changed.
//
// Like an inventory, it names only segments that some node has held, so what holds for an inventory
// that is older than a census holds for this. It can miss some, or name some that are gone, until
// the next time that all are listed: that is whenever a node's word has a gap, and now and then.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>
#include <vector>

#include "protocol/pool/changes.h"
#include "storage/cleaner/census.h"
#include "storage/cleaner/policy.h"
#include "storage/pool/peers.h"

namespace millpond::cleaner {

class Stock {
 public:
  struct Shelf {
    absl::btree_set<pool::StoredSegment> segments;
    uint64_t footprint = 0;  // of them all
    Sample contents;
    uint64_t edition = 0;  // new with each change, among all shelves
  };

  Stock(rpc::Network& network, cluster::Directory& directory, Tools tools)
      : peers_(network, directory), tools_(tools) {}

  Task<> refresh();
  // Whether a refresh now would be the first to list them all since `time`.
  bool would_list_first_since(Time time) const {
    return listed_at_ <= time && tools_.meta.env.now() >= list_at_;
  }
  // By the layer in the segments' names. None is empty.
  const absl::btree_map<LayerId, Shelf>& shelves() const { return shelves_; }
  // The layers whose shelves have changed or gone since the last call.
  LayerSet take_touched() { return std::exchange(touched_, {}); }

 private:
  Task<> follow(NodeId node);
  Task<> list_all();
  Task<> apply(std::vector<pool::StoredSegment> segments, bool added);

  pool::Peers peers_;
  Tools tools_;
  absl::btree_map<LayerId, Shelf> shelves_;
  LayerSet touched_;
  uint64_t edition_ = 0;
  std::map<NodeId, pb::ChangesRequest> followed_;  // the nodes that answered last time
  Time listed_at_ = Time::min();
  Time list_at_ = Time::min();
};

}  // namespace millpond::cleaner
