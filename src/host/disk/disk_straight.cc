// How a Disk numbers a write that goes straight to the pool.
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
  for (const std::shared_ptr<Straight::Draft>& draft : co_await straight_.store(offset, data)) {
    for (uint64_t done = 0; done < draft->data.size(); done += log::kMaxRecordBytes) {
      if (!can_number()) co_await await_number(request);
      check_staying(position.before + (draft->offset - offset) + done);
      if (auto pointer =
              done == 0 ? straight_.take_pointer(*draft, numbered() + 1) : std::nullopt) {
        appender_->append(std::move(*pointer));
        break;
      }
      const uint64_t length = std::min(log::kMaxRecordBytes, draft->data.size() - done);
      appender_->append(
          {{.offset = draft->offset + done, .length = length}, draft->data.slice(done, length)});
    }
  }
  co_return numbered();
}

}  // namespace millpond::disk
