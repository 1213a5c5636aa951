#include "node/pool/table.h"

#include <algorithm>

#include "runtime/base/checksum.h"

namespace millpond::poolstore {
namespace {

struct PinsHeader {
  uint32_t count = 0;
  uint32_t checksum = 0;  // of the segment's name, all that comes before, and the pins
};

uint32_t table_checksum(pool::SegmentId id, ByteSpan slots, ByteSpan pins) {
  return checksum(pins, checksum(slots, checksum(bytes_of(id))));
}

Bytes table_of(const NewSegment& segment) {
  Bytes table = Bytes::allocate(table_blocks(segment.form(), segment.count()) * kBlockBytes);
  if (table.empty()) return table;
  uint8_t* at = table.mutable_data();
  const auto append = [&](ByteSpan bytes) { at = std::ranges::copy(bytes, at).out; };
  for (const pool::SealedBlock& block : segment.blocks) append(bytes_of(block.seal));
  if (is_scattered(segment.form())) {
    CHECK(segment.places.size() == segment.count() && segment.pins.size() <= segment.count());
    for (const Place& place : segment.places) append(bytes_of(place));
    for (const Place& place : segment.second_places) append(bytes_of(place));
    const ByteSpan pins(reinterpret_cast<const uint8_t*>(segment.pins.data()),
                        std::span(segment.pins).size_bytes());
    append(bytes_of(PinsHeader{static_cast<uint32_t>(segment.pins.size()),
                               table_checksum(segment.name.segment, {table.data(), at}, pins)}));
    append(pins);
  }
  std::fill(at, table.mutable_data() + table.size(), 0);
  return table;
}

}  // namespace

uint64_t NewSegment::stored() const {
  return table_blocks(form(), count()) +
         (places.empty() ? count() : std::ranges::count_if(places, &Place::is_own));
}

std::vector<Bytes> NewSegment::image() const {
  std::vector<Bytes> pieces;
  pieces.reserve(stored());
  const Bytes table = table_of(*this);
  for (size_t at = 0; at < table.size(); at += kBlockBytes) {
    pieces.push_back(table.slice(at, kBlockBytes));
  }
  for (uint32_t slot = 0; slot < count(); ++slot) {
    if (!places.empty() && !places[slot].is_own()) continue;
    pieces.push_back(blocks[slot].data.empty() ? Bytes::zeros(kBlockBytes) : blocks[slot].data);
  }
  return pieces;
}

Place place_in(ByteSpan table, uint32_t blocks, uint32_t index) {
  return load<Place>(table, blocks * sizeof(pool::Seal) + index * sizeof(Place));
}

std::optional<Pins> pins_in(ByteSpan table, Form form, uint32_t blocks, pool::SegmentId id) {
  const size_t at = blocks * (sizeof(pool::Seal) + places_per_slot(form) * sizeof(Place));
  const auto header = load<PinsHeader>(table, at);
  if (header.count > blocks) return std::nullopt;
  const ByteSpan pins = table.subspan(at + sizeof header, header.count * sizeof(Pins::value_type));
  if (header.checksum != table_checksum(id, table.first(at), pins)) return std::nullopt;
  return load_all<Pins::value_type>(pins);
}

}  // namespace millpond::poolstore
