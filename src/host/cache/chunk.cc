#include "host/cache/chunk.h"

#include <algorithm>

#include "runtime/base/checksum.h"

namespace millpond::cache {
namespace {

constexpr std::string_view kLabel = "millpond host cache\n";

struct StoredHeader {
  static constexpr uint32_t kVersion = 1;

  uint32_t checksum = 0;  // of the rest of the block
  uint32_t version = kVersion;
  Provenance provenance;
  uint32_t runs = 0;
  uint32_t favoured = 0;
  std::array<uint8_t, 24> unused{};
  std::array<uint32_t, kChunkBlocks> checksums{};
  std::array<ChunkHeader::Run, kMostChunkRuns> run{};
};
static_assert(sizeof(StoredHeader) == kBlockBytes);

uint32_t checksum_of(const StoredHeader& stored) {
  return checksum(bytes_of(stored).subspan(sizeof stored.checksum), checksum(bytes_in(kLabel)));
}

Bytes block_with(ByteSpan start) {
  Bytes block = Bytes::allocate_aligned(kBlockBytes);
  std::memset(block.mutable_data(), 0, block.size());
  std::ranges::copy(start, block.mutable_data());
  return block;
}

}  // namespace

Bytes ChunkHeader::encode() const {
  CHECK(runs.size() <= kMostChunkRuns && checksums.size() <= kChunkBlocks);
  StoredHeader stored{.provenance = provenance,
                      .runs = static_cast<uint32_t>(runs.size()),
                      .favoured = favoured ? 1U : 0U};
  std::ranges::copy(checksums, stored.checksums.begin());
  std::ranges::copy(runs, stored.run.begin());
  stored.checksum = checksum_of(stored);
  return block_with(bytes_of(stored));
}

std::optional<ChunkHeader> ChunkHeader::decode(ByteSpan block) {
  const auto stored = load<StoredHeader>(block);
  if (stored.version != StoredHeader::kVersion || stored.checksum != checksum_of(stored) ||
      stored.runs > kMostChunkRuns) {
    return std::nullopt;
  }
  ChunkHeader header{.provenance = stored.provenance, .favoured = stored.favoured != 0};
  header.runs.assign(stored.run.begin(), stored.run.begin() + stored.runs);
  size_t blocks = 0;
  for (const Run& run : header.runs) {
    if (!pool::Address{.slot = run.slot}.can_start(run.count)) return std::nullopt;
    blocks += run.count;
  }
  if (blocks > kChunkBlocks) return std::nullopt;
  header.checksums.assign(stored.checksums.begin(), stored.checksums.begin() + blocks);
  return header;
}

Chunk Chunk::pack(std::vector<Fetched> pieces, Provenance provenance, bool favoured) {
  std::ranges::sort(pieces, {}, &Fetched::address);
  size_t bytes = 0;
  for (const Fetched& piece : pieces) bytes += piece.blocks.data.size();
  Chunk chunk{{.provenance = provenance, .favoured = favoured}, Bytes::allocate_aligned(bytes)};
  std::vector<ChunkHeader::Run>& runs = chunk.header.runs;
  std::vector<uint32_t>& checksums = chunk.header.checksums;
  for (const auto& [address, blocks] : pieces) {
    for (uint32_t i = 0; i < blocks.count(); ++i) {
      const pool::Seal seal = blocks.seal(i);
      if (runs.empty() || runs.back().segment != address.segment ||
          runs.back().slot + runs.back().count != address.slot + i ||
          runs.back().tag + runs.back().count != seal.tag()) {
        if (runs.size() == kMostChunkRuns) break;
        runs.push_back({address.segment, seal.tag(), address.slot + i});
      }
      ++runs.back().count;
      std::ranges::copy(blocks.block(i),
                        chunk.data.mutable_data() + checksums.size() * kBlockBytes);
      checksums.push_back(seal.checksum);
    }
  }
  chunk.data = chunk.data.slice(0, checksums.size() * kBlockBytes);
  return chunk;
}

Bytes file_label() { return block_with(bytes_in(kLabel)); }

bool is_file_label(ByteSpan block) {
  return block.size() >= kLabel.size() &&
         std::ranges::equal(block.first(kLabel.size()), bytes_in(kLabel));
}

bool is_cache(ByteSpan head) {
  for (size_t at = kBlockBytes; at + kBlockBytes <= head.size(); at += kBlockBytes) {
    if (ChunkHeader::decode(head.subspan(at, kBlockBytes))) return true;
  }
  return is_file_label(head);
}

}  // namespace millpond::cache
