#include "storage/pool/writer.h"

#include "protocol/pool/recompressed.h"
#include "runtime/base/probe.h"
#include "storage/pool/client_state.h"
#include "storage/pool/delivery.h"
#include "storage/pool/placement.h"
#include "storage/pool/trickle.h"

namespace millpond::pool {

namespace {

// A large commit is spread over a few groups, for bandwidth; each costs it one comparison.
constexpr uint64_t kBlocksPerGroup = kMaxSegmentBlocks;
constexpr uint32_t kMaxRotations = 16;
constexpr uint64_t kMostWeight = 64;
// A larger segment may be late for its size alone, and costs too much to send twice.
constexpr uint32_t kMostBlocksSentAgain = 256;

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
  if (!prepared_ && purpose_ != Purpose::kGuest) discard();
}

void Writer::discard() {
  if (sent_.empty()) return;
  probe("pool.segments_discarded");
  Client::State& state = *client_.state_;
  state.tidying.spawn(erase_twice(state.peers.env(), client_, std::exchange(sent_, {})));
}

Task<Placement> Writer::place(uint32_t blocks, const Origin* origin) {
  Client::State& state = *client_.state_;
  Env& env = state.peers.env();
  if (for_image_) {
    std::optional<Placement> placement =
        choose_image_group(state.peers, state.groups, groups_.size() < kMaxRotations ? 0 : current_,
                           blocks * kBlockBytes);
    current_ = placement ? placement->group : 0;
    if (placement) co_return std::move(*placement);
    for_image_ = false;
  }
  while (true) {
    if (blocks_in_current_ >= kBlocksPerGroup && rotations_ < kMaxRotations) {
      ++rotations_;
      current_ = 0;
      blocks_in_current_ = 0;
    }
    const GroupId home = origin != nullptr && origin->stays ? group_at(state.peers, *origin) : 0;
    std::optional<Placement> placement = choose_group(
        state.peers, state.groups, home != 0 ? home : current_, blocks * kBlockBytes, purpose_);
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

bool Writer::may_leave(NodeId node, uint32_t blocks) const {
  Client::State& state = *client_.state_;
  return is_urgent_ && is_urgent_() && blocks <= kMostBlocksSentAgain &&
         state.peers.extras().has_credit() &&
         has_quick_group_without(state.peers, state.groups, node, blocks * kBlockBytes, purpose_);
}

Task<Address> Writer::write(std::vector<Block> blocks, const Origin* origin) {
  CHECK(!blocks.empty() && blocks.size() <= kMaxSegmentBlocks);
  Client::State& state = *client_.state_;
  const auto count = static_cast<uint32_t>(blocks.size());
  const auto size = static_cast<uint32_t>(segment_of({}, blocks).bytes() / kBlockBytes);
  const auto shared = std::make_shared<const std::vector<Block>>(std::move(blocks));
  // While guests' requests queue, fewer segments are on their way beside them.
  const uint64_t weight =
      kMostWeight / std::max<uint64_t>(state.peers.extras().ahead(kMostWeight), 1);
  Semaphore::Permit permit;
  // One that trickles takes long, and would hold up other disks' segments.
  if (origin == nullptr || origin->trickle == nullptr || !origin->trickle->is_on())
    permit = co_await state.write_window.acquire(size * kBlockBytes * weight);
  int tries = 0;
  const auto send = [&](const Placement& placement, Transfer transfer) {
    ++tries;
    const MayLeave leaves = [&](NodeId node) { return tries == 1 && may_leave(node, size); };
    return deliver_copies(state.peers, placement.nodes, transfer, shared, origin, leaves);
  };
  co_return co_await have_written(count, size, send, origin);
}

Task<Address> Writer::have_written(uint32_t count, uint32_t size, Send send, const Origin* origin) {
  Client::State& state = *client_.state_;
  while (true) {
    const Placement placement = co_await place(size, origin);
    Address address{.segment = next_, .group = placement.group};
    if (marks_recompressed_) address.segment.counter |= kRecompressed;
    ++next_.counter;
    sent_.push_back({address.segment, address.group});
    const Transfer transfer{.address = address,
                            .count = count,
                            .group_version = placement.version,
                            .purpose = purpose_};
    const bool stored = co_await state.reach.note_write(send(placement, transfer));
    if (stored) {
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
