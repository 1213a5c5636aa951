#include "host/disk/overlay.h"

#include <algorithm>

namespace millpond::disk {

void Overlay::add(Piece piece) {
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

Pieces Overlay::find(uint64_t offset, uint64_t length) const {
  Pieces pieces;
  const uint64_t end = offset + length;
  for (auto at = by_end_.upper_bound(offset); at != by_end_.end() && at->second.offset < end;
       ++at) {
    const uint64_t from = std::max(offset, at->second.offset);
    pieces.push_back({from, std::min(end, at->first) - from, at->second.seq});
  }
  return pieces;
}

void Overlay::remove(Piece piece) {
  auto at = by_end_.upper_bound(piece.offset);
  while (at != by_end_.end() && at->second.offset < piece.end()) {
    at = at->second.seq == piece.seq ? by_end_.erase(at) : std::next(at);
  }
}

}  // namespace millpond::disk
