#include "protocol/log/record.h"

#include <cstddef>

#include "protocol/log/packing.h"
#include "runtime/base/checksum.h"

namespace millpond::log {
namespace {

uint32_t checksum_of(const RecordHeader& header) {
  return checksum(bytes_of(header).first(offsetof(RecordHeader, header_checksum)));
}

}  // namespace

void seal(RecordHeader& header) { header.header_checksum = checksum_of(header); }

RecordHeader parse_header(ByteSpan bytes) {
  const auto header = load<RecordHeader>(bytes);
  if (header.header_checksum != checksum_of(header)) {
    throw Error(Code::kDamaged, "a log record's header fails its checksum");
  }
  if (header.version != RecordHeader::kVersion) {
    throw Error(Code::kDamaged, "a log record has the unknown version {}", header.version);
  }
  const bool is_pointer = header.kind == Kind::kPointer && header.length <= kMaxPointedBytes &&
                          (header.offset | header.length) % kBlockBytes == 0;
  const bool known_kind = header.kind == Kind::kWrite || header.kind == Kind::kZero || is_pointer;
  const bool whole_sectors = (header.offset | header.length) % kSectorBytes == 0;
  if (!known_kind || !whole_sectors || header.length == 0 ||
      header.data_bytes() > kMaxRecordBytes) {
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
  if (checksum(data) != header.data_checksum) {
    throw Error(Code::kDamaged, "a log record's data fails its checksum");
  }
  bytes = bytes.slice(sizeof header + data.size());
  return {header, std::move(data)};
}

Record packed_record(const Bytes& bytes) {
  const RecordHeader header = parse_header(bytes);
  Bytes data = bytes.slice(sizeof header);
  if (data.size() >= header.data_bytes() || data.size() % kSectorBytes != 0 ||
      unpack_checked(data, header.length, header.data_checksum).empty()) {
    throw Error(Code::kDamaged, "a log record's packed data fails its checksum");
  }
  return {header, std::move(data)};
}

}  // namespace millpond::log
