// How a Disk numbers a write that goes straight to the pool.
#include <absl/cleanup/cleanup.h>

#include "host/disk/disk.h"

namespace millpond::disk {
namespace {

// Of the `length` bytes that lie `done` bytes into `whole`, which has `size`.
admission::Position position_within(admission::Position whole, uint64_t size, uint64_t done,
                                    uint64_t length) {
  return {whole.before + done, size - done - length + whole.after};
}

}  // namespace

// It is admitted as if it went through the log, which any part of it may yet do.
Task<Seq> Disk::append_straight(uint64_t offset, Bytes data, Meter::Request& request,
                                admission::Position position) {
  for (uint64_t done = 0; done < data.size(); done += log::kMaxRecordBytes) {
    const log::RecordHeader header{.offset = offset + done,
                                   .length = std::min(log::kMaxRecordBytes, data.size() - done)};
    if (turnstile_.try_admit_write(header)) continue;
    co_await turnstile_.admit_write(header,
                                    position_within(position, data.size(), done, header.length));
    request.note_admitted();
  }
  const auto log_part = [&](uint64_t at) {
    const uint64_t length = std::min(log::kMaxRecordBytes, data.size() - at);
    appender_->append({{.offset = offset + at, .length = length}, data.slice(at, length)});
  };
  // A client may say goodbye and close its socket with writes unanswered. In the log this one would
  // have its numbers by now.
  absl::Cleanup if_cancelled = [&] {
    for (uint64_t at = 0; at < data.size() && !has_ended() && !leaving_ && can_number();
         at += log::kMaxRecordBytes) {
      log_part(at);
    }
  };
  const Straight::Drafts drafts = co_await straight_.store(offset, data);
  std::move(if_cancelled).Cancel();
  for (const std::shared_ptr<Straight::Draft>& draft : drafts) {
    for (uint64_t done = 0; done < draft->data.size(); done += log::kMaxRecordBytes) {
      if (!can_number()) co_await await_number(request);
      check_staying(position.before + (draft->offset - offset) + done);
      if (auto pointer =
              done == 0 ? straight_.take_pointer(*draft, numbered() + 1) : std::nullopt) {
        appender_->append(std::move(*pointer));
        break;
      }
      log_part(draft->offset - offset + done);
    }
  }
  co_return numbered();
}

}  // namespace millpond::disk
