#include "protocol/pool/reference.h"

#include <algorithm>
#include <numeric>

#include "runtime/base/checksum.h"

namespace millpond::pool {
namespace {

bool adds_up(const pb::References& message, uint32_t count) {
  const int records = message.epochs_size();
  const auto is_record = [&](uint32_t source) { return source <= static_cast<uint32_t>(records); };
  const auto is_named = [&](uint32_t slot) {
    return slot < count && message.sources(static_cast<int>(slot)) != 0;
  };
  return message.seqs_size() == records && message.parts_size() == records &&
         std::accumulate(message.parts().begin(), message.parts().end(), int64_t{0}) ==
             message.checksums_size() &&
         (message.sizes().empty() || message.sizes_size() == message.checksums_size()) &&
         std::ranges::all_of(message.sizes(), is_stored_size) &&
         std::cmp_equal(message.sources_size(), count) &&
         std::ranges::all_of(message.sources(), is_record) &&
         std::ranges::count(message.sources(), 0U) + message.tags_size() == count &&
         message.seconds_size() == message.paired_size() &&
         std::ranges::all_of(message.seconds(), is_record) &&
         std::ranges::all_of(message.paired(), is_named);
}

}  // namespace

std::optional<uint32_t> join_pieces(const PartChecksums& parts, const PieceSizes& sizes) {
  if (parts.size() != sizes.size() || !std::ranges::all_of(sizes, is_stored_size)) return {};
  uint32_t whole = 0;
  uint64_t bytes = 0;
  for (size_t i = 0; i < parts.size(); ++i) {
    whole = i == 0 ? parts[i] : join_checksums(whole, parts[i], sizes[i]);
    bytes += sizes[i];
  }
  return checksum_zeros(-bytes % kSectorBytes, whole);
}

uint32_t checksum_of_seals(const ByReference& segment) {
  uint32_t sum = 0;
  for (const ByReference::Slot& slot : segment.slots)
    sum = checksum(bytes_of(slot.block.seal), sum);
  return sum;
}

// | size of the References | References | the attached blocks |
Rope encode_references(const ByReference& segment) {
  pb::References message;
  message.set_disk(segment.disk);
  message.set_seals_checksum(checksum_of_seals(segment));
  for (const LoggedRecord& record : segment.records) {
    message.add_epochs(record.epoch);
    message.add_seqs(record.seq);
    message.add_parts(static_cast<uint32_t>(record.parts.size()));
    message.mutable_checksums()->Add(record.parts.begin(), record.parts.end());
    message.mutable_sizes()->Add(record.sizes.begin(), record.sizes.end());
  }
  SealedBlocks attached;
  for (const auto& [source, block] : segment.slots) {
    if (source && source->second) {
      message.add_paired(message.sources_size());
      message.add_seconds(*source->second + 1);
    }
    message.add_sources(source ? source->record + 1 : 0);
    if (source) {
      message.add_tags(block.seal.tag());
    } else {
      attached.push_back(block);
    }
  }
  Rope body = rpc::encode(message);
  body.insert(body.begin(), Bytes::copy(bytes_of(static_cast<uint32_t>(total_size(body)))));
  append_blocks(body, attached);
  return body;
}

ByReference decode_references(const Bytes& bytes, uint32_t count) {
  const auto size = load<uint32_t>(bytes);
  if (size > bytes.size() - sizeof size) throw Error(Code::kDamaged, "references are cut short");
  const auto message = rpc::decode<pb::References>(bytes.slice(sizeof size, size), Code::kDamaged);
  if (!adds_up(message, count)) throw Error(Code::kDamaged, "a list of references is malformed");

  ByReference segment{.disk = message.disk(), .seals_checksum = message.seals_checksum()};
  segment.records.reserve(message.epochs_size());
  const uint32_t* checksums = message.checksums().data();
  for (int i = 0; i < message.epochs_size(); ++i) {
    segment.records.push_back(
        {message.epochs(i), message.seqs(i), {checksums, checksums + message.parts(i)}});
    if (!message.sizes().empty()) {
      const uint32_t* sizes = message.sizes().data() + (checksums - message.checksums().data());
      segment.records.back().sizes.assign(sizes, sizes + message.parts(i));
    }
    checksums += message.parts(i);
  }
  SealedBlocks attached =
      decode_blocks(bytes.slice(sizeof size + size), count - message.tags_size());
  auto block = attached.begin();
  auto tag = message.tags().begin();
  segment.slots.reserve(count);
  for (const uint32_t source : message.sources()) {
    if (source == 0) {
      segment.slots.push_back({std::nullopt, std::move(*block++)});
    } else {
      segment.slots.push_back(
          {Source{source - 1}, {{std::bit_cast<std::array<uint32_t, 2>>(*tag++)}, {}}});
    }
  }
  for (int i = 0; i < message.paired_size(); ++i) {
    if (message.seconds(i) != 0)
      segment.slots[message.paired(i)].source->second = message.seconds(i) - 1;
  }
  return segment;
}

}  // namespace millpond::pool
