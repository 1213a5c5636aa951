#include "protocol/log/listing.h"

#include <lz4.h>

#include "protocol/log/packing.h"
#include "protocol/log/record.h"
#include "runtime/rpc/method.h"

namespace millpond::log {
namespace {

constexpr size_t kHeaderBytes = sizeof(RecordHeader);

Error bad_listing() { return {Code::kDamaged, "a log's list of records cannot be unpacked"}; }

}  // namespace

// Their number, and then with LZ4 the first bytes of all, the second bytes of all, and so on. Most
// of those columns are constant or count up.
void set_headers(pb::SurveyReply& reply, std::string headers, bool packed) {
  if (!packed || headers.empty()) return reply.set_headers(std::move(headers));
  const auto count = static_cast<uint32_t>(headers.size() / kHeaderBytes);
  std::string columns(headers.size(), 0);
  for (size_t row = 0; row < count; ++row) {
    for (size_t column = 0; column < kHeaderBytes; ++column)
      columns[column * count + row] = headers[row * kHeaderBytes + column];
  }
  const int room = LZ4_compressBound(static_cast<int>(columns.size()));
  std::string& out = *reply.mutable_packed_headers();
  out.resize(sizeof count + room);
  std::memcpy(out.data(), &count, sizeof count);
  const int size = LZ4_compress_default(columns.data(), out.data() + sizeof count,
                                        static_cast<int>(columns.size()), room);
  CHECK(size > 0);
  out.resize(sizeof count + size);
}

Bytes headers_of(const pb::SurveyReply& reply) {
  const ByteSpan packed = bytes_in(reply.packed_headers());
  if (packed.empty()) return Bytes::copy(reply.headers());
  if (packed.size() < sizeof(uint32_t)) throw bad_listing();
  const size_t count = load<uint32_t>(packed);
  if (count > rpc::kMaxMessageBytes / kHeaderBytes) throw bad_listing();
  std::vector<uint8_t> columns(count * kHeaderBytes);
  if (!unpack(packed.subspan(sizeof(uint32_t)), columns)) throw bad_listing();
  Bytes headers = Bytes::allocate(columns.size());
  uint8_t* const out = headers.mutable_data();
  for (size_t row = 0; row < count; ++row) {
    for (size_t column = 0; column < kHeaderBytes; ++column)
      out[row * kHeaderBytes + column] = columns[column * count + row];
  }
  return headers;
}

}  // namespace millpond::log
