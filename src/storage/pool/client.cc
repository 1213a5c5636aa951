#include "storage/pool/client.h"

#include <set>

#include "runtime/base/pieces.h"
#include "runtime/base/probe.h"
#include "storage/pool/client_state.h"

namespace millpond::pool {

namespace {

constexpr size_t kEraseBatch = 512;

Task<> list_copies(Peers& peers, NodeId node, GroupId group, std::set<StoredSegment>& all) {
  for (SegmentId from;;) {
    const Inventory page = co_await peers.inventory(node, group, from, kInventoryPage);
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
      co_await peers.caller(node, Lane::kSmall).call(kErase, std::move(request), 3s);
    }
  } catch (const Error&) {
    probe("pool.erase_lost");
  }
}

Task<> greet(Peers& peers, NodeId node) {
  if (!co_await attempt(peers.ping(node, 2s))) probe("pool.greeting_lost");
}

}  // namespace

Client::State::State(rpc::Network& network, cluster::Directory& directory, meta::Client meta,
                     uint64_t cache_bytes)
    : peers(network, directory),
      groups(directory, meta),
      copies(peers, groups),
      cached(network.env(), cache_bytes,
             [this](Address address, uint32_t count) {
               return copies.read(address, count, Purpose::kGuest);
             }),
      tidying(network.env()) {}

Client::Client(rpc::Network& network, cluster::Directory& directory, meta::Client meta,
               uint64_t cache_bytes)
    : state_(std::make_unique<State>(network, directory, meta, cache_bytes)) {}

Client::~Client() = default;

void Client::pace_writes(uint64_t bytes_per_second) {
  state_->peers.pace_background(bytes_per_second);
}

void Client::connect_ahead() {
  for (const pb::NodeView& view : state_->peers.directory().view().nodes()) {
    if (!view.up() || !state_->greeted.insert(view.node().id()).second) continue;
    state_->tidying.spawn(greet(state_->peers, view.node().id()));
  }
}

Task<Rope> Client::read(Address address, uint32_t count, uint64_t tag, Purpose purpose) {
  if (!address.can_start(count)) {
    throw Error(Code::kDamaged, "{} cannot have {} blocks from slot {}", describe(address.segment),
                count, address.slot);
  }
  SealedBlocks blocks =
      co_await (purpose == Purpose::kGuest ? state_->cached.read(address, count)
                                           : state_->copies.read(address, count, purpose));
  Rope pieces;
  pieces.reserve(count);
  for (SealedBlock& block : blocks) {
    if (block.seal.tag() != tag + pieces.size()) {
      throw Error(Code::kDamaged, "{} holds block {} where the map expects block {}",
                  describe(address.segment), block.seal.tag(), tag + pieces.size());
    }
    pieces.push_back(std::move(block.data));
  }
  co_return pieces;
}

Task<std::vector<Block>> Client::read_blocks(Address address, uint32_t count) {
  std::vector<Block> blocks;
  blocks.reserve(count);
  for (SealedBlock& block : co_await state_->copies.read(address, count, Purpose::kUpkeep)) {
    blocks.push_back({block.seal.tag(), std::move(block.data)});
  }
  co_return blocks;
}

Task<std::vector<StoredSegment>> Client::inventory(GroupId group) {
  std::set<StoredSegment> all;
  std::vector<Task<Result<>>> lists;
  if (const pb::GroupView* view = state_->groups.find(group)) {
    for (const NodeId node : view->group().nodes()) {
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

Task<> Client::erase(std::vector<StoredSegment> segments) {
  std::map<NodeId, std::vector<StoredSegment>> by_node;
  for (const StoredSegment& segment : segments) {
    const pb::GroupView* view = state_->groups.find(segment.group);
    if (view == nullptr) continue;
    for (const NodeId node : view->group().nodes()) by_node[node].push_back(segment);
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
  // Nothing checks the seal of a block that is in this cache.
  const Seal seal{.tag_halves = std::bit_cast<decltype(Seal::tag_halves)>(block.tag)};
  state_->cached.cache().insert(address, {seal, Bytes::copy(block.data)});
}

}  // namespace millpond::pool
