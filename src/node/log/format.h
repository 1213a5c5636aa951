// How a node's log lies on its device. docs/dev/formats/log.md gives the reasons.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "protocol/log/record.h"
#include "storage/admission/cost.h"

namespace millpond::logstore {

using ChunkId = uint32_t;
using Generation = uint64_t;  // counts the uses of chunks, from 1; a chunk never used has 0

inline constexpr ChunkId kNoChunk = UINT32_MAX;
// In memory, batches that have overflowed lie from this position on, which is past any log's end.
inline constexpr uint64_t kOverflowAt = 2 * kTiB;
inline constexpr uint64_t kOverflowStride = kMiB;

// What the superblock fixes for the life of a log.
struct Layout {
  static constexpr uint64_t kFirstChunkAt = 4 * kBlockBytes;

  uint64_t secret = 0;  // drawn at random, and never shown to a guest
  uint32_t chunk_bytes = 0;
  uint32_t chunks = 0;

  uint64_t start_of(ChunkId chunk) const { return kFirstChunkAt + uint64_t{chunk} * chunk_bytes; }
  uint64_t end_of(ChunkId chunk) const { return start_of(chunk + 1); }
  ChunkId chunk_at(uint64_t position) const {
    return static_cast<ChunkId>((position - kFirstChunkAt) / chunk_bytes);
  }
};

// A record's header less its disk and epoch, and where its data is. The same on disk and in memory.
struct Entry {
  Seq seq = 0;
  Seq mark = 0;
  uint64_t length = 0;
  uint64_t offset_sectors : 46 = 0;
  uint64_t packed_sectors : 10 = 0;  // zero unless its data is compressed, or is pieces
  uint64_t zero : 1 = 0;
  uint64_t recovery : 1 = 0;
  uint64_t lost : 1 = 0;  // its data was found damaged
  uint64_t pointer : 1 = 0;
  uint64_t copied : 1 = 0;  // forward, so it may lie after later records
  uint64_t torn : 1 = 0;    // of a mark: see Marks
  uint64_t pieces : 1 = 0;
  uint64_t overflowed : 1 = 0;  // to the pool: see Overflow. Never stored
  uint32_t data_checksum = 0;
  uint32_t sector = 0;  // of its data in the log, or of its batch if it has none

  // Records count from 1. Every version takes a record 0 for one that has been destaged.
  bool is_mark() const { return seq == 0; }
  // Whether it has, or had, a guest's bytes unencrypted.
  bool is_plain() const { return !zero && !pointer && !pieces; }
  uint64_t position() const { return (overflowed ? kOverflowAt : 0) + sector * kSectorBytes; }
  uint64_t guest_bytes() const { return zero || lost ? 0 : pointer ? log::kPointerBytes : length; }
  // As they are stored.
  uint64_t data_bytes() const {
    return packed_sectors == 0 || lost ? guest_bytes() : packed_sectors * kSectorBytes;
  }
};
static_assert(sizeof(Entry) == 40);

// A record's data as a fetch gives it, from how it is stored. Empty if it fails its checksum.
Bytes checked_data(const Entry& entry, const Bytes& stored);

// One line of the table of a batch or a summary.
struct Listing {
  DiskId disk = 0;
  log::EpochId epoch = 0;
  Entry entry;

  static Listing of(const log::RecordHeader& header);
  log::RecordHeader header() const;
  uint64_t stored_bytes() const { return sizeof(Listing) + entry.data_bytes(); }
  uint64_t credits() const { return admission::credits_for(entry.guest_bytes()); }
  uint64_t pool_bytes() const {
    const uint64_t offset = entry.offset_sectors * kSectorBytes;
    return entry.pieces
               ? admission::pool_bytes_for_pieces(offset, entry.length,
                                                  entry.packed_sectors * kSectorBytes)
               : admission::pool_bytes_for(offset, entry.length, entry.zero || entry.pointer);
  }
};
static_assert(sizeof(Listing) == 56);

inline bool any_plain(std::span<const Listing> listings) {
  return std::ranges::any_of(listings, &Entry::is_plain, &Listing::entry);
}

// Starts every batch, and ends every summary.
struct Header {
  static constexpr uint16_t kVersion = 1;

  uint64_t secret = 0;
  uint64_t position = 0;  // of this header, so that a misplaced copy does not pass
  Generation generation = 0;
  Generation floor = 0;     // no earlier generation held a record that still counted
  uint32_t count = 0;       // of listings
  uint32_t bytes = 0;       // of the whole batch or summary
  ChunkId next = kNoChunk;  // set in a chunk's last batch: where the log goes on
  uint32_t prepared = 0;    // this many chunks had been pre-written
  uint16_t version = kVersion;
  uint16_t damaged = 0;         // 1 if unknown records were missing that could still matter
  uint32_t unsynced = 0;        // this many bytes before the batch were not yet known to be durable
  uint32_t table_checksum = 0;  // salted with the secret, the position and the generation
  uint32_t header_checksum = 0;
};
static_assert(sizeof(Header) == 64);

// The size of a batch, or with no data of a summary.
constexpr uint64_t framed_bytes(uint64_t listings, uint64_t data_bytes = 0) {
  return round_up(sizeof(Header) + listings * sizeof(Listing) + data_bytes, kBlockBytes);
}

// Bytes of the log in memory, addressed by their position on the device.
class Window {
 public:
  Window(const Layout& layout, uint64_t start, Bytes bytes)
      : secret_(layout.secret), start_(start), bytes_(std::move(bytes)) {}

  uint64_t start() const { return start_; }
  uint64_t end() const { return start_ + bytes_.size(); }
  const Bytes& bytes() const { return bytes_; }

  // Each gives nothing if what it finds fails its checksum.
  std::optional<Header> batch_header(uint64_t position) const { return header_at(position); }
  std::optional<Header> summary_header() const { return header_at(end() - sizeof(Header)); }
  std::optional<std::vector<Listing>> batch_table(const Header& header) const;
  std::optional<std::vector<Listing>> summary_table(const Header& header) const;
  std::optional<Bytes> data(const Entry& entry) const;  // as it is stored

  // Whether a header there fails its checksum, but is recognisably of this use of the chunk.
  bool has_damaged_header(uint64_t position, Generation generation) const;
  // The first listings of the batch at `position`, which may be any bytes.
  std::vector<Listing> unchecked_table(uint64_t position, uint32_t count) const;

  // For whoever allocated the bytes. `header` needs only what the arguments do not tell.
  // A batch starts the window, and its size is returned. Sets each listing's sector, and pads
  // its data.
  uint64_t put_batch(Header header, std::span<Listing> listings, std::span<const Bytes> data);
  // The one block of an empty batch that reaches to `end`.
  void put_cover(Header header, uint64_t end);
  // A summary ends the window. What lies between `from` and the summary is cleared.
  void put_summary(Header header, std::span<const Listing> listings, uint64_t from);

 private:
  std::optional<Header> header_at(uint64_t position) const;
  std::optional<std::vector<Listing>> table_at(uint64_t position, const Header& header) const;
  void put_table(Header header, uint64_t table_position, std::span<const Listing> listings);
  bool holds(uint64_t position, uint64_t size) const {
    return position >= start_ && position <= end() && size <= end() - position;
  }
  uint8_t* at(uint64_t position) { return bytes_.mutable_data() + (position - start_); }

  uint64_t secret_;
  uint64_t start_;
  Bytes bytes_;
};

}  // namespace millpond::logstore
