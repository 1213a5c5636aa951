#include "storage/pool/peers.h"

#include "protocol/cluster/impairment.h"
#include "protocol/pool/shard_of.h"

namespace millpond::pool {

bool Peers::is_up(NodeId node) const {
  const pb::NodeView* view = directory_.node(node);
  return view != nullptr && view->up();
}

bool Peers::is_sound(NodeId node) const {
  const pb::NodeView* view = directory_.node(node);
  return view != nullptr && cluster::is_sound(*view);
}

bool Peers::takes_segments_well(NodeId node) const {
  const pb::NodeView* view = directory_.node(node);
  return view != nullptr && view->up() && view->impairment() <= pb::LOSSY;
}

rpc::Caller& Peers::caller(NodeId node, Lane lane) {
  const pb::NodeView* view = directory_.node(node);
  if (view == nullptr) throw Error(Code::kUnavailable, "node {:016x} is not registered", node);
  return network_.peer(view->node().pool_address(), static_cast<int>(lane),
                       lane == Lane::kBackground ? rpc::Traffic::kBulk : rpc::Traffic::kPrompt);
}

rpc::Caller& Peers::reader(NodeId node, Address address, Lane lane) {
  return lane == Lane::kBackground ? caller(node, lane) : shard(node, address, lane);
}

rpc::Caller& Peers::shard(NodeId node, Address address, Lane lane) {
  const pb::NodeView* view = directory_.node(node);
  if (view != nullptr && view->node().shard_addresses_size() > 0) {
    const auto& shards = view->node().shard_addresses();
    const std::string& chosen = shards[static_cast<int>(shard_of(address, shards.size()))];
    if (rpc::Caller* link = shards_.find(chosen, std::to_underlying(lane), view->up()))
      return *link;
  }
  return caller(node, lane);
}

size_t Peers::shard_number(NodeId node, Address address) const {
  const pb::NodeView* view = directory_.node(node);
  return view == nullptr ? 0 : shard_of(address, std::max(view->node().shard_addresses_size(), 1));
}

void Peers::connect_to_shards(const pb::Node& node) {
  for (const std::string& address : node.shard_addresses()) {
    for (const Lane lane : {Lane::kSmall, Lane::kLongRead, Lane::kBackground}) {
      shards_.find(address, std::to_underlying(lane), /*node_is_up=*/true);
    }
  }
}

Task<pb::PoolPingReply> Peers::ping(NodeId node, Duration timeout) {
  pb::PoolPingRequest request;
  request.set_node(node);
  co_return co_await caller(node, Lane::kSmall).call(kPing, std::move(request), timeout);
}

Task<Inventory> Peers::inventory(NodeId node, GroupId group, SegmentId from, uint32_t limit,
                                 bool copies_nothing) {
  pb::InventoryRequest request;
  request.set_node(node);
  request.set_group(group);
  *request.mutable_from() = name_of(from);
  request.set_limit(limit);
  request.set_copies_nothing(copies_nothing);
  const pb::InventoryReply reply =
      co_await caller(node, Lane::kBackground).call(kInventory, std::move(request), 10s);
  co_return Inventory{reply.boot(), decode_segments(reply.segments())};
}

bool is_verified(const pb::Group& group, NodeId node, const BootId& boot) {
  for (int i = 0; i < std::min(group.nodes_size(), group.boots_size()); ++i) {
    if (group.nodes(i) == node) return group.boots(i) == boot;
  }
  return false;
}

}  // namespace millpond::pool
