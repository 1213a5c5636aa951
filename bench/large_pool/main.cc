// large_pool CONFIG NODES: stand-ins for nodes, which list segments that they do not hold, so that
// one machine can show what a pool of 200 TB costs a manager. bench/many_disks.py runs it.
//
// The segments are named for real layers, in a term to come, so the cleaner counts them and never
// reads, moves or deletes them. Orders come on standard input:
//
//   fill N      from now on there are about N segments, spread over all layers
//   restart N   that node forgets its changes, as it would at a start
//   count 0     nothing
//
// It answers each, on standard error, with the number of copies that have been listed so far,
// other than those of layers that were asked for singly.
#include <poll.h>
#include <unistd.h>

#include <cstdlib>
#include <iostream>

#include "protocol/cluster/level.h"
#include "protocol/cluster/uplink.h"
#include "protocol/pool/changes.h"
#include "protocol/pool/protocol.h"
#include "runtime/io/task_group.h"
#include "runtime/os/os.h"
#include "tools/config/config.h"

namespace millpond {
namespace {

constexpr uint32_t kTermToCome = 900'000;

// A layer's segments go round the groups.
struct Pool {
  // Appends those of one group, from `from` and through the layer `last`, until there are `most`.
  void list(GroupId group, pool::SegmentId from, LayerId last, size_t most,
            std::vector<pool::StoredSegment>& found) {
    const auto place = static_cast<size_t>(std::ranges::find(groups, group) - groups.begin());
    if (place == groups.size()) return;
    for (auto layer = std::ranges::lower_bound(layers, from.layer);
         layer != layers.end() && *layer <= last && found.size() < most; ++layer) {
      for (auto counter = static_cast<uint32_t>((*layer % groups.size() + place) % groups.size());
           counter < per_layer && found.size() < most; counter += groups.size()) {
        const pool::SegmentId id{*layer, kTermToCome, counter};
        if (id < from) continue;
        found.push_back({id, group, pool::kMaxSegmentBlocks, pool::kMaxSegmentBlocks});
        if (from.layer != last) ++listed;
      }
    }
  }

  uint64_t nodes = 0;
  cluster::Uplink* uplink = nullptr;  // of any
  std::vector<LayerId> layers;
  std::vector<GroupId> groups;
  std::map<NodeId, std::vector<GroupId>> groups_of;
  uint64_t per_layer = 0;
  std::set<NodeId> restarted;
  uint64_t listed = 0;
};

Task<pb::InventoryReply> list_group(Pool& pool, pb::InventoryRequest request) {
  std::vector<pool::StoredSegment> found;
  pool.list(request.group(), pool::id_of(request.from()), UINT64_MAX, request.limit(), found);
  pb::InventoryReply reply;
  reply.set_segments(pool::encode_segments(found));
  co_return reply;
}

Task<pb::ListLayersReply> list_layers(Pool& pool, pb::ListLayersRequest request) {
  constexpr size_t kPage = size_t{4} * pool::kInventoryPage;
  const pool::StoredSegment from =
      request.from().empty() ? pool::StoredSegment() : pool::decode_segments(request.from())[0];
  std::vector<pool::StoredSegment> found;
  for (const GroupId group : pool.groups_of[request.node()]) {
    for (int i = 0; i < request.firsts_size() && group >= from.group; ++i) {
      const pool::SegmentId first{.layer = request.firsts(i)};
      pool.list(group, group == from.group ? std::max(first, from.id) : first, request.lasts(i),
                kPage, found);
    }
  }
  pb::ListLayersReply reply;
  reply.set_segments(pool::encode_segments(found));
  if (found.size() == kPage) {
    found.back().id = pool::successor(found.back().id);
    reply.set_next(pool::encode_segments(std::span(found).last(1)));
  }
  co_return reply;
}

Task<pb::ChangesReply> tell_changes(Pool& pool, pb::ChangesRequest request) {
  pb::ChangesReply reply;
  reply.set_boot("boot");
  reply.set_known(!request.boot().empty() && pool.restarted.erase(request.node()) == 0);
  co_return reply;
}

pb::Heartbeat heartbeat_of(const pb::Node& node) {
  pb::Heartbeat heartbeat;
  heartbeat.mutable_log()->set_node(node.id());
  heartbeat.mutable_log()->set_boot(node.boot());
  heartbeat.mutable_log()->set_capacity_bytes(kGiB);
  heartbeat.mutable_pool()->set_node(node.id());
  heartbeat.mutable_pool()->set_boot(node.boot());
  heartbeat.mutable_pool()->set_capacity_bytes(16 * kTiB);
  return heartbeat;
}

Task<> be_node(Env& env, const config::Config& config, Pool& pool, NodeId id) {
  const tls::Handshake handshake = config::handshake(config);
  rpc::Network network(env, handshake);
  std::unique_ptr<Listener> listener = env.listen("127.0.0.1:0");
  pb::Node record;
  record.set_name(fmt::format("large{}", id));
  record.set_id(id);
  record.set_boot(fmt::format("{:016x}", env.random()));
  record.set_level(cluster::kOwnLevel);
  record.set_domain(record.name());
  record.set_log_address(listener->address());
  record.set_pool_address(listener->address());
  cluster::Uplink uplink(network, config.manager_addresses, [&] { return heartbeat_of(record); });
  pool.uplink = &uplink;
  rpc::Router router;
  router.on(pool::kInventory, std::bind_front(list_group, std::ref(pool)));
  router.on(pool::kListLayers, std::bind_front(list_layers, std::ref(pool)));
  router.on(pool::kChanges, std::bind_front(tell_changes, std::ref(pool)));
  const rpc::Server server(network, std::move(listener), router);
  co_await uplink.register_node(record);
  co_await env.sleep_until(kNever);
}

Task<> fill(Pool& pool, uint64_t segments) {
  meta::Reader reader(pool.uplink->meta());
  co_await reader.scan<pb::Layer>(
      meta::layers(), [&](const pb::Layer& layer) { pool.layers.push_back(layer.id()); });
  for (const pb::GroupView& view : pool.uplink->directory().view().groups()) {
    if (std::ranges::max(view.group().nodes()) > pool.nodes) continue;
    pool.groups.push_back(view.group().id());
    for (const NodeId node : view.group().nodes())
      pool.groups_of[node].push_back(view.group().id());
  }
  if (pool.groups.empty()) throw Error(Code::kUnavailable, "the stand-ins have no groups yet");
  pool.per_layer = ceil_div(segments, pool.layers.size());
}

Task<> run(Env& env, const config::Config& config, uint64_t nodes) {
  Pool pool;
  pool.nodes = nodes;
  TaskGroup members(env);
  for (NodeId id = 1; id <= nodes; ++id) members.spawn(be_node(env, config, pool, id));
  while (true) {
    co_await os::wait_ready(env, STDIN_FILENO, POLLIN);
    std::string order;
    uint64_t number = 0;
    if (!(std::cin >> order >> number)) co_return;
    if (order == "fill") co_await fill(pool, number);
    if (order == "restart") pool.restarted.insert(number);
    fmt::print(stderr, "{}\n", pool.listed);
  }
}

}  // namespace
}  // namespace millpond

int main(int argc, char** argv) try {
  if (argc != 3) {
    fmt::print(stderr, "usage: large_pool CONFIG NODES\n");
    return 2;
  }
  const millpond::config::Config config = millpond::config::load(argv[1]);
  const uint64_t nodes = std::strtoull(argv[2], nullptr, 10);
  millpond::os::run([&](millpond::Env& env) { return millpond::run(env, config, nodes); });
  return 0;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
