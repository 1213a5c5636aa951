#include "protocol/pool/protocol.h"

#include <algorithm>
#include <numeric>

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

using Sizes = absl::InlinedVector<uint16_t, 64>;

Bytes encode_sizes(const Sizes& sizes) {
  const size_t padding = 1 - std::accumulate(sizes.begin(), sizes.end(), size_t{0}) % 2;
  Bytes bytes = Bytes::allocate(padding + sizes.size() * sizeof(uint16_t));
  bytes.mutable_data()[0] = 0;
  std::memcpy(bytes.mutable_data() + padding, sizes.data(), bytes.size() - padding);
  return bytes;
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
  message.reserve(message.size() + 2 + blocks.size());
  message.push_back(std::move(seals));
  Sizes sizes;
  for (const SealedBlock& block : blocks) {
    at = std::ranges::copy(bytes_of(block.seal), at).out;
    sizes.push_back(message.emplace_back(block.data_or_zeros()).size());
  }
  if (std::cmp_less(std::ranges::count(sizes, kBlockBytes), sizes.size())) {
    message.push_back(encode_sizes(sizes));
  }
}

void append_runs(Rope& message, std::span<const SealedRun> runs) {
  for (const SealedRun& run : runs) message.push_back(run.seals);
  for (const SealedRun& run : runs) message.push_back(run.data);
  if (std::ranges::all_of(runs, &SealedRun::is_plain)) return;
  Sizes sizes;
  for (const SealedRun& run : runs) {
    for (uint32_t i = 0; i < run.count(); ++i) sizes.push_back(run.size(i));
  }
  message.push_back(encode_sizes(sizes));
}

SealedBlocks decode_blocks(const Bytes& bytes, uint32_t count) {
  return split_run(decode_run(bytes, count));
}

SealedRun decode_run(const Bytes& bytes, uint32_t count) {
  const size_t seals = count * sizeof(Seal);
  if (bytes.size() == seals + count * kBlockBytes)
    return {bytes.slice(0, seals), bytes.slice(seals)};
  const size_t sizes = count * sizeof(uint16_t);
  const auto size_of = [&](uint32_t i) {
    return load<uint16_t>(bytes, bytes.size() - sizes + i * sizeof(uint16_t));
  };
  size_t data = 0;
  bool fits = bytes.size() > seals + sizes;
  for (uint32_t i = 0; fits && i < count; ++i) {
    fits = is_stored_size(size_of(i));
    data += size_of(i);
  }
  if (!fits || bytes.size() != seals + (data | 1) + sizes) {
    throw Error(Code::kDamaged, "{} bytes are not {} sealed blocks", bytes.size(), count);
  }
  return {bytes.slice(0, seals), bytes.slice(seals, data), bounds_of(count, size_of)};
}

std::string encode_segments(std::span<const StoredSegment> segments) {
  static_assert(sizeof(StoredSegment) == 24);
  return encode_list(segments);
}

std::vector<StoredSegment> decode_segments(const std::string& bytes) {
  std::vector<StoredSegment> segments = load_all<StoredSegment>(bytes_in(bytes));
  for (const StoredSegment& segment : segments) {
    if (segment.blocks > kMaxSegmentBlocks || (segment.blocks == 0 && segment.packed_size != 0)) {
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
