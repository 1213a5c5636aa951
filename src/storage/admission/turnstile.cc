#include "storage/admission/turnstile.h"

namespace millpond::admission {
namespace {

// The records of a long write are paid for together, up to this much. Paid for one by one, like
// writes that began together would go on finishing together, in waves.
constexpr uint64_t kPaidAtOnce = 4 * log::kMaxRecordBytes;
constexpr uint64_t kLargeZeroing = kMiB;

uint64_t room_for(const log::RecordHeader& header) {
  return pool_bytes_for(header.offset, header.length, header.kind == log::Kind::kZero);
}

}  // namespace

// Zeroing a part of a block stores the rest of it anew. Zeroing whole blocks is how space is freed,
// but small ones that free nothing can make the maps grow until nothing can be destaged.
bool Turnstile::needs_room(const log::RecordHeader& header) {
  return room_for(header) >= kBlockBytes ||
         (header.length < kLargeZeroing && !pool_.can_overdraw());
}

void Turnstile::set_limits(const pb::Limits& limits) {
  limiter_.set_limits(limits.operations_per_second(), limits.bytes_per_second());
  account_.set_weight(limits.weight());
}

void Turnstile::close() {
  limiter_.set_limits(0, 0);
  pacer_.lift();
  account_.close();
}

bool Turnstile::try_admit_write(const log::RecordHeader& header) {
  if (!limiter_.is_free() || !pacer_.is_free() || !account_.is_free()) return false;
  if (needs_room(header)) return pool_.try_take(room_for(header));
  pool_.overdraw(room_for(header));
  return true;
}

Task<> Turnstile::admit_read(uint64_t bytes, Position position) {
  const TimedWait wait = timed(Queue::kLimit);
  co_await limiter_.pass(Limiter::kRead, position.before == 0 ? 1 : 0, bytes);
}

Task<> Turnstile::admit_write(log::RecordHeader header, Position position) {
  {
    const TimedWait wait = timed(Queue::kLimit);
    co_await limiter_.pass(Limiter::kWrite, position.before == 0 ? 1 : 0, header.data_bytes());
  }
  {
    const TimedWait wait = timed(Queue::kPace);
    co_await pacer_.pass();
  }
  if (position.before % kPaidAtOnce == 0) {
    const TimedWait wait = timed(Queue::kCredits);
    co_await account_.spend(
        credits_for(std::min(header.data_bytes() + position.after, kPaidAtOnce)));
  }
  // Last, so that the room is used as soon as it is taken.
  if (needs_room(header)) {
    const TimedWait wait = timed(Queue::kRoom);
    co_await pool_.take(room_for(header));
  } else {
    pool_.overdraw(room_for(header));
  }
}

}  // namespace millpond::admission
