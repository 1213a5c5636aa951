// A write with the checksums that it had when it arrived, before any wait.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "protocol/log/record.h"
#include "runtime/base/checksum.h"

namespace millpond::disk {

// Each `at` counts from the start of the write, and is a multiple of log::kMaxRecordBytes.
class Arrival {
 public:
  Arrival(uint64_t offset, Bytes data) : offset_(offset), data_(std::move(data)) {
    for (uint64_t at = 0; at < size(); at += log::kMaxRecordBytes) {
      checksums_.push_back(checksum_now(at));
    }
  }

  uint64_t offset() const { return offset_; }
  uint64_t size() const { return data_.size(); }
  const Bytes& data() const { return data_; }

  log::RecordHeader header(uint64_t at) const {
    return {.offset = offset_ + at,
            .length = length(at),
            .data_checksum = checksums_[at / log::kMaxRecordBytes]};
  }
  log::Record record(uint64_t at) const { return {header(at), data_.slice(at, length(at))}; }

  bool is_intact(uint64_t at, uint64_t bytes) const {
    for (const uint64_t end = at + bytes; at < end; at += log::kMaxRecordBytes) {
      if (checksum_now(at) != header(at).data_checksum) return false;
    }
    return true;
  }

 private:
  uint64_t length(uint64_t at) const { return std::min(log::kMaxRecordBytes, size() - at); }
  uint32_t checksum_now(uint64_t at) const {
    return checksum(ByteSpan(data_).subspan(at, length(at)));
  }

  uint64_t offset_;
  Bytes data_;
  absl::InlinedVector<uint32_t, 4> checksums_;
};

}  // namespace millpond::disk
