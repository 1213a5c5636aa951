// Takes a disk's large writes straight into the pool, a batch at a time, past the log.
//
// A write is answered once its batch is committed. The tail lies over the layers, so a range that
// has records in the log cannot come this way, and no record may be numbered for a range that has.
#pragma once

#include <deque>

#include "disk/destager.h"

namespace millpond::disk {

class DirectWriter {
 public:
  // `on_progress` runs after each batch.
  DirectWriter(Context& context, Tenure& tenure, Stack& stack, Destager& destager,
               std::function<void()> on_progress)
      : context_(context),
        tenure_(tenure),
        stack_(stack),
        destager_(destager),
        on_progress_(std::move(on_progress)) {}

  static bool suits(uint64_t offset, uint64_t length);
  bool is_idle() const { return queue_.empty(); }
  bool overlaps(uint64_t offset, uint64_t length) const;

  // False if the write must go through the log after all. Cancelling it does not withdraw it.
  Task<bool> write(uint64_t offset, Bytes data);
  Task<> run();

 private:
  struct Write {
    uint64_t offset = 0;
    Bytes data;
    Promise<bool> done;
  };

  Task<bool> store(size_t count);

  Context& context_;
  Tenure& tenure_;
  Stack& stack_;
  Destager& destager_;
  std::function<void()> on_progress_;
  std::deque<Write> queue_;
  Condition queued_;
};

}  // namespace millpond::disk
