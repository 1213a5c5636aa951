#include "host/disk/pointer.h"

#include <algorithm>
#include <array>

#include "host/disk/layer_view.h"
#include "runtime/base/checksum.h"

namespace millpond::disk {
namespace {

struct StoredPointer {
  static constexpr uint32_t kVersion = 1;

  uint32_t version = kVersion;
  GroupId group = 0;
  pool::SegmentId segment;
  std::array<uint8_t, pool::kMaxSegmentBlocks / 8> stored{};  // a bit for each block
  std::array<uint8_t, 360> unused{};
};
static_assert(sizeof(StoredPointer) == log::kPointerBytes);
static_assert(log::kMaxPointedBytes == pool::kMaxSegmentBlocks * kBlockBytes);

}  // namespace

log::Record make_pointer(uint64_t offset, pool::Address segment, const std::vector<bool>& stored) {
  StoredPointer pointer{.group = segment.group, .segment = segment.segment};
  for (size_t i = 0; i < stored.size(); ++i) {
    if (stored[i]) pointer.stored.at(i / 8) |= 1U << (i % 8);
  }
  return {{.offset = offset,
           .length = stored.size() * kBlockBytes,
           .kind = log::Kind::kPointer,
           .data_checksum = checksum(bytes_of(pointer))},
          Bytes::copy(bytes_of(pointer))};
}

LayerId layer_of_pointer(const log::Record& pointer) {
  return load<StoredPointer>(pointer.data).segment.layer;
}

map::Extents follow_pointer(const log::Record& pointer) {
  const auto found = load<StoredPointer>(pointer.data);
  if (found.version != StoredPointer::kVersion) {
    throw Error(Code::kDamaged, "a pointer in the log has the unknown version {}", found.version);
  }
  const map::BlockRange range = blocks_of(pointer.header.offset, pointer.header.length);
  pool::Address next{found.segment, found.group};
  map::Extents extents;
  for (uint64_t i = 0; i < range.count; ++i) {
    map::Extent extent{{range.first + i, 1}, std::nullopt};
    if ((found.stored.at(i / 8) >> (i % 8) & 1) != 0)
      extent.address = std::exchange(next, next + 1);
    map::append(extents, extent);
  }
  return extents;
}

Task<> read_pointed(pool::Client& pool, const TailRecord& record, Piece piece, uint8_t* to) {
  std::fill_n(to, piece.length, 0);
  for (const map::Extent& extent :
       map::clip(*record.pointed, blocks_of(piece.offset, piece.length))) {
    if (!extent.address) continue;
    uint64_t at = extent.blocks.first * kBlockBytes;
    for (const Bytes& part : co_await pool.read(*extent.address, extent.blocks.count,
                                                extent.blocks.first, pool::Purpose::kGuest)) {
      const uint64_t from = std::max(at, piece.offset);
      const uint64_t end = std::min(at + part.size(), piece.end());
      std::copy_n(part.data() + (from - at), end - from, to + (from - piece.offset));
      at += part.size();
    }
  }
}

bool PointedBlocks::try_add(const TailRecord& record) {
  const Piece range = record.range;
  if (record.pointed) pointed_.add(range);
  return (range.offset | range.length) % kBlockBytes == 0 ||
         pointed_.find(range.offset, range.length).empty();
}

map::Extents take_pointers(Survivors& survivors) {
  if (!survivors.has_pointers) return {};
  map::Extents extents;
  Pieces rest;
  for (const Piece& piece : survivors.pieces) {
    const TailRecord& record = survivors.records.at(piece.seq);
    if (!record.pointed) {
      rest.push_back(piece);
      continue;
    }
    CHECK((piece.offset | piece.length) % kBlockBytes == 0);
    std::ranges::copy(map::clip(*record.pointed, blocks_of(piece.offset, piece.length)),
                      std::back_inserter(extents));
  }
  survivors.pieces = std::move(rest);
  absl::erase_if(survivors.records,
                 [](const auto& entry) { return entry.second.pointed != nullptr; });
  return extents;
}

}  // namespace millpond::disk
