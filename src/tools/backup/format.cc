#include "tools/backup/format.h"

#include <algorithm>
#include <array>
#include <istream>
#include <ostream>

#include "protocol/meta/catalog.h"
#include "runtime/base/checksum.h"

namespace millpond::backup {
namespace {

constexpr std::array kMagic{'M', 'P', 'B', 'A', 'C', 'K', 'U', 'P'};
constexpr uint32_t kVersion = 1;

struct Header {
  std::array<char, 8> magic = kMagic;
  uint32_t version = kVersion;
  uint32_t checksum = 0;
  uint64_t size = 0;
  uint64_t identity = 0;
  uint64_t base_identity = 0;
  std::array<char, 104> snapshot{};
  std::array<char, 204> base{};
  uint32_t created = 0;
};
static_assert(sizeof(Header) == 352);
static_assert(meta::kMaxNameLength < sizeof(Header::snapshot));
static_assert(2 * meta::kMaxNameLength + 1 < sizeof(Header::base));

enum Kind : uint8_t { kData = 1, kZeros = 2, kEnd = 3 };

struct Record {
  uint64_t offset = 0;
  uint64_t length = 0;
  uint32_t kind = kEnd;
  uint32_t checksum = 0;
};
static_assert(sizeof(Record) == 24);

template <class T>
uint32_t checksum_of(T fixed, ByteSpan data, uint32_t previous) {
  fixed.checksum = 0;
  return checksum(data, checksum(bytes_of(fixed), previous));
}

std::string text_of(std::span<const char> field) {
  return {field.begin(), std::ranges::find(field, '\0')};
}

}  // namespace

Writer::Writer(std::ostream& out, const Label& label) : out_(out) {
  Header header{.size = label.size,
                .identity = label.identity,
                .base_identity = label.base_identity,
                .created = label.created};
  label.snapshot.copy(header.snapshot.data(), header.snapshot.size());
  label.base.copy(header.base.data(), header.base.size());
  checksum_ = header.checksum = checksum_of(header, {}, 0);
  put(bytes_of(header));
}

void Writer::add(const Change& change) {
  CHECK(change.data.empty() ||
        (change.data.size() == change.length && change.length <= kMaxDataBytes));
  Record record{change.offset, change.length, change.data.empty() ? kZeros : kData};
  checksum_ = record.checksum = checksum_of(record, change.data, checksum_);
  put(bytes_of(record));
  put(change.data);
}

void Writer::finish() {
  put(bytes_of(Record{.checksum = checksum_of(Record{}, {}, checksum_)}));
  out_.flush();
  put({});
}

void Writer::put(ByteSpan bytes) {
  if (!out_.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes))) {
    throw Error(Code::kIo, "cannot write the backup: {}", std::generic_category().message(errno));
  }
}

Reader::Reader(std::istream& in) : in_(in) {
  const Bytes magic = take(kMagic.size());
  if (!std::ranges::equal(magic.text(), kMagic)) {
    throw Error(Code::kInvalid, "that is not a backup made by `millpond disk export-diff`");
  }
  const auto header = load<Header>(flatten({magic, take(sizeof(Header) - kMagic.size())}));
  if (header.version != kVersion) {
    throw Error(Code::kInvalid, "the backup has version {}, and this program reads version {}",
                header.version, kVersion);
  }
  checksum_ = checksum_of(header, {}, 0);
  if (checksum_ != header.checksum) refuse("is damaged");
  label_ = {header.size,          header.identity, header.base_identity, text_of(header.snapshot),
            text_of(header.base), header.created};
  meta::check_size(label_.size);
  meta::check_name(label_.snapshot);
  if (label_.base_identity != 0) meta::parse_path(label_.base);
}

std::optional<Change> Reader::next() {
  const auto record = load<Record>(take(sizeof(Record)));
  if (record.kind == kData && record.length > kMaxDataBytes) refuse("is damaged");
  Bytes data = record.kind == kData ? take(record.length) : Bytes();
  checksum_ = checksum_of(record, data, checksum_);
  if (checksum_ != record.checksum) refuse("is damaged");
  if (record.kind == kEnd) {
    if (in_.peek() != std::istream::traits_type::eof()) refuse("goes on past its end");
    return std::nullopt;
  }
  if ((record.kind != kData && record.kind != kZeros) || record.length == 0 ||
      (record.offset | record.length) % kSectorBytes != 0 || record.offset < reached_ ||
      record.offset > label_.size || record.length > label_.size - record.offset) {
    refuse("has a wrong record");
  }
  reached_ = record.offset + record.length;
  return Change{record.offset, record.length, std::move(data)};
}

Bytes Reader::take(size_t size) {
  Bytes bytes = Bytes::allocate(size);
  in_.read(reinterpret_cast<char*>(bytes.mutable_data()), std::ssize(bytes));
  taken_ += in_.gcount();
  if (in_.bad()) {
    throw Error(Code::kIo, "cannot read the backup: {}", std::generic_category().message(errno));
  }
  if (!in_) refuse("is cut short");
  return bytes;
}

void Reader::refuse(std::string_view why) const {
  throw Error(Code::kDamaged, "the backup {}, within its first {} bytes; use another copy of it",
              why, taken_);
}

}  // namespace millpond::backup
