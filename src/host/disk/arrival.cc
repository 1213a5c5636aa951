#include "host/disk/arrival.h"

#include <algorithm>

#include "host/appender/appender.h"
#include "runtime/base/checksum.h"
#include "runtime/io/task_group.h"

namespace millpond::disk {

log::Record plain_record(uint64_t offset, Bytes data) {
  const log::RecordHeader header{
      .offset = offset, .length = data.size(), .data_checksum = checksum(data)};
  return {header, std::move(data)};
}

log::Record pack_record(const log::Record& plain, const packing::Key& key, packing::Effort effort) {
  log::RecordHeader header = plain.header;
  std::optional<packing::Packed> packed =
      packing::pack(key, header.offset, plain.data, header.data_checksum, effort);
  if (!packed) throw appender::changed_in_memory();
  header.kind = log::Kind::kPieces;
  header.packed_bytes = static_cast<uint32_t>(packed->pieces.size());
  header.data_checksum = log::data_checksum_of(packed->checksum, header.packed_bytes);
  return {header, std::move(packed->pieces)};
}

Arrival::Arrival(uint64_t offset, const Bytes& data) : offset_(offset), size_(data.size()) {
  for (uint64_t at = 0; at < size_; at += log::kMaxRecordBytes) {
    const uint64_t length = std::min(log::kMaxRecordBytes, size_ - at);
    records_.push_back(plain_record(offset + at, data.slice(at, length)));
  }
}

void Arrival::pack(const packing::Key& key, packing::Effort effort) {
  for (log::Record& record : records_) record = pack_record(record, key, effort);
}

Task<> Arrival::pack_on_workers(Env& env, packing::Key key, packing::Effort effort) {
  std::vector<Task<log::Record>> jobs;
  jobs.reserve(records_.size());
  for (const log::Record& record : records_) {
    jobs.push_back(compute_urgently(env, [=] { return pack_record(record, key, effort); }));
  }
  std::vector<log::Record> packed = co_await gather(env, std::move(jobs));
  std::ranges::move(packed, records_.begin());
}

}  // namespace millpond::disk
