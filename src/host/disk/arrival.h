// A write as log records, with the checksums that it had when it arrived, before any wait.
#pragma once

#include <absl/container/inlined_vector.h>

#include "protocol/log/record.h"
#include "protocol/packing/piece.h"
#include "runtime/io/env.h"

namespace millpond::disk {

// Takes the checksum of `data`, which is no longer than a record.
log::Record plain_record(uint64_t offset, Bytes data);
// Makes a record of pieces. Throws kUndecided if the data has changed since it had its checksum.
log::Record pack_record(const log::Record& plain, const packing::Key& key, packing::Effort effort);

// Each `at` counts from the start of the write, and is a multiple of log::kMaxRecordBytes.
class Arrival {
 public:
  Arrival(uint64_t offset, const Bytes& data);

  uint64_t offset() const { return offset_; }
  uint64_t size() const { return size_; }

  const log::Record& record(uint64_t at) const { return records_[at / log::kMaxRecordBytes]; }
  const log::RecordHeader& header(uint64_t at) const { return record(at).header; }
  std::span<const log::Record> records(uint64_t at, uint64_t bytes) const {
    return {&record(at), ceil_div(bytes, log::kMaxRecordBytes)};
  }

  // Both make records of pieces, and throw kUndecided if the data has changed since it arrived. The
  // second uses other threads, and changes nothing if it is cancelled.
  void pack(const packing::Key& key, packing::Effort effort);
  Task<> pack_on_workers(Env& env, packing::Key key, packing::Effort effort);

 private:
  uint64_t offset_;
  uint64_t size_;
  absl::InlinedVector<log::Record, 1> records_;
};

}  // namespace millpond::disk
