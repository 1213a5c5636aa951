#include "host/role/detour_export.h"

namespace millpond::host {

Task<Rope> DetourExport::read_piece(uint64_t offset, uint32_t length, nbd::Place place) {
  if (!contents_) co_return co_await disk().read(offset, length, {place.before, place.after});
  co_await disk().admit_past_detour(length, {place.before, place.after});
  const disk::Pieces trimmed = disk().trimmed_past_detour(offset, length);
  Rope below = co_await contents_->read(offset, length);
  if (trimmed.empty()) co_return below;
  Bytes data = Bytes::allocate(length);
  uint8_t* next = data.mutable_data();
  for (const Bytes& part : below) next = std::copy_n(part.data(), part.size(), next);
  for (const disk::Piece piece : trimmed) {
    std::fill_n(data.mutable_data() + (piece.offset - offset), piece.length, 0);
  }
  co_return Rope{std::move(data)};
}

// The answer ends with the first trim, or before it.
Task<std::vector<nbd::Run>> DetourExport::allocation(uint64_t offset, uint64_t length) {
  if (!contents_) co_return co_await disk().allocation(offset, length);
  co_await disk().admit_past_detour(0, {});
  const disk::Pieces trimmed = disk().trimmed_past_detour(offset, length);
  if (!trimmed.empty()) length = trimmed.front().offset - offset;
  if (length > 0) co_return co_await contents_->allocation(offset, length);
  co_return std::vector<nbd::Run>{{.length = trimmed.front().length, .hole = true}};
}

}  // namespace millpond::host
