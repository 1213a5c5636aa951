#include "host/cache/stored_blocks.h"

#include "runtime/base/checksum.h"
#include "runtime/base/probe.h"
#include "storage/pool/unpacking.h"

namespace millpond::cache {
namespace {

constexpr size_t kPackersAtOnce = 2;

// The new seal vouches for the piece only if the old one did for the block.
pool::SealedBlock pack_block(const packing::Key& key, pool::Address address,
                             const pool::SealedBlock& block) {
  const uint64_t tag = block.seal.tag();
  const uint32_t sum = checksum(block.data);
  if (seal_of(address, tag, sum).checksum != block.seal.checksum) {
    throw Error(Code::kDamaged, "a block of an image has changed in this machine's memory");
  }
  const pool::Block packed = pool::pack({tag, block.data, sum}, key, packing::Effort::kThorough);
  return {seal_of(address, tag, packed.checksum.value(), packed.data.size()), packed.data};
}

// One that the layer's readers have already, and that goes with the layer's tenant.
packing::KeyName key_for(const map::Chain& chain, LayerId layer) {
  const map::Chain from_layer = chain.from(layer);
  const auto names = (from_layer == map::Chain() ? chain : from_layer).keys();
  return names.empty() ? packing::KeyName{.owner = layer} : names.back();
}

Task<> pack_run(Env& env, packing::Key key, Fetched& piece) {
  probe("cache.packed_again");
  piece.blocks = co_await compute(env, [key, piece] {
    pool::SealedBlocks blocks = split_run(piece.blocks);
    for (uint32_t i = 0; i < blocks.size(); ++i) {
      if (!pool::is_packed(blocks[i].data))
        blocks[i] = pack_block(key, piece.address + i, blocks[i]);
    }
    return join_blocks(blocks);
  });
}

}  // namespace

// Memory is checked too: it may have changed, and what this host destaged is there unsealed.
std::optional<pool::SealedRun> find_nearby(Library& library, pool::Step step) {
  if (auto run = library.shares.find(step)) return run;
  pool::SealedRuns runs;
  if (library.pool.cache().find(step.address, step.count, runs) < step.count) return std::nullopt;
  Rope whole;
  pool::append_runs(whole, runs);
  pool::SealedRun run = pool::decode_run(flatten(whole), step.count);
  return is_intact(step.address, run) ? std::optional(std::move(run)) : std::nullopt;
}

Task<std::vector<Fetched>> pack_plain(Library& library, Image& image, std::vector<Fetched> pieces) {
  std::vector<Task<>> packers;
  for (Fetched& piece : pieces) {
    if (!piece.has_plain_blocks()) continue;
    const packing::KeyName name =
        key_for(co_await library.chain_of(image), piece.address.segment.layer);
    const packing::Keys keys = co_await library.pool.keys().get({name});
    packers.push_back(pack_run(library.env, *keys.find(name), piece));
  }
  co_await run_all(library.env, std::move(packers), kPackersAtOnce);
  co_return pieces;
}

Task<> remember(Library& library, Fetched piece, pool::Favour favour) {
  const pool::SealedRun plain =
      co_await library.pool.unpack(piece.address, std::move(piece.blocks));
  library.pool.cache().insert(piece.address, plain, favour);
}

}  // namespace millpond::cache
