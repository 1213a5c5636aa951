#include "storage/pool/steps.h"

namespace millpond::pool {

Task<SealedBlocks> read_steps(Peers& peers, NodeId node, std::span<const Step> steps) {
  pb::ReadStepsRequest request;
  request.set_node(node);
  request.set_steps(encode_steps(steps));
  const Bytes answer =
      co_await peers.caller(node, Lane::kLongRead).call(kReadSteps, std::move(request), 500ms);
  uint32_t total = 0;
  for (const Step& step : steps) total += step.count;
  SealedBlocks blocks = decode_blocks(answer, total);
  auto block = blocks.begin();
  for (const Step& step : steps) {
    for (uint32_t i = 0; i < step.count; ++i, ++block) {
      if (!is_intact(step.address + i, *block)) *block = {};
    }
  }
  co_return blocks;
}

}  // namespace millpond::pool
