#include "manager/access/changes.h"

#include <google/protobuf/util/message_differencer.h>

namespace millpond::access {
namespace {

// Far more than any record needs, and far less than etcd takes in one request.
constexpr size_t kMostRecordBytes = 512 * kKiB;

}  // namespace

Changes::Changes(HostCaller& host_caller, const pb::CommitRequest& request, Entries present)
    : host(host_caller), present_(std::move(present)) {
  for (const pb::Entry& put : request.puts()) left_.emplace(put.key(), &put);
  for (const std::string& key : request.erases()) left_.emplace(key, nullptr);
  host.require(std::ssize(left_) == request.puts_size() + request.erases_size(),
               "change a key twice");
}

std::vector<std::string> Changes::keys_under(std::string_view prefix) const {
  std::vector<std::string> keys;
  for (const auto& [key, put] : left_) {
    if (key.starts_with(prefix)) keys.push_back(key);
  }
  return keys;
}

void Changes::decode(const pb::Entry& put, google::protobuf::Message& record) const {
  bool is_sound = !meta::has_checksum(put) && put.value().size() <= kMostRecordBytes;
  try {
    meta::decode_value(put, record);
  } catch (const Error&) {
    is_sound = false;
  }
  host.require(is_sound, "store a malformed record");
}

void Changes::compare(google::protobuf::Message& before, google::protobuf::Message& after,
                      std::span<const int> free) const {
  const google::protobuf::Descriptor& type = *before.GetDescriptor();
  for (const int number : free) {
    for (auto* record : {&before, &after})
      record->GetReflection()->ClearField(record, type.FindFieldByNumber(number));
  }
  if (before.SerializeAsString() == after.SerializeAsString()) return;
  google::protobuf::util::MessageDifferencer differencer;
  for (int i = 0; i < type.field_count(); ++i) {
    host.require(differencer.CompareWithFields(before, after, {type.field(i)}, {type.field(i)}),
                 fmt::format("change {}.{}", type.name(), type.field(i)->name()));
  }
  host.require(false, fmt::format("change an unknown field of a {}", type.name()));
}

}  // namespace millpond::access
