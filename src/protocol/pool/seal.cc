#include "protocol/pool/seal.h"

#include <algorithm>

#include "protocol/pool/lost_sectors.h"
#include "runtime/base/checksum.h"

namespace millpond::pool {

namespace {

uint32_t identity_checksum(Address address, uint64_t tag) {
  const struct {
    SegmentId segment;
    uint64_t slot;
    uint64_t tag;
  } identity{address.segment, address.slot, tag};
  return checksum(bytes_of(identity));
}

}  // namespace

SealedRun part_of(const SealedRun& run, uint32_t first, uint32_t count) {
  const size_t start = run.start(first);
  SealedRun part{run.seals.slice(first * sizeof(Seal), count * sizeof(Seal)),
                 run.data.slice(start, run.start(first + count) - start)};
  for (uint32_t i = first; !run.is_plain() && part.is_plain() && i < first + count; ++i) {
    if (run.size(i) == kBlockBytes) continue;
    part.bounds = run.bounds.slice(first * sizeof(uint32_t), (count + 1) * sizeof(uint32_t));
  }
  return part;
}

SealedRun join_blocks(const SealedBlocks& blocks) {
  Bytes seals = Bytes::allocate(blocks.size() * sizeof(Seal));
  uint8_t* at = seals.mutable_data();
  Rope data;
  data.reserve(blocks.size());
  for (const SealedBlock& block : blocks) {
    at = std::ranges::copy(bytes_of(block.seal), at).out;
    data.push_back(block.data_or_zeros());
  }
  return {std::move(seals), flatten(data),
          bounds_of(data.size(), [&](uint32_t i) { return data[i].size(); })};
}

SealedBlocks split_run(const SealedRun& run) {
  SealedBlocks blocks(run.count());
  for (uint32_t i = 0; i < run.count(); ++i) blocks[i] = {run.seal(i), run.slice(i)};
  return blocks;
}

Seal seal_of(Address address, uint64_t tag, ByteSpan data) {
  return {std::bit_cast<std::array<uint32_t, 2>>(tag),
          checksum(data, identity_checksum(address, tag))};
}

Seal seal_of(Address address, uint64_t tag, uint32_t data_checksum, size_t bytes) {
  return {std::bit_cast<std::array<uint32_t, 2>>(tag),
          join_checksums(identity_checksum(address, tag), data_checksum, bytes)};
}

bool is_intact(Address address, Seal seal, ByteSpan data) {
  return is_stored_size(data.size()) &&
         seal_of(address, seal.tag(), data).checksum == seal.checksum;
}

bool is_intact(Address address, const SealedRun& run) {
  for (uint32_t i = 0; i < run.count(); ++i) {
    if (!is_intact(address + i, run.seal(i), run.block(i))) return false;
  }
  return true;
}

uint64_t hash_of(Address address) {
  const auto mix = [](uint64_t value) {
    const __uint128_t product = __uint128_t{value} * 0x9e3779b97f4a7c15;
    return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
  };
  const SegmentId& id = address.segment;
  return mix(mix(mix(id.layer) + (uint64_t{id.term} << 32 | id.counter)) + address.slot);
}

bool has_lost_sectors(const SealedBlocks& blocks) {
  return std::ranges::any_of(
      blocks, [](const SealedBlock& block) { return has_lost_sectors(block.seal.tag()); });
}

bool is_complete(const SealedBlocks& blocks) {
  return std::ranges::none_of(blocks, [](const SealedBlock& block) { return block.data.empty(); });
}

}  // namespace millpond::pool
