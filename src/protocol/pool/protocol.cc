#include "protocol/pool/protocol.h"

#include <algorithm>

#include "runtime/base/checksum.h"

namespace millpond::pool {

namespace {

uint32_t checksum_of(const Transfer& transfer) {
  return checksum(bytes_of(transfer).first(offsetof(Transfer, checksum)));
}

template <Fixed T>
std::string encode_list(std::span<const T> items) {
  return {reinterpret_cast<const char*>(items.data()), items.size_bytes()};
}

}  // namespace

Bytes encode_transfer(Transfer transfer) {
  transfer.checksum = checksum_of(transfer);
  return Bytes::copy(bytes_of(transfer));
}

Transfer decode_transfer(const Bytes& message) {
  const auto transfer = load<Transfer>(message);
  if (transfer.checksum != checksum_of(transfer) || transfer.purpose > Purpose::kUpkeep ||
      !transfer.address.can_start(transfer.count)) {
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
  const SealedRun run = decode_run(bytes, count);
  SealedBlocks blocks(count);
  for (uint32_t i = 0; i < count; ++i) {
    blocks[i] = {run.seal(i), run.data.slice(i * kBlockBytes, kBlockBytes)};
  }
  return blocks;
}

SealedRun decode_run(const Bytes& bytes, uint32_t count) {
  if (bytes.size() != count * (sizeof(Seal) + kBlockBytes)) {
    throw Error(Code::kDamaged, "{} bytes are not {} sealed blocks", bytes.size(), count);
  }
  return {bytes.slice(0, count * sizeof(Seal)), bytes.slice(count * sizeof(Seal))};
}

SealedRun join_blocks(const SealedBlocks& blocks) {
  Rope message;
  append_blocks(message, blocks);
  return decode_run(flatten(message), static_cast<uint32_t>(blocks.size()));
}

std::string encode_segments(std::span<const StoredSegment> segments) {
  static_assert(sizeof(StoredSegment) == 24);
  return encode_list(segments);
}

std::vector<StoredSegment> decode_segments(const std::string& bytes) {
  std::vector<StoredSegment> segments = load_all<StoredSegment>(bytes_in(bytes));
  for (const StoredSegment& segment : segments) {
    if (segment.blocks > kMaxSegmentBlocks) {
      throw Error(Code::kDamaged, "a list of segments is malformed");
    }
  }
  return segments;
}

std::string encode_steps(std::span<const Step> steps) { return encode_list(steps); }

std::vector<Step> decode_steps(const std::string& bytes) {
  std::vector<Step> steps = load_all<Step>(bytes_in(bytes));
  if (steps.size() > kMostStepsAtOnce || !std::ranges::all_of(steps, &Step::is_valid)) {
    throw Error(Code::kDamaged, "a list of reads is malformed");
  }
  return steps;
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
