#include "host/disk/batch.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <numeric>

#include "host/disk/record_data.h"
#include "runtime/base/checksum.h"
#include "storage/pool/unpacking.h"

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

[[noreturn]] void refuse_changed(std::string_view what, uint64_t number) {
  throw Error(Code::kDamaged, "{} {} has changed in this machine's memory", what, number);
}

// A node settles one segment at a time, and reads its blocks from the log. So if there are several,
// runs of neighbouring blocks fill them in the order in which they were logged. In the disk's
// order, each segment's blocks would lie all over the batch's part of the log.
std::vector<uint32_t> choose_places(const Batch& batch) {
  const std::vector<pool::Block>& blocks = batch.blocks;
  std::vector<uint32_t> places(blocks.size());
  std::iota(places.begin(), places.end(), 0);
  if (blocks.size() <= pool::kMaxSegmentBlocks) return places;
  std::vector<std::pair<Seq, uint32_t>> order;
  order.reserve(blocks.size());
  Seq seq = 0;
  for (const uint32_t i : places) {
    if (blocks[i].source &&
        (i == 0 || pool::block_of(blocks[i].tag) != pool::block_of(blocks[i - 1].tag) + 1)) {
      seq = batch.records[blocks[i].source->record].seq;
    }
    order.emplace_back(seq, i);
  }
  std::ranges::sort(order);
  for (uint32_t place = 0; place < order.size(); ++place) places[order[place].second] = place;
  return places;
}

// Builds a Batch from parts that come in order.
class Assembler {
 public:
  Assembler(const Survivors& survivors, const std::vector<Remains>& bases, const packing::Key& key,
            packing::Keys keys)
      : survivors_(survivors), bases_(bases), key_(key), keys_(std::move(keys)) {
    checked_.reserve(survivors.records.size());
    batch_.records.reserve(survivors.records.size());
    batch_.blocks.reserve(survivors.pieces.size());
    batch_.own_bytes = survivors.bytes_in_log;
  }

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
    batch_.places = choose_places(batch_);
    return std::move(batch_);
  }

 private:
  struct Checked {
    RecordData data;
    uint32_t number = 0;  // among the batch's records, if it is packed
  };

  // Checks the record when it is first used. Its pieces' checksums then stand for the guest's.
  // The result lasts until the next call.
  const Checked& check(const TailRecord& record) {
    const Seq seq = record.range.seq;
    if (const auto known = checked_.find(seq); known != checked_.end()) return known->second;
    if (record.is_spoiled()) refuse_changed("write", seq);
    Checked checked{{record.range, record.data, record.is_packed},
                    static_cast<uint32_t>(batch_.records.size())};
    if (record.is_packed) {
      pool::LoggedRecord& logged = batch_.records.emplace_back(record.epoch, seq);
      for (const Bytes& piece : checked.data.parts()) {
        logged.parts.push_back(checksum(piece));
        logged.sizes.push_back(static_cast<uint16_t>(piece.size()));
      }
      if (pool::join_pieces(logged.parts, logged.sizes) != record.checksum) {
        refuse_changed("write", seq);
      }
    }
    return checked_.emplace(seq, std::move(checked)).first->second;
  }

  // What a packed record has of a block, as it lies in the logs.
  pool::Block logged_piece(const Checked& record, uint64_t block) const {
    const size_t index = record.data.index_of(block);
    return {block, record.data.parts()[index], batch_.records[record.number].parts[index],
            pool::Source{.record = record.number}};
  }

  void open_block(uint64_t block) {
    const std::vector<uint64_t>& partial = survivors_.partial_blocks;
    const bool has_base = next_base_ < partial.size() && partial[next_base_] == block;
    const Remains* base = has_base ? &bases_[next_base_++] : nullptr;
    open_ = {block, has_base ? Bytes::copy(base->data) : Bytes::allocate(kBlockBytes)};
    if (has_base && checksum(open_.data) != base->checksum) refuse_changed("block", block);
    lost_ = has_base ? base->lost : 0;
    is_logged_ = lost_ == 0 && (!has_base || (base->patched == 0 && packing::is_zeros(base->data)));
    is_patch_ = has_base && base->is_unread;
    if (is_patch_) lost_ = pool::kAllSectors & ~base->patched;
    logged_ = {};
  }

  void fill_in(uint64_t block, Piece part, const TailRecord& record) {
    if (open_.data.empty()) open_block(block);
    uint8_t* to = open_.data.mutable_data() + part.offset % kBlockBytes;
    lost_ &= ~pool::sectors_of(part.offset, part.length);
    if (record.zero) {
      std::fill_n(to, part.length, 0);
    } else {
      check(record).data.copy(keys_, part, to);
      is_logged_ = is_logged_ && add_source(part, record);
    }
  }

  // A slot can hold all that one or two records have of its block. False if that will not do.
  bool add_source(Piece part, const TailRecord& record) {
    const uint64_t start = round_down(part.offset, kBlockBytes);
    if (!record.is_packed || part.offset != std::max(start, record.range.offset) ||
        part.end() != std::min(start + kBlockBytes, record.range.end())) {
      return false;
    }
    pool::Block piece = logged_piece(check(record), start / kBlockBytes);
    if (!logged_.source) {
      logged_ = std::move(piece);
      return true;
    }
    if (std::exchange(logged_.source->second, piece.source->record)) return false;
    logged_.checksum = join_checksums(*logged_.checksum, *piece.checksum, piece.data.size());
    logged_.data = flatten({logged_.data, piece.data});
    // Two that happen to be as large as a block would pass for a plain one.
    return pool::is_packed(logged_.data);
  }

  void close_block() {
    pool::Block plain = std::exchange(open_, {});
    if (lost_ == 0) is_patch_ = false;
    if (lost_ == 0 && packing::is_zeros(plain.data)) return add_zeros({plain.tag, 1});
    plain.checksum = checksum(plain.data);
    batch_.own_bytes += kBlockBytes;
    plain.tag = logged_.tag = pool::tag_of(plain.tag + (is_patch_ ? pool::kFirstPatch : 0), lost_);
    batch_.blocks.push_back(is_logged_ && logged_.source ? logged_ : to_store(plain));
    if (is_patch_ || lost_ == 0) cache_last(std::move(plain));
  }

  void add_whole(Piece part, const TailRecord& record) {
    const Checked& checked = check(record);
    for (uint64_t block = part.offset / kBlockBytes; block < part.end() / kBlockBytes; ++block) {
      const Bytes& data = checked.data.parts()[checked.data.index_of(block)];
      if (holds_zeros(data)) {
        add_zeros({block, 1});
        continue;
      }
      batch_.blocks.push_back(record.is_packed ? logged_piece(checked, block)
                                               : to_store({block, data, checksum(data)}));
      if (!record.is_packed) batch_.own_bytes += kBlockBytes;
      if (!survivors_.are_read_back || record.range.length > kLongestCachedWrite) continue;
      Bytes plain = Bytes::allocate(kBlockBytes);
      checked.data.copy(keys_, {block * kBlockBytes, kBlockBytes}, plain.mutable_data());
      cache_last({block, plain, checksum(plain)});
    }
  }

  pool::Block to_store(const pool::Block& plain) const { return pool::pack(plain, key_); }

  void cache_last(pool::Block plain) {
    batch_.own_bytes += kBlockBytes;
    batch_.cacheable.emplace_back(batch_.blocks.size() - 1, std::move(plain));
  }

  void add_zeros(map::BlockRange range) { map::append(batch_.zeros, {range, std::nullopt}); }

  const Survivors& survivors_;
  const std::vector<Remains>& bases_;
  const packing::Key& key_;
  const packing::Keys keys_;
  absl::flat_hash_map<Seq, Checked> checked_;
  size_t next_base_ = 0;
  pool::Block open_;        // the block that parts are being put into
  pool::Sectors lost_ = 0;  // of it
  bool is_patch_ = false;
  pool::Block logged_;      // its records' pieces
  bool is_logged_ = false;  // it is nothing but those
  Batch batch_;
};

}  // namespace

Survivors find_survivors(std::vector<TailRecord> records) {
  Overlay overlay;
  for (const TailRecord& record : records) overlay.add(record.range);
  Survivors survivors{.pieces = overlay.find(0, UINT64_MAX)};
  std::map<uint64_t, uint64_t> covered;
  survivors.records.reserve(std::min(records.size(), survivors.pieces.size()));
  const Seq first = records.empty() ? 0 : records.front().range.seq;
  for (const Piece& piece : survivors.pieces) {
    const auto [entry, is_new] =
        survivors.records.try_emplace(piece.seq, std::move(records[piece.seq - first]));
    const TailRecord& record = entry->second;
    survivors.has_pointers |= record.pointed != nullptr;
    if (is_new && record.only_in_log()) survivors.bytes_in_log += record.data_bytes;
    split_at_blocks(piece, [&](Piece part) {
      if (part.length < kBlockBytes) covered[part.offset / kBlockBytes] += part.length;
    });
  }
  for (const auto& [block, bytes] : covered) {
    if (bytes < kBlockBytes) survivors.partial_blocks.push_back(block);
  }
  return survivors;
}

Batch assemble(const Survivors& survivors, const std::vector<Remains>& bases,
               const packing::Key& key, packing::Keys other_keys) {
  other_keys.add(key);
  Assembler assembler(survivors, bases, key, std::move(other_keys));
  for (const Piece& piece : survivors.pieces) {
    split_at_blocks(piece, [&](Piece part) { assembler.add(part); });
  }
  return assembler.finish();
}

std::vector<std::vector<pool::Block>> take_segments(Batch& batch) {
  std::vector<std::vector<pool::Block>> segments;
  for (size_t left = batch.blocks.size(); left > 0; left -= segments.back().size()) {
    segments.emplace_back(std::min<size_t>(left, pool::kMaxSegmentBlocks));
  }
  for (size_t i = 0; i < batch.blocks.size(); ++i) {
    const uint32_t place = batch.places[i];
    segments[place / pool::kMaxSegmentBlocks][place % pool::kMaxSegmentBlocks] =
        std::move(batch.blocks[i]);
  }
  return segments;
}

map::Extents extents_of(const Batch& batch, const std::vector<pool::Address>& segments) {
  map::Extents data;
  map::Extents patches;
  for (size_t i = 0; i < batch.blocks.size(); ++i) {
    const uint64_t number = pool::block_of(batch.blocks[i].tag);
    map::append(number < pool::kFirstPatch ? data : patches,
                {{number, 1}, address_of(batch, segments, i)});
  }
  data.insert(data.end(), patches.begin(), patches.end());
  return map::overlay(batch.zeros, data);
}

}  // namespace millpond::disk
