#include "node/log/format.h"

#include <algorithm>
#include <cstddef>

#include "protocol/log/packing.h"
#include "runtime/base/checksum.h"

namespace millpond::logstore {
namespace {

uint32_t own_checksum(const Header& header) {
  return checksum(bytes_of(header).first(offsetof(Header, header_checksum)));
}

uint32_t table_checksum(const Header& header, ByteSpan table) {
  const uint32_t salt = checksum(bytes_of(header).first(offsetof(Header, floor)));
  return checksum(table, salt);
}

}  // namespace

Bytes checked_data(const Entry& entry, const Bytes& stored) {
  if (entry.packed_sectors != 0 && !entry.pieces) {
    return log::unpack_checked(stored, entry.length, entry.data_checksum);
  }
  return checksum(stored) == entry.data_checksum ? stored : Bytes();
}

Listing Listing::of(const log::RecordHeader& header) {
  const bool pieces = header.kind == log::Kind::kPieces;
  return {.disk = header.disk,
          .epoch = header.epoch,
          .entry = {.seq = header.seq,
                    .mark = header.mark,
                    .length = header.length,
                    .offset_sectors = header.offset / kSectorBytes,
                    .packed_sectors = pieces ? ceil_div(header.packed_bytes, kSectorBytes) : 0,
                    .zero = header.kind == log::Kind::kZero,
                    .recovery = header.recovery != 0,
                    .pointer = header.kind == log::Kind::kPointer,
                    .pieces = pieces,
                    .data_checksum = header.data_checksum}};
}

log::RecordHeader Listing::header() const {
  log::RecordHeader header{.disk = disk,
                           .epoch = epoch,
                           .seq = entry.seq,
                           .mark = entry.mark,
                           .offset = entry.offset_sectors * kSectorBytes,
                           .length = entry.length,
                           .kind = entry.zero ? log::Kind::kZero : log::Kind::kWrite,
                           .recovery = static_cast<uint16_t>(entry.recovery),
                           .data_checksum = entry.data_checksum};
  if (entry.pointer) header.kind = log::Kind::kPointer;
  if (entry.pieces) {
    header.kind = log::Kind::kPieces;
    header.packed_bytes = entry.packed_sectors * kSectorBytes;
  }
  log::seal(header);
  return header;
}

std::optional<Header> Window::header_at(uint64_t position) const {
  if (!holds(position, sizeof(Header))) return std::nullopt;
  const auto header = load<Header>(bytes_, position - start_);
  const bool ours = header.secret == secret_ && header.position == position &&
                    header.header_checksum == own_checksum(header);
  const bool sound = header.version == Header::kVersion && header.bytes % kBlockBytes == 0 &&
                     header.bytes >= framed_bytes(header.count) && header.unsynced <= position;
  return ours && sound ? std::optional(header) : std::nullopt;
}

std::optional<std::vector<Listing>> Window::table_at(uint64_t position,
                                                     const Header& header) const {
  const uint64_t size = header.count * sizeof(Listing);
  if (!holds(position, size)) return std::nullopt;
  const ByteSpan table = ByteSpan(bytes_).subspan(position - start_, size);
  if (table_checksum(header, table) != header.table_checksum) return std::nullopt;
  std::vector<Listing> listings(header.count);
  std::ranges::copy(table, reinterpret_cast<uint8_t*>(listings.data()));
  return listings;
}

std::optional<std::vector<Listing>> Window::batch_table(const Header& header) const {
  return table_at(header.position + sizeof(Header), header);
}

std::optional<std::vector<Listing>> Window::summary_table(const Header& header) const {
  return table_at(header.position - header.count * sizeof(Listing), header);
}

std::optional<Bytes> Window::data(const Entry& entry) const {
  if (entry.data_bytes() == 0) return Bytes();
  if (!holds(entry.position(), entry.data_bytes())) return std::nullopt;
  Bytes data = bytes_.slice(entry.position() - start_, entry.data_bytes());
  if (checked_data(entry, data).empty()) return std::nullopt;
  return data;
}

bool Window::has_damaged_header(uint64_t position, Generation generation) const {
  if (!holds(position, sizeof(Header)) || header_at(position)) return false;
  const auto header = load<Header>(bytes_, position - start_);
  const std::array fits{header.secret == secret_, header.position == position,
                        header.generation == generation};
  return std::ranges::count(fits, true) >= 2;
}

std::vector<Listing> Window::unchecked_table(uint64_t position, uint32_t count) const {
  return load_all<Listing>(
      ByteSpan(bytes_).subspan(position - start_ + sizeof(Header), count * sizeof(Listing)));
}

void Window::put_table(Header header, uint64_t table_position, std::span<const Listing> listings) {
  const ByteSpan table(reinterpret_cast<const uint8_t*>(listings.data()), listings.size_bytes());
  header.secret = secret_;
  header.count = static_cast<uint32_t>(listings.size());
  header.table_checksum = table_checksum(header, table);
  header.header_checksum = own_checksum(header);
  std::ranges::copy(bytes_of(header), at(header.position));
  std::ranges::copy(table, at(table_position));
}

uint64_t Window::put_batch(Header header, std::span<Listing> listings,
                           std::span<const Bytes> data) {
  uint64_t data_bytes = 0;
  for (const Listing& listing : listings) data_bytes += listing.entry.data_bytes();
  header.position = start_;
  header.bytes = static_cast<uint32_t>(framed_bytes(listings.size(), data_bytes));
  CHECK(holds(start_, header.bytes) && listings.size() == data.size());

  // The padding goes before the data, so that whole blocks stay aligned.
  uint64_t position = start_ + header.bytes - data_bytes;
  std::fill(at(start_), at(position), 0);
  for (size_t i = 0; i < listings.size(); ++i) {
    const uint64_t padded = round_up(data[i].size(), kSectorBytes);
    CHECK(listings[i].entry.data_bytes() == padded);
    listings[i].entry.overflowed = 0;
    listings[i].entry.sector =
        static_cast<uint32_t>((data[i].empty() ? start_ : position) / kSectorBytes);
    std::fill(std::copy_n(data[i].data(), data[i].size(), at(position)), at(position + padded), 0);
    position += padded;
  }
  put_table(header, start_ + sizeof(Header), listings);
  return header.bytes;
}

void Window::put_cover(Header header, uint64_t end) {
  header.position = start_;
  header.bytes = static_cast<uint32_t>(end - start_);
  std::fill_n(at(start_), kBlockBytes, 0);
  put_table(header, start_ + sizeof(Header), {});
}

void Window::put_summary(Header header, std::span<const Listing> listings, uint64_t from) {
  header.position = end() - sizeof(Header);
  header.bytes = static_cast<uint32_t>(framed_bytes(listings.size()));
  CHECK(holds(from, header.bytes));
  const uint64_t table_position = header.position - listings.size_bytes();
  std::fill(at(from), at(table_position), 0);
  put_table(header, table_position, listings);
}

}  // namespace millpond::logstore
