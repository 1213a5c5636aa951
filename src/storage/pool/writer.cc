#include "storage/pool/writer.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/base/probe.h"
#include "storage/pool/client_state.h"
#include "storage/pool/placement.h"

namespace millpond::pool {

namespace {

// A large commit is spread over a few groups, for bandwidth; each costs it one comparison.
constexpr uint64_t kBlocksPerGroup = kMaxSegmentBlocks;
constexpr uint32_t kMaxRotations = 16;
constexpr size_t kOffloadBlocks = 256;
constexpr Duration kPingAfter = 250ms;
constexpr Duration kPingTimeout = 750ms;

using SharedBlocks = std::shared_ptr<const std::vector<Block>>;

Rope seal_and_encode(Address address, const std::vector<Block>& blocks) {
  SealedBlocks sealed;
  sealed.reserve(blocks.size());
  for (const Block& block : blocks) {
    CHECK(block.data.size() == kBlockBytes);
    sealed.push_back({seal_of(address + sealed.size(), block.tag, block.data), block.data});
  }
  Rope body;
  append_blocks(body, sealed);
  return body;
}

// Throws if the node is in no state to finish a write.
Task<bool> is_backlogged(Peers& peers, NodeId node) {
  if (!peers.is_up(node)) throw Error(Code::kUnavailable, "the node is down");
  co_return (co_await peers.ping(node, kPingTimeout)).backlogged();
}

// A queue on the node can make a healthy write slow, so it is pings that have a short timeout.
Task<Result<pb::PoolDone>> send_watched(Peers& peers, Transfer transfer, const Rope& body) {
  Rope message{encode_transfer(transfer)};
  message.insert(message.end(), body.begin(), body.end());
  rpc::Caller& caller = peers.caller(transfer.node, Lane::kBackground);
  std::optional<Result<pb::PoolDone>> result;
  Condition done;
  TaskGroup call(peers.env());
  call.spawn(deliver(caller.call(kWrite, std::move(message), 60s), result, done));
  while (!result) {
    if (!co_await done.wait_until(peers.env().now() + kPingAfter)) {
      co_await is_backlogged(peers, transfer.node);
    }
  }
  co_return std::move(*result);
}

Task<> send_copy(Peers& peers, Transfer transfer, const Rope& body) {
  Env& env = peers.env();
  Health& health = peers.health(transfer.node);
  try {
    while (true) {
      Result<pb::PoolDone> result = co_await send_watched(peers, transfer, body);
      if (result) break;
      if (result.error().code() != Code::kBusy) throw Error(result.error());
      probe("pool.write_backlogged");
      do {
        co_await env.sleep(100ms + 1ms * (env.random() % 400));
      } while (co_await is_backlogged(peers, transfer.node));
    }
    health.writes.succeeded();
  } catch (const Error& error) {
    if (error.code() == Code::kNoSpace) {
      health.full_until = env.now() + 250ms;
    } else {
      health.writes.failed(env.now());
    }
    throw;
  }
}

// Whether all succeeded. A failure does not cancel the others, or deleting them could overtake
// them.
Task<bool> send_copies(Peers& peers, Nodes nodes, Transfer transfer, SharedBlocks blocks) {
  for (const NodeId node : nodes) peers.health(node).writing_blocks += transfer.count;
  const absl::Cleanup answered = [&] {
    for (const NodeId node : nodes) peers.health(node).writing_blocks -= transfer.count;
  };
  const auto encode = [transfer, blocks] { return seal_and_encode(transfer.address, *blocks); };
  const Rope body =
      blocks->size() < kOffloadBlocks ? encode() : co_await compute(peers.env(), encode);
  std::vector<Task<Result<>>> copies;
  for (const NodeId node : nodes) {
    transfer.node = node;
    copies.push_back(attempt(send_copy(peers, transfer, body)));
  }
  co_return std::ranges::all_of(co_await gather(peers.env(), std::move(copies)),
                                &Result<>::has_value);
}

Task<> erase_twice(Env& env, Client& client, std::vector<StoredSegment> segments) {
  co_await client.erase(segments);
  // A write that was cancelled may have been on its way.
  co_await env.sleep(2s);
  co_await client.erase(std::move(segments));
}

}  // namespace

Writer::Writer(Client& client, SegmentId& next, Purpose purpose)
    : client_(client), next_(next), purpose_(purpose) {}

Writer::~Writer() {
  if (ran_out_ && !prepared_) discard();
}

void Writer::discard() {
  if (sent_.empty()) return;
  probe("pool.segments_discarded");
  Client::State& state = *client_.state_;
  state.tidying.spawn(erase_twice(state.peers.env(), client_, std::exchange(sent_, {})));
}

Task<Placement> Writer::place(uint32_t blocks) {
  Client::State& state = *client_.state_;
  Env& env = state.peers.env();
  while (true) {
    if (blocks_in_current_ >= kBlocksPerGroup && rotations_ < kMaxRotations) {
      ++rotations_;
      current_ = 0;
      blocks_in_current_ = 0;
    }
    std::optional<Placement> placement =
        choose_group(state.peers, state.groups, current_, blocks * kBlockBytes, purpose_);
    if (placement) {
      current_ = placement->group;
      blocks_in_current_ += blocks;
      if (placement->doubtful) co_await env.sleep(100ms);
      co_return std::move(*placement);
    }
    probe("pool.no_open_group");
    co_await state.peers.directory().changed().wait_until(env.now() + 1s);
  }
}

Task<Address> Writer::write(std::vector<Block> blocks) {
  CHECK(!blocks.empty() && blocks.size() <= kMaxSegmentBlocks);
  Client::State& state = *client_.state_;
  const auto count = static_cast<uint32_t>(blocks.size());
  const auto shared = std::make_shared<const std::vector<Block>>(std::move(blocks));
  const Semaphore::Permit permit = co_await state.write_window.acquire(count * kBlockBytes);
  while (true) {
    Result<Placement> placed = co_await attempt(place(count));
    ran_out_ |= !placed;
    const Placement placement = unwrap(std::move(placed));
    const Address address{.segment = next_, .group = placement.group};
    ++next_.counter;
    sent_.push_back({address.segment, address.group});
    const Transfer transfer{.address = address,
                            .count = count,
                            .group_version = placement.version,
                            .purpose = purpose_};
    if (co_await send_copies(state.peers, placement.nodes, transfer, shared)) {
      Revision& oldest = groups_.try_emplace(placement.group, placement.revision).first->second;
      oldest = std::min(oldest, placement.revision);
      co_return address;
    }
    probe("pool.write_moved_on");
    state.tidying.spawn(client_.erase({{address.segment, address.group}}));
  }
}

void Writer::prepare_commit(meta::Transaction& transaction, pb::Layer& layer) const {
  for (const auto& [group, revision] : groups_)
    transaction.expect(meta::groups() / group, revision);
  layer.set_floor(next_.counter);
  prepared_ = true;
}

}  // namespace millpond::pool
