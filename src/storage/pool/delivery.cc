#include "storage/pool/delivery.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include "protocol/log/protocol.h"
#include "runtime/base/checksum.h"
#include "runtime/base/probe.h"
#include "runtime/io/task_group.h"
#include "runtime/rpc/slices.h"
#include "storage/pool/trickle.h"

namespace millpond::pool {
namespace {

constexpr size_t kOffloadBlocks = 256;
constexpr Duration kPingAfter = 250ms;
constexpr Duration kPingTimeout = 750ms;
constexpr Duration kByValueFor = 1s;
constexpr int kOverdueAtTimesTheFirst = 8;
// For an overdue copy. A log that is short has no credit left by the first ping.
constexpr int kLooksPerPing = 2;

using WriteMethod = rpc::Method<rpc::Raw, pb::PoolDone>;

// What can be made for all copies at once, on any thread.
struct Prepared {
  SealedBlocks sealed;
  std::vector<bool> logged;  // the blocks that have a source
  Rope references;           // for a log that holds them all
};

struct WriteRequest {
  const std::vector<Block>& blocks;
  Prepared prepared;
  const Origin* origin;
  const MayLeave& may_leave;
  Time overdue_at = kNever;  // known once one copy is stored
};

SealedBlocks seal(Address address, const std::vector<Block>& blocks) {
  SealedBlocks sealed;
  sealed.reserve(blocks.size());
  for (const Block& block : blocks) {
    CHECK(is_stored_size(block.data.size()));
    const Address place = address + sealed.size();
    sealed.push_back({block.checksum ? seal_of(place, block.tag, *block.checksum, block.data.size())
                                     : seal_of(place, block.tag, block.data),
                      block.data});
  }
  return sealed;
}

Rope name_blocks(const std::vector<Block>& blocks, const SealedBlocks& sealed, const Origin& origin,
                 const std::vector<bool>& named) {
  ByReference message{.disk = origin.disk};
  absl::flat_hash_map<uint32_t, uint32_t> numbers(named.size());
  const auto renumber = [&](uint32_t& record) {
    const auto [number, is_new] = numbers.try_emplace(record, message.records.size());
    if (is_new) message.records.push_back((*origin.records)[record]);
    record = number->second;
  };
  message.records.reserve(named.size());
  message.slots.reserve(named.size());
  for (size_t slot = 0; slot < named.size(); ++slot) {
    if (!named[slot]) {
      message.slots.push_back({std::nullopt, sealed[slot]});
      continue;
    }
    message.slots.push_back({blocks[slot].source, {sealed[slot].seal, {}}});
    Source& source = *message.slots.back().source;
    renumber(source.record);
    if (source.second) renumber(*source.second);
  }
  return encode_references(message);
}

bool is_worth_naming(const std::vector<Block>& blocks, const std::vector<bool>& named) {
  uint64_t bytes = 0;
  for (size_t i = 0; i < named.size(); ++i) bytes += named[i] ? blocks[i].data.size() : 0;
  return bytes >= kLeastReferencedBytes &&
         std::cmp_greater_equal(std::ranges::count(named, true), kLeastReferences);
}

Prepared prepare(Address address, const std::vector<Block>& blocks, const Origin* origin) {
  Prepared prepared{.sealed = seal(address, blocks)};
  if (origin == nullptr) return prepared;
  for (const Block& block : blocks) prepared.logged.push_back(block.source.has_value());
  if (is_worth_naming(blocks, prepared.logged)) {
    prepared.references = name_blocks(blocks, prepared.sealed, *origin, prepared.logged);
  }
  return prepared;
}

Task<Prepared> prepare_aside(Env& env, Address address, const SharedBlocks& blocks,
                             const Origin* origin) {
  const std::optional copy = origin == nullptr ? std::nullopt : std::optional(*origin);
  return compute(env, [=] { return prepare(address, *blocks, copy ? &*copy : nullptr); });
}

// Throws if the node is in no state to finish a write.
Task<bool> is_backlogged(Peers& peers, NodeId node) {
  if (!peers.is_up(node)) throw Error(Code::kUnavailable, "the node is down");
  co_return (co_await peers.ping(node, kPingTimeout)).backlogged();
}

// A link may be slow only with the queue that this segment is in. The bytes would cross it all the
// same, and sending them elsewhere too would fill the next link.
bool is_slow_itself(Peers& peers, NodeId id) {
  const pb::NodeView* node = peers.directory().node(id);
  return node == nullptr || !node->up() || node->impairment() > pb::SLOW_LINK;
}

// Grants count for one connection, so nothing may run between them and the call.
Task<pb::PoolDone> send_with_grants(rpc::Caller& caller, WriteMethod method, Transfer transfer,
                                    const Rope& body, const Origin* origin) {
  Rope message{encode_transfer(transfer)};
  message.insert(message.end(), body.begin(), body.end());
  caller.vouch(right_to(transfer.address.segment));
  if (method.id == kWriteByReference.id) caller.vouch(log::right_to(origin->disk, UINT32_MAX));
  co_return co_await caller.call(method, std::move(message), 60s);
}

struct TrickleWay {
  Semaphore::Permit turn;
  std::shared_ptr<rpc::Connection> connection;
};

// Empty unless the segment is to trickle. Nothing else could pass it on a shared connection.
Task<TrickleWay> connect_for_trickle(Peers& peers, NodeId node, const Origin* origin) {
  Trickle* trickle = origin == nullptr ? nullptr : origin->trickle;
  if (trickle == nullptr || !trickle->is_on()) co_return TrickleWay();
  Semaphore::Permit turn = co_await trickle->take_turn(node);
  const pb::NodeView* view = peers.directory().node(node);
  if (!trickle->is_on() || view == nullptr || !view->up()) co_return TrickleWay();
  std::shared_ptr<rpc::Connection> connection =
      co_await peers.network().connect(view->node().pool_address(), nullptr, rpc::Traffic::kBulk);
  rpc::send_calls_in_slices(*connection, [trickle, node] { return trickle->next_slice(node); });
  co_return TrickleWay{std::move(turn), std::move(connection)};
}

// A queue on the node can make a healthy write slow, so it is pings that have a short timeout.
Task<Result<pb::PoolDone>> send_watched(Peers& peers, WriteMethod method, Transfer transfer,
                                        const Rope& body, const WriteRequest& write_request) {
  const bool is_awaited = transfer.purpose == Purpose::kGuest;
  const TrickleWay own = co_await connect_for_trickle(peers, transfer.node, write_request.origin);
  const Lane lane = is_awaited ? Lane::kLongRead : Lane::kBackground;
  rpc::Caller& caller = own.connection ? *own.connection : peers.caller(transfer.node, lane);
  std::optional<Result<pb::PoolDone>> result;
  Condition done;
  TaskGroup call(peers.env());
  const bool was_sound = !is_slow_itself(peers, transfer.node);
  call.spawn(deliver(send_with_grants(caller, method, transfer, body, write_request.origin), result,
                     done));
  for (int looks = 1; !result; ++looks) {
    if (!co_await done.wait_until(peers.env().now() + kPingAfter / kLooksPerPing)) {
      if (!result && peers.env().now() >= write_request.overdue_at &&
          write_request.may_leave(transfer.node)) {
        probe("pool.overdue_write_given_up");
        peers.extras().spend();
        throw Error(Code::kUnavailable, "the node is far slower than another");
      }
      if (looks % kLooksPerPing != 0) continue;
      co_await is_backlogged(peers, transfer.node);
      // It could hold the disk's records in every log for minutes. One that was known to be slow
      // has been chosen for want of a better, and is waited for.
      if (!result && was_sound && is_slow_itself(peers, transfer.node)) {
        probe("pool.slow_write_given_up");
        throw Error(Code::kUnavailable, "the node has been found to be slow");
      }
    }
  }
  co_return std::move(*result);
}

Task<pb::PoolDone> send(Peers& peers, WriteMethod method, Transfer transfer, Rope body,
                        const WriteRequest& write_request) {
  while (true) {
    Result<pb::PoolDone> result =
        co_await send_watched(peers, method, transfer, body, write_request);
    if (result || result.error().code() != Code::kBusy) co_return unwrap(std::move(result));
    probe("pool.write_backlogged");
    do {
      co_await peers.env().sleep(100ms + 1ms * (peers.env().random() % 400));
    } while (co_await is_backlogged(peers, transfer.node));
  }
}

// Which blocks `log` holds.
std::vector<bool> held_by(const Origin::Log& log, const WriteRequest& write_request) {
  std::vector<bool> held;
  held.reserve(write_request.blocks.size());
  for (const Block& block : write_request.blocks) {
    const std::optional<Source>& source = block.source;
    held.push_back(source && log.holds[source->record] &&
                   (!source->second || log.holds[*source->second]));
  }
  return held;
}

// False if the copy must be sent by value after all.
Task<bool> send_by_reference(Peers& peers, Transfer transfer, const WriteRequest& write_request) {
  Health& health = peers.health(transfer.node);
  const Origin::Log* log =
      write_request.origin ? write_request.origin->log_of(transfer.node) : nullptr;
  if (log == nullptr) co_return false;
  std::vector<bool> named = held_by(*log, write_request);
  const auto& [sealed, logged, references] = write_request.prepared;
  const std::vector<Block>& blocks = write_request.blocks;
  while (peers.env().now() >= health.by_value_until && is_worth_naming(blocks, named)) {
    Rope body =
        named == logged ? references : name_blocks(blocks, sealed, *write_request.origin, named);
    const pb::PoolDone answer =
        co_await send(peers, kWriteByReference, transfer, std::move(body), write_request);
    if (answer.log_is_full()) {
      probe("pool.references_refused");
      health.by_value_until = peers.env().now() + kByValueFor;
      break;
    }
    if (answer.lacking().empty()) co_return true;
    probe("pool.references_lacking");
    for (const uint32_t slot : answer.lacking()) {
      if (slot >= named.size() || !named[slot]) co_return false;
      named[slot] = false;
    }
  }
  co_return false;
}

Task<> send_copy(Peers& peers, Transfer transfer, WriteRequest& write_request,
                 std::optional<WriteQueue::Entry>& entry) {
  Env& env = peers.env();
  Health& health = peers.health(transfer.node);
  const absl::Cleanup ended = [&] { entry.reset(); };
  const Time began = env.now();
  try {
    if (!co_await send_by_reference(peers, transfer, write_request)) {
      Rope body;
      append_blocks(body, write_request.prepared.sealed);
      const WriteMethod method = transfer.address.segment.is_straight() ? kWriteStraight : kWrite;
      co_await send(peers, method, transfer, std::move(body), write_request);
    }
    health.writes.succeeded(env.now());
    write_request.overdue_at =
        std::min(write_request.overdue_at, began + kOverdueAtTimesTheFirst * (env.now() - began));
  } catch (const Error& error) {
    if (error.code() == Code::kNoSpace) {
      health.full_until = env.now() + 250ms;
    } else {
      health.writes.failed(env.now());
    }
    throw;
  }
}

bool has_changed(const Block& block) {
  return block.checksum && checksum(block.data) != *block.checksum;
}

}  // namespace

// A failure does not cancel the other copies, or deleting them could overtake them.
Task<bool> deliver_copies(Peers& peers, Nodes nodes, Transfer transfer, SharedBlocks blocks,
                          const Origin* origin, MayLeave may_leave) {
  std::vector<std::optional<WriteQueue::Entry>> entries(nodes.size());
  const uint64_t size = ceil_div(stored_bytes(*blocks), kBlockBytes);
  for (size_t i = 0; i < nodes.size(); ++i) {
    entries[i].emplace(peers.health(nodes[i]).writing, peers.env(), size);
  }
  const bool is_quick =
      blocks->size() < kOffloadBlocks || (origin == nullptr && blocks->front().checksum);
  WriteRequest write_request{
      *blocks,
      is_quick ? prepare(transfer.address, *blocks, origin)
               : co_await prepare_aside(peers.env(), transfer.address, blocks, origin),
      origin, may_leave};
  std::vector<Task<Result<>>> copies;
  for (const NodeId node : nodes) {
    transfer.node = node;
    copies.push_back(attempt(send_copy(peers, transfer, write_request, entries[copies.size()])));
  }
  bool stored = true;
  for (const Result<>& copy : co_await gather(peers.env(), std::move(copies))) {
    stored &= copy.has_value();
    if (!copy && copy.error().code() == Code::kDamaged &&
        std::ranges::any_of(*blocks, has_changed)) {
      throw Error(Code::kDamaged, "a block has changed in this machine's memory");
    }
  }
  co_return stored;
}

}  // namespace millpond::pool
