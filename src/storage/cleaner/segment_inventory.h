// What the pool holds of each layer, kept up to date from the nodes' word of what has changed.
//
// Every layer has totals. Only an *open* shelf also has its segments, and each of those has been
// held by some node, so what holds for an inventory that is older than a census holds for it.
// Either can be wrong until the layer is next listed: when it is opened, when a node returns that
// missed a change to it, and by a slow sweep through all.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>
#include <vector>

#include "protocol/pool/changes.h"
#include "storage/cleaner/census.h"
#include "storage/cleaner/inventory.h"
#include "storage/cleaner/policy.h"

namespace millpond::cleaner {

class SegmentInventory {
 public:
  struct Totals {
    uint64_t count = 0;
    uint64_t footprint = 0;
    uint64_t bytes = 0;
    Sample contents;
    uint64_t closed_count = 0;  // in sums of several shelves
    Time changed_at = Time::min();

    void add(const Totals& other);
    void subtract(const Totals& other);
  };
  struct Shelf : Totals {
    bool is_open = true;
    absl::btree_set<pool::StoredSegment> segments;
    uint64_t edition = 0;  // new with each change, among all shelves
  };

  // A shelf starts open while fewer than `most_open` segments are.
  SegmentInventory(rpc::Network& network, cluster::Directory& directory, Tools tools,
                   uint64_t most_open);

  Task<> refresh();
  // To be told, after each refresh, of the layers whose records have changed.
  void note_records(const LayerSet& layers);
  // Whether a refresh now would go on with the first sweep since `time`.
  bool would_list_first_since(Time time) const {
    return swept_at_ <= time && tools_.meta.env.now() >= sweep_at_;
  }

  // By the layer in the segments' names.
  const std::map<LayerId, Shelf>& shelves() const { return shelves_; }
  // With the layers that it has absorbed.
  Totals totals_of(const pb::Layer& layer) const;
  bool is_open(const pb::Layer& layer) const;
  bool has_listed_all() const { return swept_at_ != Time::min(); }
  uint64_t open_count() const { return open_count_; }
  bool has_closed() const { return closed_shelves_ > 0; }
  // The layers whose shelves have changed or gone since the last call.
  LayerSet take_touched() { return std::exchange(touched_, {}); }
  // The blocks that the last refresh added to closed shelves.
  const std::map<LayerId, uint64_t>& closed_inflow() const { return closed_inflow_; }

  pool::Peers& peers() { return peers_; }
  uint64_t segments_at_once() const { return at_once_; }

  // At the next refresh.
  void open(LayerId id) { to_open_.insert(id); }
  void close(LayerId id);

 private:
  Task<> follow(NodeId node);
  Task<> apply(NodeId teller, const pb::ChangesReply& changes, bool added);
  bool speaks_for(NodeId node, GroupId group) const;
  Task<> sweep();
  Task<> list_again(LayerSet& layers);
  Task<> replace(LayerRanges ranges, Inventory inventory);
  void replace(LayerId id, std::span<const pool::StoredSegment> segments);
  bool has_missed_group_returned() const;

  pool::Peers peers_;
  Tools tools_;
  const uint64_t most_open_;
  const uint64_t at_once_;  // segments to a listing

  std::map<LayerId, Shelf> shelves_;
  uint64_t open_count_ = 0;
  uint64_t closed_shelves_ = 0;
  uint64_t edition_ = 0;
  LayerSet touched_;
  LayerSet to_open_;
  std::map<LayerId, uint64_t> closed_inflow_;

  struct Followed {
    pb::ChangesRequest next;
    Time heard_at;
  };
  std::map<NodeId, Followed> followed_;
  std::set<NodeId> answering_;
  absl::flat_hash_map<LayerId, Time> changed_at_;  // lately, also of layers that are gone
  Time gap_since_ = kNever;                        // in some node's word
  LayerSet stale_;

  LayerId sweep_from_ = 0;
  uint64_t sweep_width_ = UINT64_MAX;
  Time sweep_began_ = Time::min();
  Time swept_at_ = Time::min();  // when the last whole one began
  Time sweep_at_ = Time::min();
  bool in_a_hurry_ = true;
  std::set<GroupId> missed_;  // by a listing, since none of their nodes answered
};

// The layers in the names of its segments, in order.
std::vector<LayerId> names_of(const pb::Layer& layer);

}  // namespace millpond::cleaner
