#include "protocol/log/record.h"

#include <cstddef>

#include "protocol/log/packing.h"
#include "runtime/base/checksum.h"

namespace millpond::log {
namespace {

uint32_t checksum_of(const RecordHeader& header) {
  return checksum(bytes_of(header).first(offsetof(RecordHeader, header_checksum)));
}

bool fits_its_kind(const RecordHeader& header) {
  switch (header.kind) {
    case Kind::kWrite:
      return header.length <= kMaxRecordBytes;
    case Kind::kZero:
      return true;
    case Kind::kPointer:
      return header.length <= kMaxPointedBytes &&
             (header.offset | header.length) % kBlockBytes == 0;
    case Kind::kPieces:
      return header.length <= kMaxRecordBytes && header.packed_bytes > 0 &&
             header.packed_bytes <= most_packed_bytes(blocks_touched(header.offset, header.length));
  }
  return false;
}

}  // namespace

uint32_t data_checksum_of(uint32_t unpadded, size_t bytes) {
  const size_t padding = -bytes % kSectorBytes;
  return padding == 0 ? unpadded : checksum_zeros(padding, unpadded);
}

uint32_t data_checksum_of(ByteSpan data) { return data_checksum_of(checksum(data), data.size()); }

void seal(RecordHeader& header) { header.header_checksum = checksum_of(header); }

RecordHeader parse_header(ByteSpan bytes) {
  const auto header = load<RecordHeader>(bytes);
  if (header.header_checksum != checksum_of(header)) {
    throw Error(Code::kDamaged, "a log record's header fails its checksum");
  }
  if (header.version != RecordHeader::kVersion) {
    throw Error(Code::kDamaged, "a log record has the unknown version {}", header.version);
  }
  const bool whole_sectors = (header.offset | header.length) % kSectorBytes == 0;
  if (!fits_its_kind(header) || !whole_sectors || header.length == 0) {
    throw Error(Code::kDamaged, "a log record has an impossible kind or range");
  }
  return header;
}

Record take_record(Bytes& bytes) {
  const RecordHeader header = parse_header(bytes);
  if (bytes.size() - sizeof header < header.data_bytes()) {
    throw Error(Code::kDamaged, "a log record's data is cut short");
  }
  Bytes data = bytes.slice(sizeof header, header.data_bytes());
  if (data_checksum_of(data) != header.data_checksum) {
    throw Error(Code::kDamaged, "a log record's data fails its checksum");
  }
  bytes = bytes.slice(sizeof header + data.size());
  return {header, std::move(data)};
}

Record packed_record(const Bytes& bytes) {
  const RecordHeader header = parse_header(bytes);
  Bytes data = bytes.slice(sizeof header);
  if (header.kind != Kind::kWrite || data.size() >= header.length ||
      data.size() % kSectorBytes != 0 ||
      unpack_checked(data, header.length, header.data_checksum).empty()) {
    throw Error(Code::kDamaged, "a log record's packed data fails its checksum");
  }
  return {header, std::move(data)};
}

}  // namespace millpond::log
