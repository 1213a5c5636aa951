#include "host/disk/overlay.h"

#include <algorithm>

#include "runtime/base/units.h"

namespace millpond::disk {
namespace {

bool is_one_block(Piece piece) {
  return piece.length == kBlockBytes && piece.offset % kBlockBytes == 0;
}

}  // namespace

void Overlay::add(Piece piece) {
  if (is_one_block(piece)) {
    by_block_[piece.offset / kBlockBytes] = piece.seq;
    return;
  }
  for (const Piece& block : blocks_touching(piece.offset, piece.length)) {
    by_block_.erase(block.offset / kBlockBytes);
    if (block.offset < piece.offset || block.end() > piece.end()) add_to_tree(block);
  }
  add_to_tree(piece);
}

// In order, and not clipped.
Pieces Overlay::blocks_touching(uint64_t offset, uint64_t length) const {
  Pieces blocks;
  if (by_block_.empty() || length == 0) return blocks;
  const uint64_t first = offset / kBlockBytes;
  const uint64_t last = (offset + length - 1) / kBlockBytes;
  if (last - first < by_block_.size()) {
    for (uint64_t block = first; block <= last; ++block) {
      const auto found = by_block_.find(block);
      if (found == by_block_.end()) continue;
      blocks.push_back({block * kBlockBytes, kBlockBytes, found->second});
    }
    return blocks;
  }
  for (const auto& [block, seq] : by_block_) {
    if (block >= first && block <= last) blocks.push_back({block * kBlockBytes, kBlockBytes, seq});
  }
  std::ranges::sort(blocks, {}, &Piece::offset);
  return blocks;
}

Pieces Overlay::find(uint64_t offset, uint64_t length) const {
  const uint64_t end = offset + length;
  Pieces pieces;
  const auto add_tree_until = [&](uint64_t until) {
    if (offset < until) find_in_tree({offset, until - offset}, pieces);
  };
  for (const Piece& block : blocks_touching(offset, length)) {
    add_tree_until(block.offset);
    const uint64_t from = std::max(offset, block.offset);
    offset = std::min(end, block.end());
    pieces.push_back({from, offset - from, block.seq});
  }
  add_tree_until(end);
  return pieces;
}

void Overlay::add_to_tree(Piece piece) {
  auto at = by_end_.upper_bound(piece.offset);
  if (at != by_end_.end() && at->second.offset < piece.offset) {
    const Piece head{at->second.offset, piece.offset - at->second.offset, at->second.seq};
    at = std::next(by_end_.emplace_hint(at, head.end(), head));
  }
  while (at != by_end_.end() && at->first <= piece.end()) at = by_end_.erase(at);
  if (at != by_end_.end() && at->second.offset < piece.end()) {
    at->second = {piece.end(), at->first - piece.end(), at->second.seq};
  }
  by_end_.emplace_hint(at, piece.end(), piece);
}

void Overlay::find_in_tree(Piece range, Pieces& pieces) const {
  const uint64_t offset = range.offset;
  const uint64_t end = range.end();
  for (auto at = by_end_.upper_bound(offset); at != by_end_.end() && at->second.offset < end;
       ++at) {
    const uint64_t from = std::max(offset, at->second.offset);
    pieces.push_back({from, std::min(end, at->first) - from, at->second.seq});
  }
}

void Overlay::remove(Piece piece) {
  if (is_one_block(piece)) {
    const auto found = by_block_.find(piece.offset / kBlockBytes);
    if (found != by_block_.end() && found->second == piece.seq) by_block_.erase(found);
    // Or a disk that has been busy would keep its table, and long searches would walk it all.
    if (by_block_.size() < by_block_.capacity() / 64) by_block_.rehash(0);
  }
  auto at = by_end_.upper_bound(piece.offset);
  while (at != by_end_.end() && at->second.offset < piece.end()) {
    at = at->second.seq == piece.seq ? by_end_.erase(at) : std::next(at);
  }
}

}  // namespace millpond::disk
