#include "storage/pool/prefetcher.h"

#include "runtime/base/mix.h"
#include "runtime/base/probe.h"
#include "storage/pool/client_state.h"
#include "storage/pool/steps.h"

namespace millpond::pool {

namespace {

constexpr size_t kStepsPerReport = 32;
// An image's layers are the first that a disk reads from.
constexpr size_t kMostTrails = 32;
constexpr Duration kTimeout = 500ms;

// The node that keeps the layer's route: the same for all hosts that see the same nodes up.
std::optional<NodeId> guide_for(const pb::ClusterView& view, LayerId layer) {
  std::optional<NodeId> best;
  for (const pb::NodeView& node : view.nodes()) {
    const NodeId id = node.node().id();
    if (node.up() && (!best || mix(layer, id) > mix(layer, *best))) best = id;
  }
  return best;
}

}  // namespace

Prefetcher::Prefetcher(Client& client, const SegmentId& filling)
    : client_(client), filling_(filling), tasks_(client.state_->peers.env()) {}

Task<Rope> Prefetcher::read(Address address, uint32_t count, uint64_t tag, Purpose purpose) {
  if (const Step step{address, count}; address.segment.layer != filling_.layer && step.is_valid()) {
    note(step);
  }
  return client_.read(address, count, tag, purpose);
}

void Prefetcher::note(Step step) {
  const LayerId layer = step.address.segment.layer;
  if (trails_.size() == kMostTrails && !trails_.contains(layer)) return;
  Trail& trail = trails_[layer];
  if (trail.reported >= kMostBootSteps || trail.unreported.size() == kMostStepsAtOnce) return;
  trail.unreported.push_back(step);
  client_.state_->cached.cache().anticipate(step.address, step.count);
  trail.missed = trail.missed || !client_.state_->cached.cache().holds(step.address);
  if (trail.unreported.size() < kStepsPerReport || trail.busy) return;
  std::vector<Step> steps = std::exchange(trail.unreported, {});
  if (!std::exchange(trail.missed, false) && !trail.guided) return;
  trail.reported += steps.size();
  trail.busy = true;
  tasks_.spawn(follow(trail, std::move(steps)));
}

Task<> Prefetcher::follow(Trail& trail, std::vector<Step> steps) {
  Client::State& state = *client_.state_;
  std::map<NodeId, std::vector<Step>> wanted;
  if (const auto ahead = co_await attempt(ask_the_way(std::move(steps)))) {
    BlockCache& cache = state.cached.cache();
    for (const Step& step : *ahead) cache.anticipate(step.address + (step.count - 1), 1);
    for (const Step& step : *ahead) {
      if (cache.holds(step.address + (step.count - 1))) continue;
      if (const auto node = state.copies.first_choice(step.address)) wanted[*node].push_back(step);
    }
  }
  trail.guided = !wanted.empty();
  TaskGroup fetches(state.peers.env());
  for (auto& [node, its_steps] : wanted) fetches.spawn(fetch(node, std::move(its_steps)));
  co_await fetches.join();
  trail.busy = false;
}

Task<std::vector<Step>> Prefetcher::ask_the_way(std::vector<Step> steps) {
  Peers& peers = client_.state_->peers;
  const auto guide = guide_for(peers.directory().view(), steps.front().address.segment.layer);
  if (!guide) co_return {};
  pb::Steps report;
  report.set_steps(encode_steps(steps));
  const pb::Steps ahead =
      co_await peers.caller(*guide, Lane::kSmall).call(kFollow, std::move(report), kTimeout);
  co_return decode_steps(ahead.steps());
}

Task<> Prefetcher::fetch(NodeId node, std::vector<Step> steps) {
  Client::State& state = *client_.state_;
  try {
    const SealedBlocks blocks = co_await read_steps(state.peers, node, steps);
    for (const Step& step : steps) state.cached.cache().anticipate(step.address, step.count);
    auto block = blocks.begin();
    for (const Step& step : steps) {
      for (uint32_t i = 0; i < step.count; ++i, ++block) {
        if (block->data.empty()) continue;
        state.cached.cache().insert(step.address + i, {block->seal, Bytes::copy(block->data)});
      }
    }
    probe("pool.prefetched");
  } catch (const Error&) {
    probe("pool.prefetch_lost");
  }
}

}  // namespace millpond::pool
