// The unit of a host's cache file: up to 1 MiB of one image's blocks, and a header that lists them.
// docs/dev/formats/cache.md describes the file.
#pragma once

#include <optional>
#include <vector>

#include "protocol/pool/seal.h"

namespace millpond::cache {

inline constexpr uint64_t kChunkBytes = kMiB;
inline constexpr uint32_t kMostChunkBlocks = 1024;

// A chunk has each block after the checksum of its seal.
inline constexpr uint64_t kChecksumBytes = sizeof(uint32_t);

// Under what a chunk was written. It may be used only while all of this still holds.
struct Provenance {
  uint64_t store = 0;     // a hash of the cluster's id and of etcd's
  Revision revision = 0;  // etcd had reached it
  uint64_t image = 0;     // the id in the image's record
};

struct ChunkHeader {
  struct Run {
    pool::SegmentId segment;
    uint64_t tag = 0;  // of the first block; the others follow on
    uint32_t slot = 0;
    uint32_t count = 0;
  };

  // How many blocks it can list beside so many runs.
  static uint32_t most_blocks(size_t runs);
  uint32_t blocks() const { return static_cast<uint32_t>(bounds.size() - 1); }
  size_t size_of(uint32_t block) const {
    return bounds[block + 1] - bounds[block] - kChecksumBytes;
  }
  // From `bytes`, which are the chunk's from bounds[first] on.
  pool::SealedRun extract(uint32_t first, uint32_t count, uint64_t tag, ByteSpan bytes) const;

  // One block, fit to be written.
  Bytes encode() const;
  // Nothing if it is damaged, or of another version.
  static std::optional<ChunkHeader> decode(ByteSpan block);

  Provenance provenance;
  bool favoured = false;                                    // it holds part of a boot set
  std::vector<Run> runs;                                    // their blocks lie in this order
  std::vector<uint32_t> bounds = std::vector<uint32_t>(1);  // where each starts, and the last ends
  bool has_plain_blocks = false;
};

// Blocks of an image, with the tags that their place in it gives them.
struct Fetched {
  bool has_plain_blocks() const;
  uint64_t bytes_in_chunk() const { return blocks.count() * kChecksumBytes + blocks.data.size(); }

  pool::Address address;
  pool::SealedRun blocks;
};

struct Chunk {
  // In order of address, so that neighbours make one run. It leaves out the blocks for which it or
  // its header has no room.
  static Chunk of(std::vector<Fetched> pieces, Provenance provenance, bool favoured);

  ChunkHeader header;
  Bytes data;  // fit to be written
};

// The file's first block, which says whose it is.
Bytes file_label();
bool is_file_label(ByteSpan block);
// Of any version.
bool is_chunk_header(ByteSpan block);
// Whether a file that starts so is a cache. One that was cut while in use has lost its label.
bool is_cache(ByteSpan head);

}  // namespace millpond::cache
