#include "protocol/log/run.h"

#include <algorithm>

namespace millpond::log {

Run::Run(Records apart) : records(std::move(apart)) {
  if (records.size() == 1) return;
  size_t size = 0;
  for (const Record& record : records) size += sizeof(RecordHeader) + record.data.size();
  buffer_ = Bytes::allocate(size);
  size_t at = 0;
  for (Record& record : records) {
    at += sizeof(RecordHeader);
    std::ranges::copy(ByteSpan(record.data), buffer_.mutable_data() + at);
    record.data = buffer_.slice(at, record.data.size());
    at += record.data.size();
  }
}

void Run::set_header(const Record& record) {
  const size_t at = record.data.data() - buffer_.data() - sizeof(RecordHeader);
  CHECK(at < buffer_.size());
  std::ranges::copy(bytes_of(record.header), buffer_.mutable_data() + at);
}

}  // namespace millpond::log
