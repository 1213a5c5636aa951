#include "manager/etcd/transactions.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "protocol/meta/store.h"

namespace millpond::etcd {

namespace {

using nlohmann::json;

// A nested transaction may have as many operations as its parent has left over.
constexpr int kEtcdOperations = 128;
static_assert(meta::kMaxOperations < kEtcdOperations);
// etcd refuses a request of 1.5 MiB. A batch stays well below, so that it is answered quickly.
constexpr size_t kMaxRequestBytes = kMiB;
constexpr size_t kBatchBytes = 256 * kKiB;

void check_size(const google::protobuf::MessageLite& request, int operations) {
  if (operations > meta::kMaxOperations || request.ByteSizeLong() > kMaxRequestBytes) {
    throw Error(Code::kInvalid, "a metadata request of {} operations and {} bytes is too large",
                operations, request.ByteSizeLong());
  }
}

int width_of(const pb::CommitRequest& request) {
  return std::max(request.compares_size(), request.puts_size() + request.erases_size());
}

std::vector<std::string> keys_written_by(const pb::CommitRequest& request) {
  std::vector<std::string> keys(request.erases().begin(), request.erases().end());
  for (const pb::Entry& put : request.puts()) keys.push_back(put.key());
  return keys;
}

// The gateway writes bytes in base64 and 64-bit numbers as strings, and omits what is zero or
// empty.
std::string base64_in(const json& object, const char* name) {
  std::string bytes;
  const auto field = object.find(name);
  if (field != object.end() &&
      !absl::Base64Unescape(field->get_ref<const std::string&>(), &bytes)) {
    throw std::invalid_argument(name);
  }
  return bytes;
}

template <class T>
T number_in(const json& object, const char* name) {
  T number = 0;
  if (!absl::SimpleAtoi(object.at(name).get_ref<const std::string&>(), &number)) {
    throw std::invalid_argument(name);
  }
  return number;
}

// `fill(responses, answer)` adds the replies.
template <class Reply, class Fill>
Answer<Reply> decode_answer(const std::string& text, Fill fill) {
  try {
    const json whole = json::parse(text);
    Answer<Reply> answer{.cluster = number_in<uint64_t>(whole.at("header"), "cluster_id"),
                         .revision = number_in<Revision>(whole.at("header"), "revision")};
    fill(whole.at("responses"), answer);
    return answer;
  } catch (const std::exception& error) {
    throw Error(Code::kUnavailable, "etcd's answer is malformed: {}", error.what());
  }
}

json operation(const char* kind, json body) {
  json object;
  object[kind] = std::move(body);
  return object;
}

json with_key(const std::string& prefix, const std::string& key) {
  return operation("key", absl::Base64Escape(prefix + key));
}

void decode_range(const json& range, size_t prefix_size, pb::RangeResult& result) {
  result.set_more(range.value("more", false));
  if (range.contains("count")) result.set_count(number_in<uint64_t>(range, "count"));
  if (!range.contains("kvs")) return;
  for (const json& pair : range["kvs"]) {
    pb::Entry& entry = *result.add_entries();
    entry.set_key(base64_in(pair, "key").substr(prefix_size));
    entry.set_value(base64_in(pair, "value"));
    entry.set_revision(number_in<Revision>(pair, "mod_revision"));
  }
}

json encode_commit(const std::string& prefix, const pb::CommitRequest& request) {
  json compares = json::array();
  for (const pb::Compare& compare : request.compares()) {
    json& added = compares.emplace_back(with_key(prefix, compare.key()));
    added["target"] = "MOD";
    added["mod_revision"] = std::to_string(compare.revision());
  }
  json changes = json::array();
  for (const pb::Entry& put : request.puts()) {
    json body = with_key(prefix, put.key());
    body["value"] = absl::Base64Escape(put.value());
    changes.push_back(operation("request_put", std::move(body)));
  }
  for (const std::string& key : request.erases()) {
    changes.push_back(operation("request_delete_range", with_key(prefix, key)));
  }
  json transaction = operation("compare", std::move(compares));
  transaction["success"] = std::move(changes);
  return operation("request_txn", std::move(transaction));
}

}  // namespace

void ReadBatch::check(const Request& request) { check_size(request, request.ranges_size()); }

bool ReadBatch::try_add(Request& request) {
  const int ranges = ranges_ + std::max(request.ranges_size(), 1);
  const size_t bytes = bytes_ + request.ByteSizeLong();
  if (!requests_.empty() && (ranges > kEtcdOperations || bytes > kBatchBytes)) return false;
  ranges_ = ranges;
  bytes_ = bytes;
  requests_.push_back(std::move(request));
  return true;
}

std::string ReadBatch::encode(const std::string& prefix) const {
  json operations = json::array();
  for (const Request& request : requests_) {
    const auto add = [&](const pb::KeyRange& range) {
      json body = with_key(prefix, range.begin());
      if (!range.end().empty()) body["range_end"] = absl::Base64Escape(prefix + range.end());
      if (range.limit() != 0) body["limit"] = std::to_string(range.limit());
      if (range.changed_after() != 0) {
        body["min_mod_revision"] = std::to_string(range.changed_after() + 1);
      }
      if (request.revision() != 0) body["revision"] = std::to_string(request.revision());
      operations.push_back(operation("request_range", std::move(body)));
    };
    std::ranges::for_each(request.ranges(), add);
    // Any member would answer an empty transaction, from however old a state.
    if (request.ranges().empty()) add({});
  }
  return operation("success", std::move(operations)).dump();
}

Answer<pb::ReadReply> ReadBatch::decode(const std::string& prefix, const std::string& text) const {
  return decode_answer<Reply>(text, [&](const json& responses, Answer<Reply>& answer) {
    size_t next = 0;
    for (const Request& request : requests_) {
      Reply& reply = answer.replies.emplace_back();
      reply.set_revision(request.revision() != 0 ? request.revision() : answer.revision);
      for (int i = 0; i < request.ranges_size(); ++i) {
        decode_range(responses.at(next++).at("response_range"), prefix.size(),
                     *reply.add_results());
      }
      if (request.ranges().empty()) ++next;
    }
  });
}

void CommitBatch::check(const Request& request) {
  check_size(request, width_of(request));
  std::vector<std::string> keys = keys_written_by(request);
  std::ranges::sort(keys);
  if (const auto twice = std::ranges::adjacent_find(keys); twice != keys.end()) {
    throw Error(Code::kInvalid, "a commit changes {} twice", *twice);
  }
}

bool CommitBatch::try_add(Request& request) {
  const int widest = std::max(widest_, width_of(request));
  if (std::ssize(requests_) + 1 + widest > kEtcdOperations) return false;
  const size_t bytes = bytes_ + request.ByteSizeLong();
  if (!requests_.empty() && bytes > kBatchBytes) return false;
  for (const pb::Compare& compare : request.compares()) {
    if (written_.contains(compare.key())) return false;
  }
  const std::vector<std::string> writes = keys_written_by(request);
  for (const std::string& key : writes) {
    if (written_.contains(key) || compared_.contains(key)) return false;
  }

  for (const pb::Compare& compare : request.compares()) compared_.insert(compare.key());
  written_.insert(writes.begin(), writes.end());
  widest_ = widest;
  bytes_ = bytes;
  requests_.push_back(std::move(request));
  return true;
}

std::string CommitBatch::encode(const std::string& prefix) const {
  json operations = json::array();
  for (const Request& request : requests_) operations.push_back(encode_commit(prefix, request));
  return operation("success", std::move(operations)).dump();
}

Answer<pb::CommitReply> CommitBatch::decode(const std::string& /*prefix*/,
                                            const std::string& text) const {
  return decode_answer<Reply>(text, [&](const json& responses, Answer<Reply>& answer) {
    for (size_t i = 0; i < requests_.size(); ++i) {
      Reply& reply = answer.replies.emplace_back();
      reply.set_applied(responses.at(i).at("response_txn").value("succeeded", false));
      reply.set_revision(answer.revision);
    }
  });
}

}  // namespace millpond::etcd
