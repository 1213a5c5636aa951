#include "protocol/meta/value.h"

#include <absl/strings/escaping.h>

#include "protocol/meta/keys.h"
#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"

namespace millpond::meta {
namespace {

// They differ in two bits, so that no flip of one turns the check off.
constexpr char kPlain = 1;
constexpr char kChecksummed = 2;
// The same, for the record of a cluster from that level on, so that older managers cannot use it.
constexpr char kFromLevel5 = 4;
constexpr char kFromLevel6 = 7;
constexpr char kFromLevel7 = 8;
constexpr char kFromLevel8 = 11;

bool is_checksummed(std::string_view value) {
  return value.starts_with(kChecksummed) || value.starts_with(kFromLevel5) ||
         value.starts_with(kFromLevel6) || value.starts_with(kFromLevel7) ||
         value.starts_with(kFromLevel8);
}

struct [[gnu::packed]] ValueHeader {
  uint8_t version = kPlain;
  uint64_t commit = 0;
};
static_assert(sizeof(ValueHeader) == 9);
constexpr size_t kChecksumBytes = sizeof(uint32_t);

std::string header_for(uint64_t commit) {
  const ValueHeader header{.commit = commit};
  return {reinterpret_cast<const char*>(&header), sizeof header};
}

std::string checksum_for(std::string_view key, std::string_view header, std::string_view body) {
  const uint32_t sum =
      checksum(bytes_in(body), checksum(bytes_in(header), checksum(bytes_in(key))));
  return {reinterpret_cast<const char*>(&sum), sizeof sum};
}

void require_intact(const pb::Entry& entry) {
  if (!fails_checksum(entry.key(), entry.value())) return;
  throw Error(Code::kDamaged, "the record {:.120} is damaged in etcd",
              absl::CHexEscape(entry.key()));
}

ValueHeader header_of(const pb::Entry& entry) {
  require_intact(entry);
  const auto header = load<ValueHeader>(bytes_in(entry.value()));
  if (header.version != kPlain && !has_checksum(entry)) {
    throw Error(Code::kDamaged, "the record {} has format {}, which this version cannot read",
                entry.key(), int{header.version});
  }
  return header;
}

std::string_view body_of(const pb::Entry& entry) {
  const size_t sum = header_of(entry).version == kPlain ? 0 : kChecksumBytes;
  return std::string_view(entry.value()).substr(sizeof(ValueHeader) + sum);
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

void add_checksum(pb::Entry& entry) {
  std::string& value = *entry.mutable_value();
  if (value.size() < sizeof(ValueHeader) || value.front() != kPlain) return;
  pb::Cluster cluster;
  if (entry.key() == cluster_key().text) decode_value(entry, cluster);
  value.front() = cluster.level() >= 8   ? kFromLevel8
                  : cluster.level() == 7 ? kFromLevel7
                  : cluster.level() == 6 ? kFromLevel6
                  : cluster.level() == 5 ? kFromLevel5
                                         : kChecksummed;
  const std::string_view whole = value;
  value.insert(sizeof(ValueHeader), checksum_for(entry.key(), whole.substr(0, sizeof(ValueHeader)),
                                                 whole.substr(sizeof(ValueHeader))));
}

bool has_checksum(const pb::Entry& entry) { return is_checksummed(entry.value()); }

bool fails_checksum(std::string_view key, std::string_view value) {
  constexpr size_t kBodyAt = sizeof(ValueHeader) + kChecksumBytes;
  if (!is_checksummed(value)) return false;
  return value.size() < kBodyAt ||
         value.substr(sizeof(ValueHeader), kChecksumBytes) !=
             checksum_for(key, value.substr(0, sizeof(ValueHeader)), value.substr(kBodyAt));
}

void remove_checksum(pb::Entry& entry) {
  if (!has_checksum(entry)) return;
  require_intact(entry);
  entry.mutable_value()->erase(sizeof(ValueHeader), kChecksumBytes).front() = kPlain;
}

}  // namespace millpond::meta
