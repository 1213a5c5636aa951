// How a Disk numbers a write that goes straight to the pool.
#include <absl/cleanup/cleanup.h>

#include "host/disk/disk.h"
#include "runtime/base/probe.h"
#include "storage/admission/cost.h"

namespace millpond::disk {
namespace {

constexpr Duration kMappingPatience = 10s;

}  // namespace

// Nothing of a write may take effect after its refusal.
Task<> Disk::fail_after_numbered(Task<> step) {
  const Result<> done = co_await attempt(std::move(step));
  if (!done) co_await appender_->wait_for(numbered());
  unwrap(done);
}

// It is admitted as if it went through the log, which any part of it may yet do. Gives zero, and
// leaves it to the log, if its room is not all there at once.
Task<Seq> Disk::append_straight(const Arrival& write, Meter::Request& request,
                                admission::Position position) {
  const uint64_t offset = write.offset();
  const auto log_part = [&](uint64_t at) {
    log::Record record = write.record(at);
    admission_gate_.hold_room(record.header);
    appender_->append(std::move(record));
  };
  const uint64_t room = admission::pool_bytes_for(offset, write.size(), false);
  if (!context_.room.try_pledge(room)) {
    probe("straight.short_of_room");
    co_return 0;
  }
  const absl::Cleanup redeem = [&] { context_.room.redeem(room); };
  // A client may say goodbye and close its socket with writes unanswered. In the log this one would
  // have its numbers by now.
  absl::Cleanup if_cancelled = [&] {
    for (uint64_t at = 0; at < write.size() && can_number_unawaited(); at += log::kMaxRecordBytes) {
      log_part(at);
    }
  };
  const Straight::Drafts drafts = co_await straight_.store(write);
  std::move(if_cancelled).Cancel();
  for (const std::shared_ptr<Straight::Draft>& draft : drafts) {
    for (uint64_t done = 0; done < draft->length; done += log::kMaxRecordBytes) {
      const log::RecordHeader part = write.header(draft->offset - offset + done);
      if (!can_number(part)) co_await fail_after_numbered(await_number(request, part));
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

Task<> Disk::map_pointers() {
  const Time deadline = context_.env.now() + kMappingPatience;
  const auto wait = [this, deadline] {
    ownership_.check();
    if (context_.env.now() > deadline) {
      throw Error(Code::kBusy, "disk {} is slow to destage", record().name());
    }
    return progress_.wait_until(context_.env.now() + 100ms);
  };
  const uint32_t counter = straight_.next_counter();
  while (straight_.is_writing_below(counter)) co_await wait();
  Seq last = numbered();
  while (tail_.last() < last) co_await wait();
  while (last > tail_.destaged() && !tail_.at(last).pointed) --last;
  for (; record().destaged() < last; co_await wait()) destager_.hurry();
}

}  // namespace millpond::disk
