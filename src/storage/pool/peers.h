// The nodes' pools as one thread reaches them, and what it has learnt about their health.
#pragma once

#include <absl/container/node_hash_map.h>

#include <array>

#include "protocol/cluster/directory.h"
#include "protocol/pool/protocol.h"
#include "runtime/io/standing.h"
#include "runtime/rpc/network.h"
#include "storage/pool/shard_links.h"
#include "storage/pool/write_queue.h"

namespace millpond::pool {

using Nodes = absl::InlinedVector<NodeId, 3>;

// Separate connections, so that a guest's read never queues behind megabytes.
enum class Lane : uint8_t { kSmall, kLongRead, kBackground };

struct Health {
  Standing reads{250ms, 8s};
  Standing writes{250ms, 4s};
  Duration read_latency = 0ns;  // a moving average, of small reads
  uint32_t late_reads = 0;      // in a row
  // What its latest small read waited. Until then, the next is expected to wait as long.
  Duration last_wait = 0ns;
  Time last_wait_until = Time::min();
  // By lane. Until then it counts as busy, since it has kept a read waiting.
  std::array<Time, 3> queues_until{Time::min(), Time::min(), Time::min()};
  Time full_until = Time::min();
  Time by_value_until = Time::min();  // it has refused references
  Time on_trial_until = Time::min();  // it has been called slow
  WriteQueue writing;
};

struct Inventory {
  BootId boot;
  std::vector<StoredSegment> segments;
};

class Peers {
 public:
  Peers(rpc::Network& network, cluster::Directory& directory)
      : network_(network), directory_(directory), shards_(network) {}

  rpc::Network& network() const { return network_; }
  Env& env() const { return network_.env(); }
  Extras& extras() const { return network_.extras(); }
  cluster::Directory& directory() const { return directory_; }

  bool is_up(NodeId node) const;
  bool is_sound(NodeId node) const;
  // Lost packets cost a read dearly, and a segment little.
  bool takes_segments_well(NodeId node) const;
  // Stays valid.
  Health& health(NodeId node) { return health_[node]; }
  // Throws kUnavailable if the directory has no such node.
  rpc::Caller& caller(NodeId node, Lane lane);
  // The shard that serves `address` if it is connected, or else as caller().
  rpc::Caller& shard(NodeId node, Address address, Lane lane);
  // Which of the node's shards that is.
  size_t shard_number(NodeId node, Address address) const;
  // For kRead. Upkeep, in the background, must see what the drive holds, so it asks no shard.
  rpc::Caller& reader(NodeId node, Address address, Lane lane);
  // Starts to make every connection that shard() would.
  void connect_to_shards(const pb::Node& node);

  Task<pb::PoolPingReply> ping(NodeId node, Duration timeout);
  Task<Inventory> inventory(NodeId node, GroupId group, SegmentId from, uint32_t limit,
                            bool copies_nothing = false);

 private:
  rpc::Network& network_;
  cluster::Directory& directory_;
  absl::node_hash_map<NodeId, Health> health_;
  ShardLinks shards_;
};

// Whether `node`, in this boot, is known to hold every committed segment of the group.
bool is_verified(const pb::Group& group, NodeId node, const BootId& boot);

}  // namespace millpond::pool
