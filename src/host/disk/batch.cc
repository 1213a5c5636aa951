#include "host/disk/batch.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "runtime/base/checksum.h"

namespace millpond::disk {
namespace {

// Blocks of longer writes are not worth a copy, or a place in the cache.
constexpr uint64_t kLongestCachedWrite = 64 * kKiB;

// Calls `visit(part)` for the run of whole blocks in `piece`, and for what is left at either end.
template <class Visit>
void split_at_blocks(Piece piece, Visit visit) {
  const uint64_t whole_from = std::min(round_up(piece.offset, kBlockBytes), piece.end());
  const uint64_t whole_to = std::max(round_down(piece.end(), kBlockBytes), whole_from);
  uint64_t from = piece.offset;
  for (const uint64_t to : {whole_from, whole_to, piece.end()}) {
    if (to > from) visit(Piece{from, to - from, piece.seq});
    from = to;
  }
}

// Builds a Batch from parts that come in order.
class Assembler {
 public:
  Assembler(const Survivors& survivors, const std::vector<Remains>& bases)
      : survivors_(survivors), bases_(bases) {}

  void add(Piece part) {
    const TailRecord& record = survivors_.records.at(part.seq);
    const uint64_t block = part.offset / kBlockBytes;
    if (!open_.data.empty() && open_.tag != block) close_block();
    if (part.length < kBlockBytes) {
      fill_in(block, part, record);
    } else if (record.zero) {
      add_zeros({block, part.length / kBlockBytes});
    } else {
      add_whole(part, record);
    }
  }

  Batch finish() {
    if (!open_.data.empty()) close_block();
    return std::move(batch_);
  }

 private:
  void fill_in(uint64_t block, Piece part, const TailRecord& record) {
    if (open_.data.empty()) {
      const std::vector<uint64_t>& partial = survivors_.partial_blocks;
      const bool has_base = next_base_ < partial.size() && partial[next_base_] == block;
      const Remains* base = has_base ? &bases_[next_base_++] : nullptr;
      open_ = {block, has_base ? Bytes::copy(base->data) : Bytes::allocate(kBlockBytes)};
      if (has_base && checksum(open_.data) != base->checksum) {
        throw Error(Code::kDamaged, "block {} has changed in this machine's memory", block);
      }
      lost_ = has_base ? base->lost : 0;
      is_logged_ = lost_ == 0 && (!has_base || (base->patched == 0 && base->data == zero_block_));
      is_patch_ = has_base && base->is_unread;
      if (is_patch_) lost_ = pool::kAllSectors & ~base->patched;
    }
    const Bytes data = record.zero ? Bytes::zeros(part.length) : record.data_of(part);
    std::memcpy(open_.data.mutable_data() + part.offset % kBlockBytes, data.data(), data.size());
    lost_ &= ~pool::sectors_of(part.offset, part.length);
    if (!record.zero) add_source(part, record);
  }

  // A node can piece a block together from zeros, and all that one or two records have of it.
  void add_source(Piece part, const TailRecord& record) {
    const uint32_t number = number_of(record);
    const uint64_t start = round_down(part.offset, kBlockBytes);
    std::optional<pool::Source>& source = open_.source;
    if (part.offset != std::max(start, record.range.offset) ||
        part.end() != std::min(start + kBlockBytes, record.range.end()) ||
        (source && source->second)) {
      is_logged_ = false;
    } else if (source) {
      source->second = number;
    } else {
      source = {.record = number, .is_pieced = true};
    }
  }

  // Checks the record when it is first used. Its blocks' checksums then stand for the guest's.
  uint32_t number_of(const TailRecord& record) {
    const auto [number, is_new] = numbers_.try_emplace(record.range.seq, batch_.records.size());
    if (!is_new) return number->second;
    pool::PartChecksums parts = pool::part_checksums(record.range.offset, record.data);
    if (pool::join_parts(record.range.offset, record.range.length, parts) != record.checksum) {
      throw Error(Code::kDamaged, "write {} has changed in this machine's memory",
                  record.range.seq);
    }
    batch_.records.push_back({record.epoch, record.range.seq, std::move(parts)});
    return number->second;
  }

  void close_block() {
    if (!is_logged_) open_.source.reset();
    if (lost_ == 0) is_patch_ = false;
    open_.checksum = checksum(open_.data);
    open_.tag = pool::tag_of(open_.tag + (is_patch_ ? pool::kFirstPatch : 0), lost_);
    add_block(std::exchange(open_, {}), is_patch_ || lost_ == 0);
  }

  void add_whole(Piece part, const TailRecord& record) {
    const uint32_t number = number_of(record);
    for (uint64_t at = part.offset; at < part.end(); at += kBlockBytes) {
      const uint64_t block = at / kBlockBytes;
      add_block({block, record.data_of({at, kBlockBytes}),
                 batch_.records[number].parts[block - record.range.offset / kBlockBytes],
                 pool::Source{number}},
                record.range.length <= kLongestCachedWrite);
    }
  }

  void add_block(pool::Block block, bool cacheable) {
    if (block.checksum == zero_checksum_ && block.data == zero_block_ &&
        pool::lost_in(block.tag) == 0) {
      return add_zeros({block.tag, 1});
    }
    batch_.blocks.push_back(std::move(block));
    batch_.cacheable.push_back(cacheable);
  }

  void add_zeros(map::BlockRange range) { map::append(batch_.zeros, {range, std::nullopt}); }

  const Survivors& survivors_;
  const std::vector<Remains>& bases_;
  const Bytes zero_block_ = Bytes::zeros(kBlockBytes);
  const uint32_t zero_checksum_ = checksum(zero_block_);
  absl::flat_hash_map<Seq, uint32_t> numbers_;
  size_t next_base_ = 0;
  pool::Block open_;        // the block that parts are being put into
  pool::Sectors lost_ = 0;  // of it
  bool is_patch_ = false;
  bool is_logged_ = false;  // it is nothing but its source
  Batch batch_;
};

}  // namespace

Survivors find_survivors(const std::vector<TailRecord>& records) {
  Overlay overlay;
  for (const TailRecord& record : records) overlay.add(record.range);
  Survivors survivors{.pieces = overlay.find(0, UINT64_MAX)};
  std::map<uint64_t, uint64_t> covered;
  for (const Piece& piece : survivors.pieces) {
    survivors.records.try_emplace(piece.seq, records[piece.seq - records.front().range.seq]);
    split_at_blocks(piece, [&](Piece part) {
      if (part.length < kBlockBytes) covered[part.offset / kBlockBytes] += part.length;
    });
  }
  for (const auto& [block, bytes] : covered) {
    if (bytes < kBlockBytes) survivors.partial_blocks.push_back(block);
  }
  return survivors;
}

Batch assemble(const Survivors& survivors, const std::vector<Remains>& bases) {
  Assembler assembler(survivors, bases);
  for (const Piece& piece : survivors.pieces) {
    split_at_blocks(piece, [&](Piece part) { assembler.add(part); });
  }
  return assembler.finish();
}

map::Extents extents_of(const Batch& batch, const std::vector<pool::Address>& segments) {
  map::Extents data;
  map::Extents patches;
  for (size_t i = 0; i < batch.blocks.size(); ++i) {
    const uint64_t number = pool::block_of(batch.blocks[i].tag);
    map::append(number < pool::kFirstPatch ? data : patches,
                {{number, 1}, address_of(segments, i)});
  }
  data.insert(data.end(), patches.begin(), patches.end());
  return map::overlay(batch.zeros, data);
}

}  // namespace millpond::disk
