#include "storage/pool/unpacking.h"

#include "protocol/pool/lost_sectors.h"
#include "storage/pool/client_state.h"

namespace millpond::pool {
namespace {

// Fewer are unpacked in about the time that it takes to hand them to another thread and back.
constexpr uint32_t kLeastBlocksForWorkers = 24;

void add_keys(const SealedRun& run, std::vector<packing::KeyName>& names) {
  for (uint32_t i = 0; i < run.count(); ++i) {
    if (is_packed(run.block(i))) packing::list_keys(run.block(i), names);
  }
}

std::vector<SealedRun> unpack_each(const packing::Keys& keys, std::span<const Step> steps,
                                   std::span<const SealedRun> runs) {
  std::vector<SealedRun> plain;
  plain.reserve(runs.size());
  for (size_t i = 0; i < runs.size(); ++i) {
    plain.push_back(runs[i].is_plain() ? runs[i] : unpack(keys, steps[i].address, runs[i]));
  }
  return plain;
}

}  // namespace

Block pack(const Block& plain, const packing::Key& key, packing::Effort effort) {
  const uint64_t block = disk_block_of(plain.tag);
  std::optional<packing::Packed> packed =
      packing::pack(key, block * kBlockBytes, plain.data, plain.checksum.value(), effort);
  if (!packed) throw Error(Code::kDamaged, "block {} has changed in this machine's memory", block);
  return {plain.tag, std::move(packed->pieces), packed->checksum};
}

std::vector<packing::KeyName> keys_for(const SealedRun& run) {
  std::vector<packing::KeyName> names;
  add_keys(run, names);
  return names;
}

SealedRun unpack(const packing::Keys& keys, Address address, const SealedRun& run) {
  SealedRun plain{Bytes::copy(run.seals), Bytes::allocate(run.count() * kBlockBytes)};
  for (uint32_t i = 0; i < run.count(); ++i) {
    uint8_t* to = plain.data.mutable_data() + i * kBlockBytes;
    if (!is_packed(run.block(i))) {
      std::ranges::copy(run.block(i), to);
      continue;
    }
    const uint64_t tag = run.seal(i).tag();
    packing::unpack(keys, disk_block_of(tag), run.block(i), to);
    std::ranges::copy(bytes_of(seal_of(address + i, tag, plain.block(i))),
                      plain.seals.mutable_data() + i * sizeof(Seal));
  }
  return plain;
}

Task<SealedRun> Client::State::unpack(Address address, SealedRun run) {
  if (run.is_plain()) co_return run;
  const Step step{address, run.count()};
  co_return std::move((co_await unpack_all({step}, {std::move(run)})).front());
}

Task<std::vector<SealedRun>> Client::State::unpack_all(std::vector<Step> steps,
                                                       std::vector<SealedRun> runs) {
  try {
    std::vector<packing::KeyName> names;
    for (const SealedRun& run : runs) add_keys(run, names);
    if (names.empty()) co_return runs;
    const packing::Keys found = co_await keys.get(std::move(names));
    if (blocks_in(steps) < kLeastBlocksForWorkers) co_return unpack_each(found, steps, runs);
    co_return co_await compute_urgently(
        peers.env(), [found, steps, runs] { return unpack_each(found, steps, runs); });
  } catch (const Error&) {
    for (size_t i = 0; i < runs.size(); ++i) {
      if (is_intact(steps[i].address, runs[i])) continue;
      throw Error(Code::kUnavailable, "a block has changed in this machine's memory");
    }
    throw;
  }
}

Task<SealedRun> Client::unpack(Address address, SealedRun run) {
  return state_->unpack(address, std::move(run));
}

Task<Bytes> Client::unpack(Block block) {
  const SealedRun run = join_blocks({{seal_of({}, block.tag, block.data), block.data}});
  co_return (co_await unpack({}, run)).data;
}

Task<std::vector<SealedRun>> Client::fetch_unpacked(std::vector<Step> steps, Purpose purpose) {
  std::vector<SealedRun> runs = co_await fetch(steps, purpose);
  co_return co_await state_->unpack_all(std::move(steps), std::move(runs));
}

}  // namespace millpond::pool
