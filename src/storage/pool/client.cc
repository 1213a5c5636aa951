#include "storage/pool/client.h"

#include <set>

#include "protocol/pool/absent_keepers.h"
#include "runtime/base/pieces.h"
#include "runtime/base/probe.h"
#include "storage/pool/client_state.h"
#include "storage/pool/delays.h"
#include "storage/pool/unpacking.h"

namespace millpond::pool {

namespace {

constexpr size_t kEraseBatch = 512;
constexpr int kMostNodesGreeted = 32;
// Of a host and a node, in the whole cluster. Each takes up to a dozen connections.
constexpr uint64_t kMostPairsGreeted = 400;

Task<> list_copies(Peers& peers, NodeId node, GroupId group, std::set<StoredSegment>& all) {
  for (SegmentId from;;) {
    const Inventory page = co_await peers.inventory(node, group, from, kInventoryPage, true);
    all.insert(page.segments.begin(), page.segments.end());
    if (page.segments.size() < kInventoryPage) co_return;
    from = successor(page.segments.back().id);
  }
}

Task<> erase_copies(Peers& peers, NodeId node, std::vector<StoredSegment> segments) {
  try {
    for (const auto piece : in_pieces(segments, kEraseBatch)) {
      pb::EraseRequest request;
      request.set_node(node);
      request.set_segments(encode_segments(piece));
      const auto send = [&] { return peers.caller(node, Lane::kSmall).call(kErase, request, 3s); };
      const Time began = peers.env().now();
      if (co_await attempt(send())) continue;
      // The connection may be from before the node's absence, and only this call has found it dead.
      if (peers.env().now() - began > 1s) throw Error(Code::kUnavailable, "the node is silent");
      co_await send();
    }
  } catch (const Error&) {
    probe("pool.erase_lost");
  }
}

Task<> greet(Peers& peers, NodeId node) {
  if (!co_await attempt(peers.ping(node, 2s))) probe("pool.greeting_lost");
}

void append_data(Rope& data, SealedRuns& runs) {
  for (SealedRun& run : runs) data.push_back(std::move(run.data));
}

}  // namespace

std::set<NodeId> keepers_of(const pb::Group& group, const cluster::Directory& directory) {
  std::set<NodeId> nodes(group.nodes().begin(), group.nodes().end());
  for (const NodeId node : unheard_in(group, directory)) nodes.insert(node);
  return nodes;
}

void check_range(Address address, uint32_t count) {
  if (!address.can_start(count)) {
    throw Error(Code::kDamaged, "{} cannot have {} blocks from slot {}", describe(address.segment),
                count, address.slot);
  }
}

void check_tags(Address address, const SealedRun& run, uint64_t tag) {
  for (uint32_t i = 0; i < run.count(); ++i, ++tag) {
    if (run.seal(i).tag() != tag) {
      throw Error(Code::kDamaged, "{} holds block {} where the map expects block {}",
                  describe(address.segment), run.seal(i).tag(), tag);
    }
  }
}

void check_tags(Address address, const SealedRuns& runs, uint64_t tag) {
  for (const SealedRun& run : runs) check_tags(address, run, std::exchange(tag, tag + run.count()));
}

Client::State::State(rpc::Network& network, cluster::Directory& directory, meta::Client meta,
                     uint64_t cache_bytes)
    : keys(meta),
      peers(network, directory),
      groups(directory, meta),
      copies(peers, groups),
      reach(peers, groups),
      cached(network.env(), cache_bytes, std::bind_front(&State::load, this), Check::kYes),
      tidying(network.env()),
      fetching(network.env()) {}

// A local copy may be under another key than the nodes', and no read waits for a manager.
Task<SealedRun> Client::State::load_local(Address address, uint32_t count) {
  SealedRun run = co_await local->read(address, count);
  for (const packing::KeyName name : keys_for(run)) {
    if (!keys.want(name)) co_return {};
  }
  co_return (co_await attempt(unpack(address, std::move(run)))).value_or(SealedRun());
}

Task<SealedRun> Client::State::load(Address address, uint32_t count) {
  SealedRun run;
  if (is_local(address)) run = co_await load_local(address, count);
  counts.from_local_copies += run.count();
  if (run.count() > 0) co_return run;
  ++counts.requests;
  run = co_await copies.read(address, count, Purpose::kGuest);
  counts.from_nodes += count;
  co_return co_await unpack(address, std::move(run));
}

Task<SealedRun> Client::State::load_ahead(Address address, uint32_t count) {
  counts.ahead += count;
  co_return co_await unpack(address, co_await copies.read(address, count, Purpose::kGuest));
}

bool Client::State::is_behind_a_queue(Address address) {
  const Nodes nodes = copies.choices(address);
  return !nodes.empty() && stands_out_as_slow(peers, nodes.front());
}

Client::Client(rpc::Network& network, cluster::Directory& directory, meta::Client meta,
               uint64_t cache_bytes)
    : state_(std::make_unique<State>(network, directory, meta, cache_bytes)) {}

Client::~Client() = default;

ExtentCache& Client::cache() { return state_->cached.cache(); }

keys::Ring& Client::keys() { return state_->keys; }

Peers& Client::peers() { return state_->peers; }

Reach& Client::reach() { return state_->reach; }

ReadCounts& Client::counts() { return state_->counts; }

void Client::set_local_copies(LocalCopies* local) { state_->local = local; }

void Client::connect_ahead() {
  const pb::ClusterView& cluster = state_->peers.directory().view();
  const uint64_t pairs = uint64_t{cluster.hosts()} * cluster.nodes_size();
  if (cluster.nodes_size() > kMostNodesGreeted || pairs > kMostPairsGreeted) return;
  for (const pb::NodeView& view : cluster.nodes()) {
    if (!view.up()) continue;
    state_->peers.connect_to_shards(view.node());
    if (!state_->greeted.insert(view.node().id()).second) continue;
    state_->tidying.spawn(greet(state_->peers, view.node().id()));
  }
}

Task<Rope> Client::read(Address address, uint32_t count, uint64_t tag, Purpose purpose) {
  return purpose == Purpose::kGuest ? read_for_guest(address, count, tag, Favour::kNo)
                                    : read_past_cache(address, count, tag, purpose);
}

Task<Rope> Client::read_for_guest(Address address, uint32_t count, uint64_t tag, Favour favour) {
  check_range(address, count);
  state_->counts.all += count;
  SealedRuns runs = co_await read_cached(address, count, favour);
  check_tags(address, runs, tag);
  Rope data;
  append_data(data, runs);
  co_return data;
}

Task<Rope> Client::read_past_cache(Address address, uint32_t count, uint64_t tag, Purpose purpose) {
  check_range(address, count);
  if (purpose == Purpose::kPage) ++state_->counts.requests;
  SealedRun run =
      co_await state_->reach.note(address.group, state_->copies.read(address, count, purpose));
  check_tags(address, run, tag);
  co_return Rope{(co_await unpack(address, std::move(run))).data};
}

Task<> Client::read_ahead(Address address, uint32_t count) {
  check_range(address, count);
  if (state_->is_local(address) || state_->is_behind_a_queue(address)) co_return;
  const auto loader = std::bind_front(&State::load_ahead, state_.get());
  co_await state_->cached.load_ahead(loader, address, count);
}

Task<std::vector<Block>> Client::read_blocks(Address address, uint32_t count) {
  const SealedRun run = co_await state_->reach.note(
      address.group, state_->copies.read(address, count, Purpose::kUpkeep));
  std::vector<Block> blocks;
  blocks.reserve(count);
  for (uint32_t i = 0; i < count; ++i) {
    blocks.push_back(
        {run.seal(i).tag(), run.slice(i), checksum_under(address + i, run.seal(i), run.size(i))});
  }
  co_return blocks;
}

Task<std::vector<StoredSegment>> Client::inventory(GroupId group) {
  std::set<StoredSegment> all;
  std::vector<Task<Result<>>> lists;
  if (const pb::GroupView* view = state_->groups.find(group)) {
    for (const NodeId node : keepers_of(view->group(), state_->peers.directory())) {
      if (!state_->peers.is_up(node)) continue;
      lists.push_back(attempt(list_copies(state_->peers, node, group, all)));
    }
  }
  const std::vector<Result<>> results = co_await gather(state_->peers.env(), std::move(lists));
  if (std::ranges::none_of(results, &Result<>::has_value)) {
    throw Error(Code::kUnavailable, "no node of group {} answers", group);
  }
  co_return std::vector(all.begin(), all.end());
}

std::set<NodeId> Client::absent_keepers(GroupId group) {
  const pb::GroupView* view = state_->groups.find(group);
  if (view == nullptr) return {};
  return pool::absent_keepers(view->group(), state_->peers.directory());
}

Task<> Client::erase(std::vector<StoredSegment> segments) {
  std::map<NodeId, std::vector<StoredSegment>> by_node;
  for (const StoredSegment& segment : segments) {
    const pb::GroupView* view = state_->groups.find(segment.group);
    if (view == nullptr) continue;
    for (const NodeId node : keepers_of(view->group(), state_->peers.directory())) {
      by_node[node].push_back(segment);
    }
    for (const NodeId node : view->group().joining()) by_node[node].push_back(segment);
  }
  std::vector<Task<>> calls;
  for (auto& [node, copies] : by_node) {
    if (!state_->peers.is_up(node)) continue;
    calls.push_back(erase_copies(state_->peers, node, std::move(copies)));
  }
  co_await run_all(state_->peers.env(), std::move(calls));
}

void Client::remember(Address address, const Block& block) {
  cache().insert(address, bytes_of(seal_of(address, block.tag, block.checksum.value())),
                 block.data);
}

}  // namespace millpond::pool
