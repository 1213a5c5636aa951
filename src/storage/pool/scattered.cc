// How a Client makes many short reads at once. One request to each node gives nearly every block.
// Whatever goes wrong with those is left to ordinary reads, which know what to do.
#include <algorithm>

#include "runtime/base/pieces.h"
#include "runtime/base/probe.h"
#include "storage/pool/client_state.h"

namespace millpond::pool {
namespace {

constexpr size_t kRereadsAtOnce = 16;

// A read, and where its blocks go.
struct PlacedRead {
  Step step;
  SealedRun* blocks;
};

Task<> run_placed_reads(Peers& peers, NodeId node, std::span<const PlacedRead> placed_reads,
                        Purpose purpose) {
  std::vector<Step> steps;
  steps.reserve(placed_reads.size());
  for (const PlacedRead& placed_read : placed_reads) steps.push_back(placed_read.step);
  const bool awaited = purpose == Purpose::kDestage;
  try {
    std::vector<SealedRun> runs =
        co_await read_steps(peers, node, std::move(steps),
                            awaited ? Lane::kLongRead : Lane::kBackground, awaited ? 500ms : 2s);
    for (size_t i = 0; i < runs.size(); ++i) *placed_reads[i].blocks = std::move(runs[i]);
  } catch (const Error&) {
    // Nobody waits, and a node that is this busy should not be asked for each block instead.
    if (awaited) co_return;
    peers.health(node).reads.failed(peers.env().now());
    throw;
  }
}

Task<> reread(CopyReader& copies, PlacedRead placed_read, Purpose purpose) {
  probe("pool.scattered_reread");
  *placed_read.blocks =
      co_await copies.read(placed_read.step.address, placed_read.step.count, purpose);
}

}  // namespace

Task<std::vector<SealedRun>> Client::fetch(std::vector<Step> steps, Purpose purpose) {
  std::vector<SealedRun> runs(steps.size());
  std::map<NodeId, std::vector<PlacedRead>> by_node;
  for (size_t i = 0; i < steps.size(); ++i) {
    if (!steps[i].is_valid()) continue;
    const Nodes nodes = state_->copies.choices(steps[i].address);
    if (!nodes.empty()) by_node[nodes.front()].push_back({steps[i], &runs[i]});
  }
  std::vector<Task<>> requests;
  for (const auto& [node, placed_reads] : by_node) {
    for (const auto piece : in_pieces(placed_reads, kMostStepsAtOnce)) {
      requests.push_back(run_placed_reads(state_->peers, node, piece, purpose));
    }
  }
  co_await run_all(state_->peers.env(), std::move(requests));

  std::vector<Task<>> rereads;
  for (size_t i = 0; i < steps.size(); ++i) {
    if (runs[i].count() == 0)
      rereads.push_back(reread(state_->copies, {steps[i], &runs[i]}, purpose));
  }
  co_await run_all(state_->peers.env(), std::move(rereads), kRereadsAtOnce);
  co_return runs;
}

Task<Rope> Client::read_scattered(std::vector<Short> reads) {
  std::vector<SealedRuns> cached(reads.size());
  std::vector<Step> steps;
  for (size_t i = 0; i < reads.size(); ++i) {
    const auto [address, count, tag] = reads[i];
    if (cache().find(address, count, cached[i]) == count) continue;
    cached[i].clear();
    steps.push_back({address, count});
  }
  std::vector<SealedRun> fetched = co_await fetch_unpacked(std::move(steps), Purpose::kDestage);

  Rope blocks;
  auto next = fetched.begin();
  for (size_t i = 0; i < reads.size(); ++i) {
    if (cached[i].empty()) cached[i].push_back(std::move(*next++));
    check_tags(reads[i].address, cached[i], reads[i].tag);
    Address at = reads[i].address;
    for (const SealedRun& run : cached[i]) {
      // It may have waited long for the others.
      if (!is_intact(std::exchange(at, at + run.count()), run)) {
        throw Error(Code::kDamaged, "a block has changed in this machine's memory");
      }
      for (uint32_t block = 0; block < run.count(); ++block) {
        blocks.push_back(run.data.slice(block * kBlockBytes, kBlockBytes));
      }
    }
  }
  co_return blocks;
}

}  // namespace millpond::pool
