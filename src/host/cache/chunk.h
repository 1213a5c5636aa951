// The unit of a host's cache file: up to 1 MiB of one image's blocks, and a header that lists them.
// docs/formats/cache.md describes the file.
#pragma once

#include <optional>
#include <vector>

#include "protocol/pool/seal.h"

namespace millpond::cache {

inline constexpr uint32_t kChunkBlocks = 256;
inline constexpr uint64_t kChunkBytes = kChunkBlocks * kBlockBytes;
inline constexpr size_t kMostChunkRuns = 94;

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

  // One block, fit to be written.
  Bytes encode() const;
  // Nothing if it is damaged, or of another version.
  static std::optional<ChunkHeader> decode(ByteSpan block);

  Provenance provenance;
  bool favoured = false;            // it holds part of a boot set
  std::vector<Run> runs;            // their blocks lie in this order
  std::vector<uint32_t> checksums;  // from each block's seal
};

// Blocks of an image, with the tags that their place in it gives them.
struct Fetched {
  pool::Address address;
  pool::SealedRun blocks;
};

struct Chunk {
  // In order of address, so that neighbours make one run. It leaves out the blocks for which the
  // header has no run left.
  static Chunk pack(std::vector<Fetched> pieces, Provenance provenance, bool favoured);

  ChunkHeader header;
  Bytes data;  // fit to be written
};

// The file's first block, which says whose it is.
Bytes file_label();
bool is_file_label(ByteSpan block);
// Whether a file that starts so is a cache. One that was cut while in use has lost its label.
bool is_cache(ByteSpan head);

}  // namespace millpond::cache
