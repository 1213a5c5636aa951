#include "host/disk/reading.h"

#include "host/disk/fresh_view.h"
#include "host/disk/log_data.h"
#include "host/disk/pointer.h"

namespace millpond::disk {
namespace {

// The smallest part of a range that holds everything which `pieces` leave uncovered.
Piece uncovered(const Pieces& pieces, uint64_t offset, uint64_t length) {
  uint64_t from = offset;
  uint64_t to = offset + length;
  for (auto at = pieces.begin(); at != pieces.end() && at->offset == from; ++at) from = at->end();
  for (auto at = pieces.rbegin(); at != pieces.rend() && at->end() == to; ++at) to = at->offset;
  return {from, from < to ? to - from : 0};
}

Task<> read_below(const Reading& reading, const LayerView& view, Piece range, uint8_t* to) {
  for (const Bytes& part :
       co_await view.read(reading.context.env, reading.context.pool, range.offset, range.length)) {
    to = std::copy_n(part.data(), part.size(), to);
  }
}

Task<Rope> read_mixed(const Reading& reading, const LayerView& view, Pieces pieces, uint64_t offset,
                      uint64_t length) {
  TailRecords records;
  for (const Piece& piece : pieces) {
    const auto [record, is_new] = records.try_emplace(piece.seq, reading.tail.at(piece.seq));
    if (is_new && record->second.is_spoiled()) record->second.data = {};
  }
  co_await load_data(reading.context, reading.tenure, records);
  if (const TailRecord& only = records.begin()->second;
      pieces[0].length == length && !only.data.empty()) {
    co_return Rope{only.data_of(pieces[0])};
  }

  Bytes result = Bytes::allocate(length);
  if (const Piece rest = uncovered(pieces, offset, length); rest.length > 0) {
    const auto fill = [&](Piece gap) {
      return read_below(reading, view, gap, result.mutable_data() + (gap.offset - offset));
    };
    const Result<> filled = co_await attempt(fill(rest));
    if (!filled && filled.error().code() != Code::kDamaged) throw Error(filled.error());
    // The damage may lie under the pieces only.
    for (size_t i = 0; !filled && i <= pieces.size(); ++i) {
      const uint64_t from = i == 0 ? offset : pieces[i - 1].end();
      const uint64_t to = i == pieces.size() ? offset + length : pieces[i].offset;
      if (from < to) co_await fill({from, to - from});
    }
  }
  for (const Piece& piece : pieces) {
    uint8_t* at = result.mutable_data() + (piece.offset - offset);
    if (const TailRecord& record = records.at(piece.seq); record.zero) {
      std::memset(at, 0, piece.length);
    } else if (record.pointed) {
      co_await read_pointed(reading.context.pool, record, piece, at);
    } else {
      std::memcpy(at, record.data_of(piece).data(), piece.length);
    }
  }
  co_return Rope{std::move(result)};
}

}  // namespace

Task<Rope> Reading::read(uint64_t offset, uint64_t length) const {
  clone.note_read(blocks_of(offset, length));
  pool::Favour favour = pool::Favour::kNo;
  if (tail.find(offset, length).empty()) {
    std::optional<Rope> cached = stack.view()->try_read(context.pool, offset, length, scratch);
    if (cached) co_return std::move(*cached);
    favour = clone.note_miss(blocks_of(offset, length));
  }
  co_return co_await with_fresh_view(
      context.env, stack, [this, offset, length, favour](const LayerView& view) {
        Pieces pieces = tail.find(offset, length);
        return pieces.empty() ? view.read(context.env, context.pool, offset, length, favour)
                              : read_mixed(*this, view, std::move(pieces), offset, length);
      });
}

Task<std::vector<nbd::Run>> Reading::allocation(uint64_t offset, uint64_t length) const {
  length = std::min(length, kMostAllocationBytes);
  return with_fresh_view(context.env, stack, [this, offset, length](const LayerView& view) {
    std::vector<Logged> logged;
    for (const Piece& piece : tail.find(offset, length)) {
      logged.push_back({piece, tail.at(piece.seq).zero});
    }
    return allocation_of(view, std::move(logged), offset, length);
  });
}

}  // namespace millpond::disk
