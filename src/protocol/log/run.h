// Records of one disk that lie in one buffer as kAppendRun has them, so that they take one
// allocation and leave as one piece. They are destaged together, but for those at a batch's end, so
// none keeps the others' memory for long.
#pragma once

#include "protocol/log/record.h"

namespace millpond::log {

using Records = absl::InlinedVector<Record, 2>;

class Run {
 public:
  // Copies their data, unless there is only one.
  explicit Run(Records apart);

  // Each record's header is put in place once, before any part of the buffer is sent.
  void set_header(const Record& record);
  Bytes after_first_header() const { return buffer_.slice(sizeof(RecordHeader)); }

  Records records;

 private:
  Bytes buffer_;
};

}  // namespace millpond::log
