#include "runtime/rpc/method.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <optional>

#include "runtime/base/checksum.h"

namespace millpond::rpc {
namespace {

// Nothing if its checksum is wrong.
std::optional<ByteSpan> body_of(const Bytes& bytes) {
  const auto sum = load<uint32_t>(bytes);
  const ByteSpan body = ByteSpan(bytes).subspan(sizeof sum);
  return sum == checksum(body) ? std::optional(body) : std::nullopt;
}

}  // namespace

Rope encode(const google::protobuf::MessageLite& message) {
  Bytes bytes = Bytes::allocate(sizeof(uint32_t) + message.ByteSizeLong());
  {
    google::protobuf::io::ArrayOutputStream array(
        bytes.mutable_data() + sizeof(uint32_t), static_cast<int>(bytes.size() - sizeof(uint32_t)));
    google::protobuf::io::CodedOutputStream out(&array);
    // Map fields would otherwise go in the order of a hash table, which no seed repeats.
    out.SetSerializationDeterministic(true);
    message.SerializeWithCachedSizes(&out);
  }
  const uint32_t sum = checksum(ByteSpan(bytes).subspan(sizeof(uint32_t)));
  std::memcpy(bytes.mutable_data(), &sum, sizeof sum);
  return {std::move(bytes)};
}

void parse(const Bytes& bytes, google::protobuf::MessageLite& message, Code if_damaged) {
  const std::optional<ByteSpan> body = body_of(bytes);
  if (!body || !message.ParseFromArray(body->data(), static_cast<int>(body->size()))) {
    throw Error(if_damaged, "a {} message is damaged", message.GetTypeName());
  }
}

void check_intact(const Bytes& bytes) {
  if (!body_of(bytes)) throw Error(Code::kUnavailable, "a message is damaged");
}

}  // namespace millpond::rpc
