#include "pool/protocol.h"

#include "base/checksum.h"

namespace millpond::pool {

namespace {

uint32_t checksum_of(const Transfer& transfer) {
  return checksum(bytes_of(transfer).first(offsetof(Transfer, checksum)));
}

}  // namespace

Bytes encode_transfer(Transfer transfer) {
  transfer.checksum = checksum_of(transfer);
  return Bytes::copy(bytes_of(transfer));
}

Transfer decode_transfer(const Bytes& message) {
  const auto transfer = load<Transfer>(message);
  if (transfer.checksum != checksum_of(transfer) || transfer.purpose > Purpose::kUpkeep ||
      transfer.count == 0 || uint64_t{transfer.address.slot} + transfer.count > kMaxSegmentBlocks) {
    throw Error(Code::kDamaged, "a request to the pool is malformed");
  }
  return transfer;
}

void append_blocks(Rope& message, const SealedBlocks& blocks) {
  Bytes seals = Bytes::allocate(blocks.size() * sizeof(Seal));
  uint8_t* at = seals.mutable_data();
  message.reserve(message.size() + 1 + blocks.size());
  message.push_back(std::move(seals));
  for (const SealedBlock& block : blocks) {
    at = std::ranges::copy(bytes_of(block.seal), at).out;
    message.push_back(block.data.empty() ? Bytes::zeros(kBlockBytes) : block.data);
  }
}

SealedBlocks decode_blocks(const Bytes& bytes, uint32_t count) {
  if (bytes.size() != count * (sizeof(Seal) + kBlockBytes)) {
    throw Error(Code::kDamaged, "{} bytes are not {} sealed blocks", bytes.size(), count);
  }
  SealedBlocks blocks(count);
  for (size_t i = 0; i < count; ++i) {
    blocks[i] = {load<Seal>(bytes, i * sizeof(Seal)),
                 bytes.slice(count * sizeof(Seal) + i * kBlockBytes, kBlockBytes)};
  }
  return blocks;
}

std::string encode_segments(std::span<const StoredSegment> segments) {
  static_assert(Fixed<StoredSegment> && sizeof(StoredSegment) == 24);
  return {reinterpret_cast<const char*>(segments.data()), segments.size_bytes()};
}

std::vector<StoredSegment> decode_segments(const std::string& bytes) {
  const ByteSpan all(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  std::vector<StoredSegment> segments;
  for (size_t at = 0; at < all.size(); at += sizeof(StoredSegment)) {
    segments.push_back(load<StoredSegment>(all, at));
    if (segments.back().blocks > kMaxSegmentBlocks) {
      throw Error(Code::kDamaged, "a list of segments is malformed");
    }
  }
  return segments;
}

pb::SegmentName name_of(SegmentId id) {
  pb::SegmentName name;
  name.set_layer(id.layer);
  name.set_term(id.term);
  name.set_counter(id.counter);
  return name;
}

SegmentId id_of(const pb::SegmentName& name) { return {name.layer(), name.term(), name.counter()}; }

SegmentId successor(SegmentId id) {
  if (++id.counter == 0 && ++id.term == 0) ++id.layer;
  return id;
}

std::string describe(SegmentId id) {
  return fmt::format("segment {:016x}.{}.{}", id.layer, id.term, id.counter);
}

}  // namespace millpond::pool
