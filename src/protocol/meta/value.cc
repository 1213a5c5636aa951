#include "protocol/meta/value.h"

#include "runtime/base/bytes.h"

namespace millpond::meta {
namespace {

struct [[gnu::packed]] ValueHeader {
  static constexpr uint8_t kVersion = 1;

  uint8_t version = kVersion;
  uint64_t commit = 0;
};
static_assert(sizeof(ValueHeader) == 9);

std::string header_for(uint64_t commit) {
  const ValueHeader header{.commit = commit};
  return {reinterpret_cast<const char*>(&header), sizeof header};
}

ValueHeader header_of(const pb::Entry& entry) {
  const auto header = load<ValueHeader>(bytes_in(entry.value()));
  if (header.version != ValueHeader::kVersion) {
    throw Error(Code::kDamaged, "the record {} has format {}, which this version cannot read",
                entry.key(), int{header.version});
  }
  return header;
}

std::string_view body_of(const pb::Entry& entry) {
  header_of(entry);
  return std::string_view(entry.value()).substr(sizeof(ValueHeader));
}

}  // namespace

std::string encode_value(uint64_t commit, const google::protobuf::MessageLite& record) {
  std::string value = header_for(commit);
  CHECK(record.AppendToString(&value));
  return value;
}

void decode_value(const pb::Entry& entry, google::protobuf::MessageLite& record) {
  const std::string_view body = body_of(entry);
  if (!record.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    throw Error(Code::kDamaged, "the record {} cannot be parsed", entry.key());
  }
}

uint64_t commit_of(const pb::Entry& entry) { return header_of(entry).commit; }

std::string restamped(const pb::Entry& entry, uint64_t commit) {
  return header_for(commit).append(body_of(entry));
}

}  // namespace millpond::meta
