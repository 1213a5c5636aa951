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

Seal seal_of(Address address, uint64_t tag, ByteSpan data) {
  return {std::bit_cast<std::array<uint32_t, 2>>(tag),
          checksum(data, identity_checksum(address, tag))};
}

Seal seal_of(Address address, uint64_t tag, uint32_t data_checksum) {
  return {std::bit_cast<std::array<uint32_t, 2>>(tag),
          join_checksums(identity_checksum(address, tag), data_checksum, kBlockBytes)};
}

bool is_intact(Address address, Seal seal, ByteSpan data) {
  return data.size() == kBlockBytes && seal_of(address, seal.tag(), data).checksum == seal.checksum;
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
