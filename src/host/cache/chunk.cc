#include "host/cache/chunk.h"

#include <algorithm>

#include "runtime/base/checksum.h"

namespace millpond::cache {
namespace {

constexpr std::string_view kLabel = "millpond host cache\n";

// The runs follow, and then each block's size in two bytes.
struct StoredHeader {
  static constexpr uint32_t kVersion = 2;

  uint32_t checksum = 0;  // of the rest of the block
  uint32_t version = kVersion;
  Provenance provenance;
  uint32_t runs = 0;
  uint32_t favoured = 0;
};

struct [[gnu::packed]] StoredRun {
  LayerId layer;
  uint32_t term;
  uint32_t counter;
  uint64_t tag;
  uint16_t slot;
  uint16_t count;
};
static_assert(sizeof(StoredHeader) == 40 && sizeof(StoredRun) == 28);

uint32_t checksum_of(ByteSpan block) {
  return checksum(block.subspan(sizeof(uint32_t)), checksum(bytes_in(kLabel)));
}

void add_block(ChunkHeader& header, size_t size) {
  header.bounds.push_back(header.bounds.back() + kChecksumBytes + size);
  header.has_plain_blocks |= size == kBlockBytes;
}

Bytes block_with(ByteSpan start) {
  Bytes block = Bytes::allocate_aligned(kBlockBytes);
  std::memset(block.mutable_data(), 0, block.size());
  std::ranges::copy(start, block.mutable_data());
  return block;
}

}  // namespace

uint32_t ChunkHeader::most_blocks(size_t runs) {
  const size_t used = std::min(kBlockBytes, sizeof(StoredHeader) + runs * sizeof(StoredRun));
  return std::min<size_t>(kMostChunkBlocks, (kBlockBytes - used) / sizeof(uint16_t));
}

Bytes ChunkHeader::encode() const {
  CHECK(runs.size() <= blocks() && blocks() <= most_blocks(runs.size()));
  Bytes block = block_with(bytes_of(StoredHeader{.provenance = provenance,
                                                 .runs = static_cast<uint32_t>(runs.size()),
                                                 .favoured = favoured ? 1U : 0U}));
  uint8_t* at = block.mutable_data() + sizeof(StoredHeader);
  const auto append = [&](const auto& value) { at = std::ranges::copy(bytes_of(value), at).out; };
  for (const auto& [segment, tag, slot, count] : runs) {
    append(StoredRun{segment.layer, segment.term, segment.counter, tag, static_cast<uint16_t>(slot),
                     static_cast<uint16_t>(count)});
  }
  for (uint32_t i = 0; i < blocks(); ++i) append(static_cast<uint16_t>(size_of(i)));
  std::ranges::copy(bytes_of(checksum_of(block)), block.mutable_data());
  return block;
}

std::optional<ChunkHeader> ChunkHeader::decode(ByteSpan block) {
  const auto stored = load<StoredHeader>(block);
  const uint32_t most = most_blocks(stored.runs);
  if (stored.version != StoredHeader::kVersion || !is_chunk_header(block) || most == 0) {
    return std::nullopt;
  }
  ChunkHeader header{.provenance = stored.provenance, .favoured = stored.favoured != 0};
  size_t at = sizeof stored;
  size_t blocks = 0;
  for (uint32_t i = 0; i < stored.runs; ++i, at += sizeof(StoredRun)) {
    const auto run = load<StoredRun>(block, at);
    if (!pool::Address{.slot = run.slot}.can_start(run.count)) return std::nullopt;
    header.runs.push_back({{run.layer, run.term, run.counter}, run.tag, run.slot, run.count});
    blocks += run.count;
  }
  if (blocks > most) return std::nullopt;
  header.bounds.reserve(blocks + 1);
  for (; header.blocks() < blocks; at += sizeof(uint16_t)) {
    const auto size = load<uint16_t>(block, at);
    if (!pool::is_stored_size(size)) return std::nullopt;
    add_block(header, size);
  }
  return header.bounds.back() <= kChunkBytes ? std::optional(std::move(header)) : std::nullopt;
}

pool::SealedRun ChunkHeader::extract(uint32_t first, uint32_t count, uint64_t tag,
                                     ByteSpan bytes) const {
  pool::SealedRun run{
      Bytes::allocate(count * sizeof(pool::Seal)),
      Bytes::allocate(bounds[first + count] - bounds[first] - count * kChecksumBytes),
      pool::bounds_of(count, [&](uint32_t i) { return size_of(first + i); })};
  for (uint32_t i = 0; i < count; ++i) {
    const size_t at = bounds[first + i] - bounds[first];
    const pool::Seal seal{std::bit_cast<std::array<uint32_t, 2>>(tag + i),
                          load<uint32_t>(bytes, at)};
    std::memcpy(run.seals.mutable_data() + i * sizeof seal, &seal, sizeof seal);
    std::memcpy(run.data.mutable_data() + run.start(i), &bytes[at + kChecksumBytes], run.size(i));
  }
  return run;
}

bool Fetched::has_plain_blocks() const {
  for (uint32_t i = 0; i < blocks.count(); ++i) {
    if (!pool::is_packed(blocks.block(i))) return true;
  }
  return false;
}

Chunk Chunk::of(std::vector<Fetched> pieces, Provenance provenance, bool favoured) {
  std::ranges::sort(pieces, {}, &Fetched::address);
  ChunkHeader header{.provenance = provenance, .favoured = favoured};
  Bytes data = Bytes::allocate_aligned(kChunkBytes);
  std::vector<ChunkHeader::Run>& runs = header.runs;
  for (const auto& [address, blocks] : pieces) {
    for (uint32_t i = 0; i < blocks.count(); ++i) {
      const pool::Seal seal = blocks.seal(i);
      const bool starts_run = runs.empty() || runs.back().segment != address.segment ||
                              runs.back().slot + runs.back().count != address.slot + i ||
                              runs.back().tag + runs.back().count != seal.tag();
      if (header.blocks() >= ChunkHeader::most_blocks(runs.size() + (starts_run ? 1 : 0)) ||
          header.bounds.back() + kChecksumBytes + blocks.size(i) > kChunkBytes) {
        break;
      }
      if (starts_run) runs.push_back({address.segment, seal.tag(), address.slot + i});
      ++runs.back().count;
      uint8_t* at = data.mutable_data() + header.bounds.back();
      std::memcpy(at, &seal.checksum, kChecksumBytes);
      std::memcpy(at + kChecksumBytes, blocks.block(i).data(), blocks.size(i));
      add_block(header, blocks.size(i));
    }
  }
  header.bounds.shrink_to_fit();
  data = data.slice(0, round_up(uint64_t{header.bounds.back()}, kBlockBytes));
  std::memset(data.mutable_data() + header.bounds.back(), 0, data.size() - header.bounds.back());
  return {std::move(header), std::move(data)};
}

bool is_chunk_header(ByteSpan block) { return load<uint32_t>(block) == checksum_of(block); }

Bytes file_label() { return block_with(bytes_in(kLabel)); }

bool is_file_label(ByteSpan block) {
  return block.size() >= kLabel.size() &&
         std::ranges::equal(block.first(kLabel.size()), bytes_in(kLabel));
}

bool is_cache(ByteSpan head) {
  for (size_t at = kBlockBytes; at + kBlockBytes <= head.size(); at += kBlockBytes) {
    if (is_chunk_header(head.subspan(at, kBlockBytes))) return true;
  }
  return is_file_label(head);
}

}  // namespace millpond::cache
