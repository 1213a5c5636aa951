// How a Client makes many short reads at once. The cache and one request to each node give nearly
// every block. Whatever goes wrong with those is left to ordinary reads, which know what to do.
#include <algorithm>

#include "runtime/base/pieces.h"
#include "runtime/base/probe.h"
#include "storage/pool/client_state.h"
#include "storage/pool/steps.h"

namespace millpond::pool {
namespace {

constexpr size_t kRereadsAtOnce = 16;

// A read, and where its blocks go.
struct Errand {
  Client::Short read;
  std::span<Bytes> blocks;

  Step step() const { return {read.address, read.count}; }
  bool is_done() const { return std::ranges::none_of(blocks, &Bytes::empty); }
  void offer(uint32_t index, const SealedBlock& block) const {
    if (!block.data.empty() && block.seal.tag() == read.tag + index) blocks[index] = block.data;
  }
};

Task<> run_errands(Peers& peers, NodeId node, std::span<const Errand> errands) {
  std::vector<Step> steps;
  steps.reserve(errands.size());
  for (const Errand& errand : errands) steps.push_back(errand.step());
  const Result<SealedBlocks> blocks = co_await attempt(read_steps(peers, node, steps));
  if (!blocks) co_return;
  auto block = blocks->begin();
  for (const Errand& errand : errands) {
    for (uint32_t i = 0; i < errand.read.count; ++i) errand.offer(i, *block++);
  }
}

Task<> reread(Client& client, Errand errand) {
  probe("pool.scattered_reread");
  const auto [address, count, tag] = errand.read;
  Rope blocks = co_await client.read(address, count, tag, Purpose::kDestage);
  std::ranges::move(blocks, errand.blocks.begin());
}

}  // namespace

Task<Rope> Client::read_scattered(std::vector<Short> reads) {
  size_t total = 0;
  for (const Short& read : reads) total += read.count;
  Rope blocks(total);

  std::vector<Errand> open;
  std::map<NodeId, std::vector<Errand>> by_node;
  std::span<Bytes> rest(blocks);
  for (const Short& read : reads) {
    const Errand errand{read, rest.first(read.count)};
    rest = rest.subspan(read.count);
    for (uint32_t i = 0; i < read.count; ++i) {
      if (const auto* cached = state_->cached.cache().find(read.address + i)) {
        errand.offer(i, *cached);
      }
    }
    if (errand.is_done()) continue;
    open.push_back(errand);
    if (!errand.step().is_valid()) continue;
    if (const auto node = state_->copies.first_choice(read.address)) {
      by_node[*node].push_back(errand);
    }
  }

  std::vector<Task<>> requests;
  for (const auto& [node, errands] : by_node) {
    for (const auto piece : in_pieces(errands, kMostStepsAtOnce)) {
      requests.push_back(run_errands(state_->peers, node, piece));
    }
  }
  co_await run_all(state_->peers.env(), std::move(requests));

  std::vector<Task<>> rereads;
  for (const Errand& errand : open) {
    if (!errand.is_done()) rereads.push_back(reread(*this, errand));
  }
  co_await run_all(state_->peers.env(), std::move(rereads), kRereadsAtOnce);
  co_return blocks;
}

}  // namespace millpond::pool
