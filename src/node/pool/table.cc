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

uint64_t own_bytes(const NewSegment& segment) {
  uint64_t bytes = 0;
  for (const pool::SealedBlock& block : segment.blocks) bytes += block.data.size();
  return bytes;
}

// It is more than is stored, even if the larger table outweighs what the log holds.
uint64_t room_to_settle(uint32_t blocks, uint64_t data_bytes, uint64_t stored) {
  return std::max(packed_blocks(Form::kPacked, blocks, data_bytes), stored + 1);
}

Bytes table_of(const NewSegment& segment, Form form) {
  Bytes table = Bytes::allocate(table_bytes(form, segment.count()));
  if (table.empty()) return table;
  uint8_t* at = table.mutable_data();
  const auto append = [&](ByteSpan bytes) { at = std::ranges::copy(bytes, at).out; };
  for (const pool::SealedBlock& block : segment.blocks) append(bytes_of(block.seal));
  for (uint32_t slot = 0, end = 0; is_packed(form) && slot < segment.count(); ++slot) {
    const Stretch own{end, segment.blocks[slot].data.size(), 1};
    end += own.length;
    if (form == Form::kPacked) {
      append(bytes_of(end));
    } else {
      append(bytes_of(own.length > 0 ? own : segment.logged[slot][0]));
    }
  }
  if (is_scattered(form)) {
    CHECK(segment.logged.size() == segment.count() && segment.pins.size() <= segment.count());
    for (const Stretches& stretches : segment.logged) append(bytes_of(stretches[1]));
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

Form NewSegment::form() const {
  if (!logged.empty()) return Form::kPackedScattered;
  const auto is_packed = [](const pool::SealedBlock& block) {
    return !block.data.empty() && pool::is_packed(block.data);
  };
  return std::ranges::any_of(blocks, is_packed) ? Form::kPacked : Form::kAligned;
}

bool NewSegment::has_plain_blocks() const {
  return !std::ranges::all_of(blocks, pool::is_packed, &pool::SealedBlock::data);
}

bool NewSegment::has_plain_data() const {
  return std::ranges::any_of(blocks, [](const pool::SealedBlock& block) {
    return !pool::is_packed(block.data) && block.seal.tag() < pool::kPageTag;
  });
}

uint64_t NewSegment::stored() const {
  const Form kind = form();
  if (is_packed(kind)) return packed_blocks(kind, count(), own_bytes(*this));
  return stored_blocks(count());
}

uint64_t NewSegment::counted() const {
  if (logged.empty()) return stored();
  uint64_t bytes = own_bytes(*this);
  for (const auto& [first, second] : logged) bytes += first.length + second.length;
  return room_to_settle(count(), bytes, stored());
}

std::vector<Bytes> NewSegment::image() const {
  const Form kind = form();
  std::vector<Bytes> parts;
  parts.reserve(count() + 2);
  uint64_t bytes = parts.emplace_back(table_of(*this, kind)).size();
  for (uint32_t slot = 0; slot < count(); ++slot) {
    const pool::SealedBlock& block = blocks[slot];
    bytes += parts.emplace_back(is_packed(kind) ? block.data : block.data_or_zeros()).size();
  }
  parts.push_back(Bytes::zeros(-bytes % kBlockBytes));
  return parts;
}

Stretches stretches_in(ByteSpan table, Form form, uint32_t blocks, uint32_t slot) {
  const ByteSpan places = table.subspan(blocks * sizeof(pool::Seal));
  if (form == Form::kPacked) {
    const uint32_t start = slot == 0 ? 0 : load<uint32_t>(places, (slot - 1) * sizeof start);
    const uint32_t size = load<uint32_t>(places, slot * sizeof start) - start;
    return pool::is_stored_size(size) ? Stretches{{{start, size, 1}}} : Stretches{};
  }
  const Stretches both{load<Stretch>(places, slot * sizeof(Stretch)),
                       load<Stretch>(places, (blocks + slot) * sizeof(Stretch))};
  return pool::is_stored_size(both[0].length + both[1].length) ? both : Stretches{};
}

uint64_t counted_blocks(ByteSpan table, Form form, uint32_t blocks, uint64_t stored) {
  if (!is_packed(form)) return stored_blocks(blocks);
  uint64_t bytes = 0;
  for (uint32_t slot = 0; slot < blocks; ++slot) {
    for (const Stretch& stretch : stretches_in(table, form, blocks, slot)) bytes += stretch.length;
  }
  return room_to_settle(blocks, bytes, stored);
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
